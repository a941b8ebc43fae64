# A live move cut a preempted answer

Found by an independent tester, a model: `stress`, `move-cuts-a-preempted-answer.py`.

With a full cache and no fault, `replace` ended a paused answer as `stalled` after 200 of 700 tokens.

The old head sent it back, and the new one had no room until the old one's answers ended. It completed no rows, so it reported no
progress. A head now also reports progress while an older one has sessions and none of its own batches is out. The answer takes its
turn from the old head if it waits too long ([bugs/admission/no-share-in-live-move.md](../admission/no-share-in-live-move.md) has the means).

Test: `test_an_answer_that_waits_for_the_old_heads_room_shows_progress_and_gets_its_turn`.

**Cost.** Not measured.
