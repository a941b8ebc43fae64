# A long lease kept a ring's only host from being replaced

**Found by** an independent tester, a model: part `ring`, `lone-host-long-lease.py`.

**How it showed.** With `lease_s = 600`, the only host was paused for good. The standby stayed idle, and all streams
ended as `stalled`.

**Cause.** The loader takes a ring for sound while a gateway calls it healthy, and a gateway did so for half a lease
of silence. A ring of one host has no other evidence.

**Fix.** A gateway waits for 3 s at most, whatever the lease. A head reports at least twice a second.

**Test.** `tests/health/test_lone_host.py`. In the script, streams now paused for 5 s, and the control passes.

**Cost.** A long lease no longer keeps streams on a head that pauses for over 3 s, if another ring can take them.
