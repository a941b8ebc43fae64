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
keeps that note too. A lost journal still forgets it, and by the code so does `load --keep-hosts`, which the loader cannot tell from a plan that names the host.
`test_nor_does_it_stay_one_for_what_came_between` has the rollback, and the lost journal as an expected failure.

**Cost.** A field in the snapshot. The host leaves the list even if the move then fails.
