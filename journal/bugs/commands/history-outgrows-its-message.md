# `history` failed for good once all loads added up to 16 MiB

Found by an independent tester, a model: `history-outgrows-its-message.py`.

**How it showed.** After about 100,000 checkpoints, or 1,950 with long paths and reasons, `history` said that no loader answers.

**Cause.** Every load went into one message.

**Fix.** Commands ask for pages of 1 MiB. A request without the new field still gets everything at once, as 0.14.0's commands expect.

**Test.** `test_history_comes_in_pages_for_a_command_that_asks_for_them`.
