# A store that hung before it was lost left a needless gap

An independent tester, which is a model, found it (`bills`, `hung-store-makes-a-needless-gap.py`). It was a regression of
[an earlier fix](../store/lost-journal-trusted-a-node-that-was-turned-away.md).

**Cause.** While a commit hangs, nodes drop their control links, so none was current, and none could vouch for the journal.

**Fix.** The loader says when it has not acted since the node was current. The node takes that as it takes a refused connection: nobody
admits runs there. With several loaders' addresses the gap stays, since a standby may have taken over unseen.

**Tests.** `test_a_store_that_hung_before_it_was_lost_leaves_no_gap` and the one before it.

**Cost.** One optional field on the wire. Speed was not measured.
