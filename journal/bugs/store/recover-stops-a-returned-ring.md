# `recover` stopped a ring that had returned under its old name

A tester, a model, found it (`last-fixes-store`: `recover-moves-a-returned-ring-to-its-old-host.py`). Since the backup, one amendment had removed a ring, and another
had put it on a new host. `recover` stopped it and waited for the old host, so requests got 503.

**Cause.** [Taking amendments from hosts](recover-undoes-an-amendment-or-a-share.md) went by written names, so the returned ring passed for the journal's.

**Fix.** Rings are compared by internal name. A returned ring is added with its hosts, and its namesake is drained.

**Wrong guess.** That the namesake would be retired already. It is not if its own hosts are off.

**Test.** `test_a_ring_that_returned_under_its_old_name_serves_on`.

**Cost.** None known.
