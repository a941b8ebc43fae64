# The hosts of a drained ring raised `RingserveNodeSilent`

**Found by** an independent tester, a model (`commands`, with no script).

**How it showed.** The alert was pending while `status` had no problem.

**Cause.** The metric knew only hosts that were drained by name.

**Fix.** One function says which hosts may be off, for both.

**Tests.** `test_the_hosts_of_a_drained_ring_may_be_off` in `tests/loader/test_outages.py`.

**Cost.** None known.
