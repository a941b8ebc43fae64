# One start with a slow clock made final periods incomplete

Found by an independent tester, a model, in the part `bills`, with `slow-boot-leaves-final-period-incomplete.py`.

**How it showed.** After the loader had run an hour slow for 5 s, an earlier export failed `--require-complete`.

**Cause.** Every report worked its gaps out anew, and the clock's gap covered closed time. Reading the code showed that
a slow clock also moved the times of accepted gaps, and gave silent runs a gap in closed time.

**Fix.** A final period is stored with the gaps that it listed, and keeps just those. That covers all three.

**Test.** `test_a_start_with_a_slow_clock_changes_no_export`.

**Cost.** A period that an earlier release exported has this protection only once it has been reported again.
