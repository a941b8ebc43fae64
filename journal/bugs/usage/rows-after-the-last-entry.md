# A stopping agent could give up rows that it had not logged

I found it by reading, while making a successor look at its predecessor's files in every round.

**How it showed.** Only in a test: rows that a stage ran after its agent's last checkpoint were in no report, with no gap.

**Cause.** After its last entry a node logs nothing, but a later round still marked what it had read as logged.

**Fix.** Such a round does nothing, and the next run reads the record.
`test_rows_that_come_after_a_runs_last_entry_are_left_for_the_next_run` shows it. It cost nothing.
