# A `replace` that an unload overtook left no history

**Found by** an independent tester, a model (`commands`, with no script).

**How it showed.** It exited 0, and the next rollback used the new host.

**Cause.** Only a move that is made or fails was recorded. The change of the ways back is meant.

**Fix.** The command records itself if its rings have ended while it waited. With `--no-wait` it still does not.

**Tests.** `test_a_replace_that_an_unload_overtakes_is_in_the_history` in `tests/loader/test_same_load.py`.

**Cost.** None known.
