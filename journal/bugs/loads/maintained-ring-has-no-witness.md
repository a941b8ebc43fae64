# Once each host of a ring had been maintained, one lost gateway failed every load for a day

Found by an independent tester, a model: `maintained-ring-cannot-complete-a-load.py`.

**How it showed.** Each host was replaced and brought back, as the runbook says. Then a gateway was lost. With every host in contact, two
loads and a rollback exited with 1, because generation 1 might "still answer".

**Cause.** Only a host that is in every placement of a ring can vouch that none of them answers. Each arriving host was ruled out for ever,
though the earlier placements had long been dead.

**Fix.** The loader journals that the earlier placements are silenced, once a host that was in all of them has heard of the moves, or every
gateway has. All present hosts can then vouch, except one whose name has passed to another machine. A new port on the same machine is no such case.

**Tests.** `test_hosts_that_have_all_been_maintained_still_fence_a_lost_gateway`, and the one after it for the case that must still wait.

**Cost.** One more small record after each move. 0.14.0 ignores its new field, and waits as before.
