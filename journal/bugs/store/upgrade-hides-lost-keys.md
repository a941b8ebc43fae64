# After an upgrade, a lost store of keys went unnoticed

Found by an independent tester, a model: part `operator`, script `upgrade-hides-lost-keys.py`.

**How it showed.** `keys.sqlite` was lost before any new key was bound. Nothing halted, and an old key got a second answer.

**Cause.** A migrated store counted 0 commits, as an empty one does.

**Fix.** A store that has keys but no commits counts one for each key. That also mends those that 0.8.0 migrated.

**Test.** `test_keys_from_before_an_upgrade_count_for_more_than_an_empty_store`.

**Cost.** None. Keys that are lost before the upgrade's first start still go unnoticed, since no mark has counted them.
