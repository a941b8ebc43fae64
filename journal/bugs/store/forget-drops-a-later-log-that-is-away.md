# `forget` dropped a later log whose node was down

Found by an independent tester, a model: `fix-later`, `forget-drops-a-survivor-that-is-down.py`. Release 0.14.0 has it too.

**How it showed.** A backup was restored, and the two destroyed holders that it names were forgotten. A third holder, which had joined after the backup, was down. The loader began a new era, halted,
and advised starting every node. That node's later log was then overwritten, though nobody had given it up.

**Cause.** `Start` began an era on `forget` alone. [It awaited a node that it had seen with a later log](recover-goes-on-from-less-than-it-offered.md), but could not know of one that it had not.

**Fix.** From a restore until the next term, only `recover` begins an era. The loader would halt there anyway, and `recover` says what it gives up.

Our first fix held only while the backup was the latest log in reach. Another tester, a model, put a former holder's stale copy beside it (`stale-copy-lets-forget-resume-a-backup.py`), and `forget` began the era again.

**Tests.** `test_forgetting_a_backup_s_holders_keeps_the_later_log_of_a_node_that_is_down`, and on PostgreSQL `test_a_backup_on_the_other_loader_is_not_resumed_by_forgetting_the_holders`.
`tests/cli/losses.py` had reached a halt by forgetting, and now does so by a `recover` that is cut short.

**Cost.** `status` and `up` advise `recover` where they advised `forget`. An old disk that is not marked as a backup still starts on `forget`, and the simulator treats every disk so.

**Earlier scripts.** `forget-resumes-a-backup-in-silence.py`, `cut-forget-resumes-a-backup-in-silence.py` and `forget-erases-the-last-copy.py` had passed with their own fixes. They need `forget` to start a backup,
so this fix takes their scene away: the two that were run again end with a failed harness. The tests above set the scene anew.
