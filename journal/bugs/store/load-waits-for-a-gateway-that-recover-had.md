# After a loader's restart, a load waited for a gateway that had obeyed the recovery

Found by an independent tester, a model: part `fixes-store`, script `load-waits-for-a-gateway-that-recover-had.py`.

**Cause.** [The wait for absent gateways](load-completes-beside-a-lost-ring.md) kept who had obeyed only in memory. Its author had
also noted that `forget` ended the wait at once, though that gateway could restart from its memo.

**Fix.** The journal lists the gateways that a recovery has yet to fence. One leaves the list when it confirms an assignment, stops
in good order, or has been forgotten for 66 s. That includes one that was forgotten in the halt, or left out of `--gateways`.

**Tests.** `test_a_gateway_that_has_obeyed_a_recovery_is_not_awaited_by_the_next_leader` and
`test_the_memo_of_a_gateway_that_a_recovery_forgets_is_waited_out`.

**Cost.** The first load after such a `forget` serves at once, but is complete up to 66 s later. Two records gained a field with a default.
