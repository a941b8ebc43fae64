# A final period was refused by another key while the hosts were off

A tester, a model, found it (`last-fixes-store`: `final-period-is-refused-by-another-key.py`). After an export by tenant, the hosts were stopped.
The same period by request, or for one tenant, got "too few nodes".

**Cause.** [The demand for half of the nodes](export-ahead-of-its-mark.md) knew a repeat only by the hash of its query and lines.

**Fix.** The ledger also notes that the period was witnessed, as one more row of `usage_digests`. Another report of it waits only for the nodes in touch.

**Test.** `test_a_final_period_is_reported_in_other_ways_while_the_hosts_are_off`.

**Cost.** Such a report's hash may reach only a minority. Its period's mark is on half of the nodes. Another `--generation` still needs half, as does
a new report of a period that only an earlier release made final.
