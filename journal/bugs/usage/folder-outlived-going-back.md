# After going back to 0.14.0, a crashed run's folder was never removed

A tester, which is a model, read this from the code ([fix-bills-clients](../../reviews/finds-of-0.15.0/fix-bills-clients/FINDS.md)). No release had it.

**Cause.** A crashed agent left the file `unlogged` in its run's folder. 0.14.0 deletes only the files that it knows, and then fails to remove the folder.

**Fix.** [Copies](running-rows-were-lost-with-shared-memory.md) lie beside the runs' folders, and each start of 0.15.0 deletes those of closed runs. An expired run's folder is removed with whatever it has.
While 0.14.0 runs, one crash's copies stay, which take 64 bytes for each session of a stage and 4 KiB for each stream of a gateway.

**Test.** `test_what_an_earlier_release_does_not_delete_goes_after_the_next_upgrade`.
