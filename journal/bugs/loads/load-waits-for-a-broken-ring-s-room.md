# A load that went round a hung host waited 30 s for room

It was a known issue, from a model's check of device memory: with `device_gb` and no standby, the model was down for 33 s, against 7 s without.

**Cause.** A ring that is down keeps its cache for `hung_s`, so that a pause costs no replay.

**Fix.** It keeps it for only 5 s from a newer ring that leaves one of its hosts out. A ring on the same hosts could not use the room, and still waits.

**Test.** `test_a_load_that_goes_round_a_hung_host_does_not_wait_for_the_broken_ring_s_room`.

**Cost.** An agent cannot tell which host hangs. So in a reload that changes hosts and is short of room, any pause of over 5 s makes the old
ring's answers be computed again.
