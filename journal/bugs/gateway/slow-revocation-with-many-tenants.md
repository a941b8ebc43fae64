# A revocation takes over a second with 30,000 tenants

Still open, and no fix was tried. A tester of 0.8.0, a model, saw it once (part `guards`).

**How it shows.** The tester measured 1.6 s. Three later revocations, each saved by a rename, took 1.1 to 1.4 s on a real gateway on two shared cores.

**Cause.** By reading: the whole file is parsed and compared, on top of the looks that show it to be steady.

**Test.** None, since it would be timed.
