# A gateway of 0.5.0 that never returned left no gap

A developer found it by reading the code. The migration took every gateway's run for idle, since heads logged tokens too. For keyed
requests they did not, so a killed gateway's last ones could lack their tokens in a complete report.

**Fix.** The migration awaits a gateway's run unless it stopped, or its whole log is booked. My first form awaited every killed
one. On real processes that gave a needless gap for a gateway that 0.5.0 itself had restarted.

**Test.** `test_a_killed_gateway_of_0_5_0_is_a_gap_unless_its_log_was_booked`. On real processes, a gateway that was stopped, or
came back before or after the upgrade, leaves no gap, and one that stays away leaves one.

**Cost.** One `--accept` for each gateway that was lost for good under 0.5.0. A ledger that an earlier release has already migrated is
left as it is, since it may have closed those periods. Speed was not measured.

**Still open** for such a ledger, whose accounts no longer say whether the gateway's whole log was booked.
`test_a_gateway_of_0_5_0_that_never_returns_is_a_gap_in_any_ledger` shows it, and is expected to fail.
