# A forked worker's request hung

Found by an independent tester, a model: `clients`, `forked-worker-hangs.py`.

**How it showed.** With a timeout of 2 s, it still waited after 45.

**Cause.** The child had the transport's event loop, but not its thread.

**Fix.** Each process gets a loop and connections of its own. The child keeps its parent's referenced, so that no
finalizer touches sockets that they share.

**Tests.** `test_a_forked_worker_and_its_parent_both_get_answers` in `tests/client/test_leaving.py`.

**Cost.** None.
