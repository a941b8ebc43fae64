# After one failed commit on a full disk, the loader locked itself out

A model found it, as tester of 0.14.0.

**How it showed.** `unload` hung on "database is locked".

**Cause.** On a full disk the file was opened exclusively, which fails while the ledger reads it.

**Fix.** It then opens the file in the usual way, since that reader's index has its room. That alone did not pass the tester's script: loads went on until the reserve and the
write-ahead log were both spent, and not even a restart helped. So a load is now refused unless 2 MiB and ten times its request would be left for it.

**Tests.** `test_on_a_small_disk[reopens_beside_the_ledger]`, `test_a_load_is_refused_before_it_takes_the_room_of_unloads`.

**Cost.** On a full disk, loads stop about 2 MiB sooner.
