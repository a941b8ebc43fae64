# A journal that is lost under a fast clock is vouched for by later runs (open)

Found by reading, for [another fix](../usage/rest-outlives-a-wrong-clock.md). It is shown on a real ledger with made-up nodes, not on processes.

**How it showed.** The store is lost and recovered by a loader that is 6 h fast, and the clock is set right. A gateway that had been away starts.
The lost journal's gap closes, and reports lack a host that is still away.

**Cause.** The time of the loss stays 6 h ahead, so `vouching.weigh` takes every run that begins until then for one from before the loss.

**Not fixed.** Taking that time back was thought through, and not built. The ledger cannot tell which clock was right. If the new one is slow,
the loss would move into the past for good, and the gap up to its true time would vanish: another wrong `complete`.
A fix must order runs and losses by something other than the clock.

**Test.** `test_a_run_that_began_after_a_loss_does_not_vouch_for_it_under_any_clock`, expected to fail with the fast clock.

**Cost.** None, as nothing changed.
