# The guide to `recover` had the latest log deleted

Found as a lead by an independent tester, a model, from reading.

**Cause.** Its first step was to restore a backup, and a restore began by removing `*.sqlite*`. If only the holders were lost, that was the last copy of the later commits.

**Fix.** The manual has a backup restored only if the loader's log is lost, and the old files moved and kept. No command deletes them, so there is no test.
