# A load that went round a hung host waited 30 s for room

It was a known issue, from a model's check of device memory: with `device_gb` and no standby, the model was down for 33 s, against 7 s without.

**Cause.** A ring that is down keeps its cache for `hung_s`, so that a pause costs no replay.

**Still open. A fix was tried, and undone.** The ring kept its cache for only 5 s from a newer ring that left one of its hosts out. But a hang
cannot be told from a pause, so a pause of over 5 s then had the old ring's answers computed again, against the guarantee that it causes no
replay. An independent tester, which is a model, showed it beside a canary (`fixes-ring`: `pause-beside-a-canary-loses-the-cache.py`):
after a pause of 8 s, 15,100 rows ran again. The wait breaks no promise, so it is the lesser bug.

**Not chosen.** Sparing the ring only beside a canary. A pause in a plain reload would still cause a replay.

**Left to try.** Give up at once only the blocks that no running answer uses. Today only the head knows which those are.

**Tests.** `test_a_load_that_goes_round_a_hung_host_does_not_wait_for_the_broken_ring_s_room` is expected to fail.
`test_a_paused_ring_keeps_its_cache_as_long_beside_a_load_that_goes_round_a_host` guards the promise.
