# After `--keep-hosts` and four takeovers, the written plan was refused

An independent tester, a model, found it (`fixes-loads`: `plan-is-refused-after-four-takeovers.py`).
Each of the plan's two lost hosts had a sound standby, but `load` exited 1.

**Cause.** `State.replaced` named one standby for both hosts, and `as_placed` tried no other.

**Fix.** The second host gets a standby of the plan that the ring uses, and that no other lost host claims.

**Tests.** `test_a_plan_loads_though_one_standby_was_the_last_to_relieve_both_its_lost_hosts` failed without the fix.
`tests/faults/test_kept_hosts.py` has the scene on real processes.

**Cost.** The two standbys may trade stages in that load. The command says which takes which.
