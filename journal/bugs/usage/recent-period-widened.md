# A period with all its details was widened to its hour

Found by an independent tester, a model, in the part `bills`, with `recent-period-is-widened-to-its-hour.py`.

**How it showed.** With a small `--keep`, a report of the last two seconds was incomplete by tenant, and complete by
request.

**Cause.** The expired time was compared with the start of the last hour, even if the period began later.

**Fix.** It is compared with the later of the two.

**Test.** `test_a_period_that_has_all_its_details_is_exact_though_its_hour_has_not`.

**Cost.** None.
