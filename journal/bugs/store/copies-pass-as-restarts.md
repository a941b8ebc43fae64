# A copied store reused a generation's number, and passed while few nodes knew better

The script `k18-generation-number-twice.py`, by an independent tester, a model, passed on 0.7.0 and failed on 0.8.0. The second
half was a stated limit.

**Cause.** Marks replaced every detector of copies. When all disks go back together, no mark is ahead.

**Fix.** The table `whereabouts` notes what no copy keeps (the lock file's change time, or the ids of the database and a table), and
what no restart keeps (the boot's id, or the server's start). Unlike the old detectors, neither halts anything:

| Sign | Precaution |
|---|---|
| Copied | Wait for every node's mark, and number on from the Unix time |
| Restarted, and no node's process ran through it | Number on from the Unix time |

**What cannot be fixed.** Take two histories with the same nodes in reach. In one, the loader's machine reboots while a host is dead.
In the other, its disk goes back to a snapshot while the only host that heard of later commits is cut off. Every byte in reach is the
same, so the loader does the same in both. The first needs a takeover without that host, so the second goes unnoticed. Confirming
nothing until most nodes have stored it would tell them apart, but `unload` must succeed with any hosts down. SQLite files that are
overwritten in place [now show](chmod-makes-a-copy.md). For the same reason the simulator still excuses a reused number, but now only for a
snapshot, and a load that no node had heard of.

**Tests.** `tests/loader/test_doubtful_stores.py`, where the snapshot is an expected failure, and
`test_no_number_is_used_twice_after_every_folder_is_put_back`.

**Cost.** Numbers jump after the loader's folder is copied or changes owner, and after a power cut of everything. A moved store
needs every node started or forgotten, once.
