# A look at a later period made a complete one short

Found in 0.14.0 by an independent tester, a model, with `glance-makes-a-complete-period-short.py`.

**How it showed.** A ring's only host crashed, and somebody ran `usage --since 2s`. The host came back with its whole log. The period of the crash
was complete with 1,260 of 2,796 rows, and no gap had been accepted.

**Cause.** One time, `closed`, ends all periods, but a report judged only the gaps that touched its own. The log was dated after `closed`, and its gap vanished.
This had been [fixed once](later-report-moves-awaited-usage.md), but only for runs behind a loss of the store.

**Fix.** Every run's open gap holds every later period open. A ledger that an earlier release has closed past such a gap keeps the gap when the log comes.
[The decision](../../decisions/periods-close-in-order.md) has the other options.

**Tests.** `test_a_look_at_a_later_period_moves_no_row_of_a_host_that_is_away`, `test_a_gap_ends_where_its_host_left_the_ring_and_stays_if_a_later_period_was_closed`,
and in the simulator `test_a_period_that_closes_past_a_gap_is_caught`. Nine older tests expected a later period to be complete past a gap. Those about such
ledgers now close the period as 0.14.0 did, and the others ask where the gap ends.

**Cost.** After a host is lost, no export is complete until it returns or its gap is accepted.
