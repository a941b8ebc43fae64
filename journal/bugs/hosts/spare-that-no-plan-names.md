# Stages moved to a host that the plan did not name

Found by an independent tester, a model: `loader`, `stages-move-to-a-host-no-plan-names.py`.

**How it showed.** A host that had been given up became the standby of a later plan that left it out, and got
a stage.

**Cause.** It joined any ring that had its replacement as a host.

**Fix.** It joins only a ring that it left in this generation, or whose plan still has the replacement as a
standby.

**Tests.** `test_a_host_that_a_later_plan_leaves_out_becomes_no_standby` in `tests/loader/test_placement.py`.

**Cost.** Not measured.
