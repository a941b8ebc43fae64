# A swap after a head's disk had frozen left the model down for a minute

Found by an independent tester, a model: part `last-fixes-hosts`, script `swap-after-a-frozen-head-is-down-for-a-minute.py`.
[Going round a dead disk](frozen-disk-fails-a-load.md) caused it.

**Cause.** The old placement was kept until its head confirmed the hand-over. An agent confirms only what it has stored, so the drain ran for `stall_s` with no answer to finish.

**Fix.** The head's own report says that it has handed over, and the loader now takes that too. The script's longest silence fell from 57 s to 1 s.

**Test.** `test_a_head_that_cannot_store_its_hand_over_is_not_waited_for`, on the loader's core.
