# A revocation took over a second with 30,000 tenants

A tester of 0.8.0, a model, saw it once (part `guards`).

**Invariant.** A change to the keys file costs about what its changed lines cost.

**How it showed.** The tester measured 1.6 s. Three later revocations, each saved by a rename, took 1.1 to 1.4 s.

**Cause.** The whole file was parsed again, on top of the 0.6 s of looks that show it to be steady.

**Fix.** The file is cut before each tenant's line or table, and each part's reading is remembered. If the parts all parse and share no
name or key, they say what the whole says. Otherwise the whole is parsed, as before, which also finds an error's line. That is the
case for a file that writes one tenant as several dotted lines. A change to 30,000 tenants with three settings each now takes about 0.1 s to
read, where it took 1.15 s, and that time counts towards the next look. [The table of sizes](../../decisions/sizes.md) has a real gateway's times. The digest that gateways compare is that of 0.14.0.

**Tests.** `tests/gateway/test_large_keys_files.py` counts the bytes that are parsed, and compares both readings of 5,000 random files.

**Cost.** The first reading takes a fifth longer, and the parts take about 1 KB a tenant.
