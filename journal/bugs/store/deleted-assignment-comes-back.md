# `status` advised deleting an assignment that then came back

Noted by the developer, a model, who fixed [two rotations before `recover`](two-rotations-before-recover.md).

**Cause.** A node that restarts within 60 s goes on from its memo, which has the same assignment. So it was turned away again.

**Fix.** The advice is now to start the node 70 s later.

**Rejected.** Dropping a memo when the file is missing. A node whose disk is full has no file either, and needs its memo.

**Test.** `test_the_advice_on_unsigned_news_outlasts_the_memos`. It was also run once on real processes: a gateway and an agent that
were killed and restarted at once were still reported, and after 66 s they joined and served.
