# An absent node that returned on an old disk had no gap

A lead of an independent tester, a model, in the part `operator`.

**How it showed.** A node's disk was copied between two runs. The second run served through a recovery, and the node
returned on the copy. Reports were complete without that run.

**Cause.** Any run from before the recovery, with any from after it, passed for a log with no hole.

**Fix.** The disk's last run from before the recovery must have lasted until then. If not, a gap stays from the recovery
to the node's return. If the absence was accepted, so is this gap.

**Seen by reading.** A later run that no journal had heard of would still pass for an old one, because its start is
stored as 0. Its account now has the time of its first work.

**Tests.** `tests/usage/test_old_disks.py`, one of them on real processes.

**Cost.** An absent node that had only been stopped in good order has that gap too. Its disk is the same as such a copy,
so the ledger cannot tell them apart. A case of `test_a_run_in_a_backup_does_not_vouch_for_an_absent_node_s_new_disk`
demanded no gap there, and now demands one. A node that crashed or was cut off, and has its own disk, still has none.
