# A rollback waited for an earlier generation's drain

A model that reviewed the stated limits found it. With `device_gb`, generation 2 still drained beside generation 3, and the operator
rolled back to generation 1. A third set of weights does not fit, so the rollback waited for as long as that drain lasted, and the rejected
weights answered meanwhile. The manual promises that such a rollback becomes a swap.

**Cause.** The rings that must go for a waiting one were chosen as if every drain had ended already.

**Fix.** The rejected ring gives way once the rollback has waited 5 s, which lets an idle drain end.

The first fix waited if the heads' counts of tokens left said that the earlier drain would end first. Answers with no `max_tokens` count as if
they would fill their contexts, so that was little better than chance, and the rejected weights answered meanwhile.

**Tests.** `test_a_rollback_that_does_not_fit_beside_a_drain_stops_the_rejected_weights`, and those that begin `test_such_a_rollback` in `tests/memory/test_fit.py`.

**Cost.** That swap is an outage of the ring, until either drain has ended and the weights are loaded. If the earlier drain ends first, the rollback
serves no sooner for it. A wait is preferred to answers from rejected weights. In `rollback-beside-a-drain.py one` all 170 answers were right,
and the longest wait for a first token was 9.7 s.
