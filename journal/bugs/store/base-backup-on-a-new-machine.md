# A base backup under another loader passed for a crash

What was left of `bugs/store/restored-database.md`, which an independent tester, a model, found (`operator`:
`restored-base-backup-goes-unnoticed.py`).

**How it showed.** A PostgreSQL base backup was restored under a loader that had not made the later changes, while the nodes that
knew of them were away. An older generation served, and reports that lacked usage said `complete`.

**Cause.** Only the loader's own `journal.seen` told such a backup from a crash.

**What does not work.** Recovery clears the control file's traces of a backup, and a plain role can neither read
`backup_label.old` nor make a replication slot, which a backup would leave out. To doubt every crash would make a sole loader
wait for an operator after a power cut with one dead host, although its own file settles the matter.

**Fix.** `loader/witness.py`. Each claim of the lead notes when the server started, in a plain and an unlogged table. After a
restart the database is believed by a loader that watched it up to its present beat. Otherwise it counts as old if the loader is
new to it, or if the server went through recovery and the cluster has other loaders. A loader that would have to doubt it claims
the lead later, so that one which watched goes first.

**Tests.** `test_a_backup_is_known_for_old_by_a_loader_that_did_not_make_the_change` restores real backups. It replaces a test
that deleted rows under a running server, which no restore can do.

**Cost.** Availability: if the server and all of several loaders lose power together, or the server restarts and the loader has
lost its folder, the store counts as restored. The lead is taken after 5 s, generations jump to the Unix time, requests wait for
every known node or its `forget`, and usage may have a gap to accept. A standby's look takes three more small queries. Not timed.

**A stopped server's copy.** No copy keeps the time at which an inode changed, and `pg_stat_file` gives that of `PG_VERSION`. Where the
role may call it, each claim notes that time, and another one after a restart counts like a recovery. The case `copy_stopped`,
`standby that was off` of the test above failed before. The cost is one or two small queries in a claim, and a server whose files get another owner
at each start counts as recovered each time.

**Still open.** Such a copy under a plain role, or a restore that leaves `PG_VERSION` alone, as a snapshot or `rsync` in place does. Take two histories. In one
the cluster is shut down, and loader A starts first. In the other the server is copied, B leads on the original for a while, the copy is put back, and A starts first.
A's folder, the nodes in reach and every byte that A can read are the same in both. To doubt both would leave a gap in usage after each planned restart, and to wait for B
would let a dead standby stop the cluster. `test_a_plain_role_tells_a_stopped_server_s_copy_from_a_restart` has that case, expected to fail.
