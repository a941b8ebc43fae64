# After a loss of the journal, a node that had been cut off vouched for runs that it never heard of

What was left of a known limit, found by reading its first fix.

**How it showed.** A gateway was cut off, other nodes joined and served, and the loader's disk was lost. With only that
gateway back, the report was complete without their usage.

**Cause.** A node counted as a witness for as long as it ran. The earlier argument was that it cannot tell a cut from the
loader's death. That is true only in part: a dead loader's machine refuses connections, and a standby says that it does not lead.

**Fix.** A node logs each time in which it neither heard the leader nor got such a no from every loader's address. It is no
witness from then on, if the journal was lost by the end of that time.

**Test.** `tests/usage/test_cut_off_witness.py`.

**Cost.** If the loader's whole machine is lost with its disk, so that its address is silent, reports need one `--accept`.
Log entries and the ledger's accounts have a new optional field, which older releases skip.

[A later fix](lost-journal-trusted-a-node-that-was-turned-away.md) narrows what counts as a no, and says what remains.
