# The rings of a failed load took all traffic

Found by an independent tester, a model: `loader`, `failed-rollout-takes-all-traffic.py`.

**How it showed.** A ring-by-ring load failed after its first ring. That ring got 200 of 200 conversations,
and three healthy old rings got none.

**Cause.** A gateway stopped at the newest generation once all its rings served. A failed load's unplaced
rings are left out of the assignment, so one of four looked like all.

**Fix.** The gateway compares with the names of the plan's rings.

**Tests.** The first test in `tests/gateway/test_rollouts.py`.

**Cost.** Not measured.
