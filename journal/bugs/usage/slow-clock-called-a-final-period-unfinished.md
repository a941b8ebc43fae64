# Under a slow clock, a final period had not ended

Found in 0.14.0 by an independent tester, a model, with `slow-clock-reopens-a-final-period.py`.

A loader that was 100 s slow refused an export that had been complete, because it compared the period's end with its clock. It no longer does so for a period
that it has stored as final. `test_a_start_with_a_slow_clock_changes_no_export` shows it. The fix cost nothing.
