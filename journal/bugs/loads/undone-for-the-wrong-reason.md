# Two loads were undone needlessly, and one was not

An independent tester, a model, found these (`loader`) in the fixes of `bugs/loads/late-failure-after-the-drain.md` and
`bugs/loads/failed-amendment-beside-an-idle-ring.md`. The first two were regressions.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `pause-fails-an-amended-generation.py` | A pause of 35 s failed a generation while an added ring was late | A ring that any amendment had ever removed counted as swapped out | Only the last amendment's removals count |
| `cut-between-hosts-brings-old-weights-back.py` | A cut link that both generations needed brought the old weights back | Only the old hosts' contact with the loader was asked for | The old ring must also have no link that is down, and be healthy if it still runs |
| `failed-swap-beside-an-excused-ring-not-undone.py` | Nothing answered after a failed amendment | A ring that `dead_rings` excuses counted as added, and never fails | Only rings that the rollout needs count |

**Tests.** The last three in `tests/loader/test_late_failures.py`. **Cost.** Not measured.
