# The ledger could not read the tokens that 0.7.0 had logged

Found by an independent tester, a model: `operator`, `rebuilt-ledger-drops-the-tokens-of-0.7.0.py`. It came with 0.9.0.

**How it showed.** After an upgrade and a restore, a period of 156 tokens had none. So did requests that were not yet booked at the upgrade.

**Cause.** A `Delivery` is stored as an array. 0.8.0 dropped its last field, a flag, and 0.9.0 gave that place to `cached_by_choice`.
Each old entry then failed to decode, and passed for a hole. Old folders in the tests had such logs, but no test read their tokens.

**Fix.** That place may hold a flag, which is ignored. This also covers the counts that a killed gateway left.

**Elsewhere.** The fields of the arrays that usage and the loader store were compared with those of 0.7.0, 0.8.0 and 0.9.0. Only `Run`,
`Account` and `Request` also differ, and `migrate` reads those with types of its own.

**Tests.** `tests/usage/test_released_logs.py` books logs that each release from 0.5.0 on really wrote.

**Cost.** None. What 0.9.0 has skipped already stays a gap, unless the ledger is rebuilt.
