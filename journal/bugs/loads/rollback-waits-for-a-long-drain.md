# A rollback waited for an earlier generation's drain

A model that reviewed the stated limits found it. With `device_gb`, generation 2 still drained beside generation 3, and the operator
rolled back to generation 1. A third set of weights does not fit, so the rollback waited for as long as that drain lasted, and the rejected
weights answered meanwhile. The manual promises that such a rollback becomes a swap.

**Cause.** The rings that must go for a waiting one were chosen as if every drain had ended already.

**Fix.** The rejected ring gives way unless the earlier drain will end first, by the heads' counts of tokens left. Always swapping would often
have added an outage and gained no time, since a drain that has begun usually ends before one that begins now.

**Tests.** `test_a_rollback_that_does_not_fit_beside_a_drain_stops_the_rejected_weights`,
`test_such_a_rollback_is_a_swap_if_that_drain_would_take_longer`.

**Cost.** That swap is an outage of the ring, as any is. Answers with no `max_tokens` count as if they would fill their contexts, so with such
clients the choice is little better than chance. So the bug is narrowed, and the wait that remains is a known issue:
`test_such_a_rollback_stops_the_rejected_weights_beside_a_shorter_drain_too`.
