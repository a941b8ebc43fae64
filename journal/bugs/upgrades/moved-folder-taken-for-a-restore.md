# An upgrade was taken for a restore if the folder had once been moved

**Found by** an independent tester (a model) of the loader: `upgrade-opens-whole.py --moved --kill`. It was a regression.

**How it showed.** 0.6.0's folder was moved with `cp -a`, and 0.6.0 led from it until it was killed. The upgraded loader noted a restore.

**Cause.** A key store or ledger whose inode changed after its last write counted as put back. Writes go to the WAL, so the two times
stay apart until a checkpoint.

**Fix.** That sign counts only if the journal has no entry from over a second after the copy.

**Test.** `test_a_folder_that_an_earlier_release_led_from_after_its_move_is_no_copy` in `tests/loader/test_restored_databases.py`.

**Cost.** A copy that 0.6.0 has already led from is believed, as it was by 0.6.0. No cost was timed.
