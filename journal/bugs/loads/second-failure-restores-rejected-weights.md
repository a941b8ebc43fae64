# A second failed load brought rejected weights back

**Found by** an independent tester, a model (`v-loader`: `rejected-after-second-failure.py`).

**How it showed.** An amendment under `swap` had stopped the only ring. A rollback failed, and so did the next load. The loader then
restored the rejected generation.

**Cause.** A generation counted as having served on after its rollback failed, though none of its rings served.

**Fix.** It counts so only once a ring of it takes requests, at that failure or later. Otherwise the loader tries the rollback's weights again.

**What failed.** The first form looked only at the moment of the failure, and counted drained rings. Another independent tester, a model, broke both (`x-loader`).
Weights that began to serve afterwards were not restored, so nothing answered (`serving-weights-not-restored.py`). And rejected ones came back beside a
drained ring (`rejected-beside-idle-ring.py`).

**Still open.** A lost journal forgets that a live generation was rejected,
so a later failed load restores it (`rejected-after-lost-journal-2.py`). No fix was tried.

A third tester, a model, found three more (`y-last`). No fix was tried, and each has a test that is expected to fail, after the one below.

| Script | What happens | Cause |
|---|---|---|
| `rejected-beside-dead-ring.py` | Rejected weights are restored, though their only ring was dead. I had guessed that this did no harm | A ring on a dead host counts as taking requests |
| `repeated-rollback-picks-rejected.py` | After such weights were rightly restored, a repeated `rollback` keeps them | `succession.previous` takes the loader's restoration for the rollback to repeat |
| `undrained-weights-not-restored.py` | Weights that serve after an `undrain` are not restored, and nothing answers | This fix brought it in: a generation with a stopped ring is never marked. It stays, since rejected weights that serve are worse |

**Tests.** In `tests/loader/test_ways_back.py`, `test_rejected_weights_are_not_restored_after_another_failed_load` and the two after it failed without the fix.
`test_rejected_weights_are_not_restored_after_a_lost_journal_and_a_failed_load` is expected to fail.

**Cost.** One pass over the serving rings for each journal entry that changes traffic.
