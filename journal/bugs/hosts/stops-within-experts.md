# A host that kept stopping within its experts was never found

K11. A model found it while it measured [the design for experts](../../decisions/experts.md).

**Cause.** The experts' time is set aside, since it follows the rows. Any stop within it was set aside too.

**Fix.** A slice reports for how long its layers had no processor. What the rest of the step cannot hold of that fell within experts.
It is a stall if the step took three times both its running time and its usual cost. The layers' cost also rises by the share that was lost.
A dense model is judged as before.

**Tests.** `test_a_host_that_keeps_stopping_within_its_experts_is_replaced`, whose step now names its stop, and the two after it.
[On real processes](../../experiments/stuttering_experts.py) the host was replaced after 46 s. Before, nothing had moved or shown in 70 s.
Each is one run. That scene is no test, since it depends on timing.

**The torch engine** works in a pool of threads, and at first used the whole process's clock, in which several threads hid a short stop.
Dividing by the threads would take a small batch for a stop. Since 0.15.0 each task reads its own thread's clock, and each operation counts
for its busiest thread. `test_a_stop_shows_though_several_threads_ran_beside_it` shows that.

**Cost.** Two readings of a clock in each pass.
