# One start of the loader with a fast clock expired keys at every gateway

Found by an independent tester, a model, in the part `bills`, with `fast-loader-clock-expires-keys.py`.

**How it showed.** After the loader had run 8 days ahead for 6 s, a key that was an hour old got 410.

**Cause.** Opening the ledger moved the horizon, without the ten minutes' wait that expiry has. Gateways never take a
horizon back.

**Fix.** Opening publishes the stored horizon.

**Test.** `test_a_start_with_a_fast_clock_moves_no_horizon`.

**Options that were not built.** A gateway could follow the horizon back, but its log has already confirmed the later
one.

**Cost.** None.
