# A late log was dropped after a recovery or an upgrade

An independent tester, a model, found it in the part `fixes-store`, with `late-log-is-still-dropped.py`.

**How it showed.** A machine's gaps were accepted, and it returned after 8 days. 8 of 48 tokens were billed.

**Cause.** A stand-in's absence began at the recovery, though the ledger lacked the whole log. Runs that an earlier
release had written off had no absence.

**Fix.** A stand-in's absence reaches back as far as the details do, and the migration makes the missing ones.

**Test.** `test_a_log_that_was_written_off_is_billed_long_after`, in one process.

**Cost.** Accepting a stand-in's gap keeps all the details of that moment for up to 35 days. What only the lost store had
billed of that log is billed again, as the manual says, now also past the retention.
