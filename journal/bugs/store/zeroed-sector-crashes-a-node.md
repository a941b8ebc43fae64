# A zeroed sector in a copy of the log crashed its node at every start

A model found it, as tester of 0.14.0.

**How it showed.** A gateway, or the loader, ended with `TypeError` at each start.

**Cause.** Columns were used before their types or the checksum were checked.

**Fix.** Any malformed result is a `DamagedError`. A sound log of another cluster or release is still refused, and never set aside. No checksum covers the
cluster's id, so one that differs from ours in a single character counts as damage.

**Tests.** `test_a_damaged_log_reads_as_before_or_as_empty_or_is_refused`, `test_the_owner_of_a_damaged_log_goes_on_or_can_set_it_aside`, `test_a_sound_log_of_another_release_or_cluster_is_not_damaged`.
