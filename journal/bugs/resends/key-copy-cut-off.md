# A loader's restart left a hole in a gateway's copy of the keys

A lead from reading the code.

**How it showed.** In a test of the key service, a new gateway had 500 of 2,007 old keys and one new key when the
loader stopped. The next loader sent it none of the rest.

**Cause.** A copy began after the newest key in the gateway's log, and new keys reach that log during the copy.

**Fix.** The store notes where each copy began, in `keys_owed`, until it has ended. One that was cut off starts again from there.

**Test.** `test_a_copy_that_a_restart_cut_off_is_finished_though_the_log_has_newer_keys`.

**Cost.** Two commits whenever a gateway links, and some keys twice in its log.
