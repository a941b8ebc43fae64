# A restored base backup lacked usage and said complete

Found by an independent tester, a model: part `bills`, script `base-backup-with-no-later-load-bills-nothing.py`.

**How it showed.** A base backup was taken with the nodes stopped, and restored under the same loader after they had served again.
With the nodes away, a report had 50 of 250 tokens and no gap.

**Cause.** `journal.seen` followed only loads and retirements. But a report is complete by the journal's list of runs.

**Fix.** It follows changes of that list too.

**Test.** `test_a_database_that_lacks_what_this_loader_committed_is_known_for_old_once[run]`.

**Cost.** With PostgreSQL, the loader syncs a small local file when a node starts or a report closes a period.

A loader on a new machine has no such file: see `bugs/store/base-backup-on-a-new-machine.md`.
