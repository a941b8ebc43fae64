# A spare that an operator had replaced stayed a standby

A lead from independent testers, models, who saw it twice. It was then shown on the loader's core, and on real processes.

**How it showed.** A host is given up, becomes a spare and takes over again. An operator replaces it. At the next fault
the loader moved stages onto it, though it may have been about to be switched off.

**Cause.** A standby stays on its ring's list while it is in use, and `replace` left the list alone.

**Fix.** The state notes hosts that were given up and have served again since the last load, and `replace` takes such a
host off the list. Taking every replaced host off would be wrong: the plan's own standby is wanted again once its
stages are moved back. An amendment is left alone, since its file says who the standbys are.

**Tests.** `test_a_spare_that_was_used_again_is_no_standby_once_an_operator_has_replaced_it`, and the one after it, in
`tests/health/test_returned_hosts.py`.

**Later.** A tester of the fix, also a model, showed that a rollback made the loader forget such a host (`ring`: `replaced-spare-stays-a-standby.py`). It keeps today's standbys, so it now
keeps that note too. A lost journal still forgets it.

**Later still.** Any new load cleared the note, even one that failed, so each load now has its own, and a restoration takes that of the load which it restores.
An amendment did not clear it, so `replace` struck a standby that the amendment had named (an independent tester, a model; `t-core`: `amended-standby-is-dropped.py`).
And a `replace` that was called off left the host struck, so that the host which it stood in for never became a spare. The move's record now names it, and the call-off lists it again.
The guess that `load --keep-hosts` had the bug was wrong: it takes its standbys from the file, so the host stays one only if the file names it.

`test_nor_does_it_stay_one_for_what_came_between` has the rollback, the failed and the undone load, and `--keep-hosts`, with the lost journal as an expected failure.
The two tests after it have the amendment and the call-off. The cases of the failed load, the undone load, the amendment and the call-off failed without the fix.

**Cost.** Snapshots have format 11, and `MoveBegan` has a new optional field. A call-off after a lost journal leaves the host struck.
