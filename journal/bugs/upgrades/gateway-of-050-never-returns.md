# A gateway of 0.5.0 that never returned left no gap

A developer found it by reading the code. The migration took every gateway's run for idle, since heads logged tokens too. For keyed
requests they did not, so a killed gateway's last ones could lack their tokens in a complete report.

**Fix.** The migration awaits a gateway's run unless it stopped, or its whole log is booked. My first form awaited every killed
one. On real processes that gave a needless gap for a gateway that 0.5.0 itself had restarted.

**Test.** `test_a_killed_gateway_of_0_5_0_is_a_gap_unless_its_log_was_booked`. On real processes, a gateway that was stopped, or
came back before or after the upgrade, leaves no gap, and one that stays away leaves one.

**Cost.** One `--accept` for each gateway that was lost for good under 0.5.0. Speed was not measured.

**A ledger that an earlier release had migrated** no longer says whether a gateway's whole log was booked. But it has the time at which
the run was closed. The step to format 6 awaits each such run, unless a later one of its name began just before that time.
`test_a_gateway_of_0_5_0_that_never_returns_is_a_gap_in_any_ledger` shows it. On real processes, through 0.5.0, 0.6.0 and 325b3d3, a gateway that
stayed away became a gap, which ended when it was started. One that 0.5.0 had restarted left none.

That costs a needless `--accept` for a gateway that came back under 0.5.0 with a new name, or after more than ten minutes. An independent tester, a
model, showed that this reopens periods that 0.6.0 had exported (store and ledger: `upgrade-reopens-old-bills.py`). The earlier migration kept
nothing that tells such a gateway from one that came back on an empty disk. The step stays, since a needless gap is better than a bill that is
wrong and complete. `test_a_gateway_of_0_5_0_that_came_back_late_with_its_whole_log_is_no_gap` is expected to fail.

**Still open** is one that came back in time, but had lost the end of its log. Its account is the same as that of one which was only killed,
so only a gap for every killed gateway would show it. I chose not to reopen the bills of all those.
`test_a_gateway_of_0_5_0_that_came_back_with_part_of_its_log_is_a_gap_in_any_ledger` is expected to fail.
