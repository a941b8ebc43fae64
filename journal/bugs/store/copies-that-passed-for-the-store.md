# Four kinds of copy passed for the store itself

An independent tester, a model, found all four (`operator`). Each time, a report that lacked usage said `complete` while the nodes
that knew better were away.

| Script | Cause | Fix |
|---|---|---|
| `copy-put-back-in-place-lacks-runs.py` | SQLite's anchor moved only with loads and retirements | It moves with the list of runs too, as `journal.seen` does |
| `copy-from-before-the-upgrade-is-not-noticed.py` | A journal of an earlier release has no anchor, so its copy looked like the upgrade | With no anchor, a folder is a copy if its lock file is younger than its last entry, and a database is a dump if one transaction wrote every entry |
| `dump-on-a-new-server-has-the-same-oid.py` | Two fresh servers hand out the same OIDs | `loader/witness.py` sees the other server, and a row that a restore wrote counts as lost |
| `second-base-backup-is-not-noticed.py` | The first restore lowered `journal.seen` | The journal's sequence jumps past it instead |

The jump is large, since a former leader's `journal.seen` otherwise made it note the restore a second time (`loader`:
`standby-sees-a-second-restore.py`).

**Tests.** In `tests/loader/test_restored_databases.py`. The fault tests' stand-in for a block snapshot had dropped the
anchor, which now shows a copy, so it sets the anchor instead.

**Cost.** With SQLite, two more synced writes when a node starts, a host gains or loses its last ring, or a report closes a period.
Not timed. A folder that is copied or given another owner just before the upgrade counts as restored.

**Still open.** A base backup from before the upgrade, under a loader that lacks `journal.seen`, is in every byte the upgrade
itself. So is a copy of a store that no loader had led.
