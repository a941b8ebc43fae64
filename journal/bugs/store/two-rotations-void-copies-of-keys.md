# Two rotations voided the hosts' copies of keys

Found by an independent tester, a model: part `operator`, script `two-rotations-void-the-copies-of-keys.py`.

**How it showed.** With the store and the only gateway lost, a resend got a second answer.

**Cause.** A copy is signed once, and the loader kept only one earlier public key.

**Fix.** Its credential lists the last 32 that it has dropped. They count for these copies alone.

**Rejected.** Taking unverified copies, which lets any host plant a key. Signing them again, which misses a host that is off.

**Test.** `test_after_a_rotation_a_host_s_copy_of_a_key_still_counts`.

**Cost.** A leaked loader's key with a current host's credential can plant a key after a recovery, as a gateway's credential can.
