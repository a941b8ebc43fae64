# Two rotations voided the hosts' copies of keys

Found by an independent tester, a model: part `operator`, script `two-rotations-void-the-copies-of-keys.py`.

**How it showed.** With the store and the only gateway lost, a resend got a second answer.

**Cause.** A copy is signed once, and the loader kept only one earlier public key.

**Fix.** Its credential lists the last 32 that it has dropped. They count for these copies alone.

**Rejected.** Taking unverified copies, which lets any host plant a key. Signing them again, which misses a host that is off.

**Test.** `test_after_a_rotation_a_host_s_copy_of_a_key_still_counts`.

**Cost.** At first a leaked loader's key, with a current host's credential, could plant a binding with them. Now such a copy names no load,
so it only gets its key refused, and a sound copy overrules it: `test_a_copy_under_a_dropped_key_answers_nothing_and_yields_to_a_sound_one`.
An honest resend is then refused too, even if its load still serves.
