# After `rollback --old-hosts`, a standby that the plan named was struck from it

**Found by** an independent tester, a model (`loader`: `old-hosts-rollback-loses-a-standby.py`). It was a regression of the fix that remembers a spare through a rollback.

**How it showed.** The standby stood in, and `replace` moved its stages back. At the next loss nothing took over.

**Cause.** Every rollback kept the note of which hosts had been spares, but `--old-hosts` takes its standbys from the earlier plan.

**Fix.** Only a rollback whose rings have today's hosts and standbys keeps the note.

**Test.** `test_a_rollback_to_the_old_hosts_keeps_the_standby_that_their_plan_names` in `tests/loader/test_ways_back.py` failed without the fix.

**Cost.** Not measured. By the code, an automatic undoing that goes back to other hosts forgets the note too, so a replaced spare then stays a standby.
