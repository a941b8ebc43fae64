# After a loader with a fast clock, every report was complete

Found by an independent tester, which is a model (`bills`, `clock-set-right-misdates.py`).

**How it showed.** A loader led with its clock 6 hours fast, and was restarted with the right one. New usage was dated
6 hours ahead, and with every node dead a total was complete with 0 of 20 answers.

**Cause.** Checkpoints only rose, and a run that was booked through a time to come counted as having answered.

**Fix.** No run stays booked through a time that the loader's clock has not reached. A lead of up to 5 s is waited out.
Past that, `usage/rewind.py` takes the checkpoints back, nodes take theirs back in their logs, and a checkpoint from
the other clock counts for nothing. So only an answer to this report moves a run past it.

The ledger cannot tell which clock is wrong. I weighed reopening the closed time by itself, and did not: a loader
with a slow clock would then book into periods that are billed. A period with an end in the time that comes twice has
a gap, and accepting that gap reopens what was closed ahead.

**Tests.** The two `test_after_a_loader_with_a_fast_clock_*`, and
`test_a_clock_that_went_back_is_noticed_though_every_run_has_ended`. My first version looked only at open runs, and
would have missed that last case.

**Cost.** One `--accept`. What the fast loader booked keeps its dates.
