# After an upgrade, a lost store of keys went unnoticed

Found by an independent tester, a model: part `operator`, script `upgrade-hides-lost-keys.py`.

**How it showed.** `keys.sqlite` was lost before any new key was bound. Nothing halted, and an old key got a second answer.

**Cause.** A migrated store counted 0 commits, as an empty one does.

**Fix.** A store that has keys but no commits counts one for each key. That also mends those that 0.8.0 migrated.

**Test.** `test_keys_from_before_an_upgrade_count_for_more_than_an_empty_store`.

**Cost.** None.

## An older copy, put back before the upgrade

That still went unnoticed, since no mark of 0.7.0 counts keys. So the migration of such a store now asks for every gateway's log,
as a recovery does. The tests are `test_keys_that_were_put_back_just_before_the_upgrade_return_from_the_logs` and
`test_an_unknown_key_waits_for_the_logs_after_an_upgrade_that_no_mark_vouches_for`.

**Cost.** After an upgrade from 0.7.0, new keys get a 503 until each gateway has started or is forgotten, for at most a day.
