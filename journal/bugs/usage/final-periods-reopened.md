# Complete periods gained gaps that had nothing to do with them

Found by an independent tester, which is a model (`bills`). No count changed, but the same export failed.

| Script | Cause | Fix |
|---|---|---|
| `final-period-gains-a-gap.py` | A plan made a dead spare's run busy, and a run had only one idle time | Only a connected run becomes busy, and a run keeps its last rest |
| `unjournaled-run-reopens-history.py` | A run that the journal lacked began at time 0 | It has no gap unless its log has a time or a fact |
| `second-loss-reopens-periods.py` | A day's losses of one kind were merged | A gap is never widened over closed time |
| `many-restarts-then-lost-ledger.py` | Only the ledger that dropped a run knew it to be booked | The journal keeps a digest of the dropped runs' logs, which a new ledger can meet |

Besides, an export that had no gap has none for as long as its lines match their digest.

**Tests.** `tests/usage/test_rebuilt.py`, `tests/loader/test_runs.py` and
`test_the_journal_drops_ended_runs_and_a_lost_ledger_knows_it`, which had asked for the needless gap.

**Cost.** A run's record has two more fields. Dropping a run reads every account. Runs that an older release dropped are in no digest until another is dropped.
