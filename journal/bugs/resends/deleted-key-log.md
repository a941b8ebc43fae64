# A key log that was deleted in use passed for whole

It was a known issue of 0.9.0.

**How it showed.** After a later loss of the store, a key could get a second answer.

**Cause.** The gateway made the folder again with its first term.

**Fix.** It checks that the files which it relies on still exist, and notes a hole if not. The copies on other nodes cover a restart in between.

**Tests.** `test_a_log_that_is_deleted_in_use_is_not_whole_for_a_day`.

**Cost.** Up to 27 calls of `stat` for each batch of keys.
