# In a drain, a standby in use got a second host's stages

Found by an independent tester, a model: `core`, `standby-in-use-is-taken-again.py`.

**How it showed.** Two rings shared a standby, which had replaced a host of one. During a reload's drain a
host of the other died, and the standby took its stages too, in both generations.

**Cause.** A standby counted as in use only by the rings of the generation that was choosing.

**Fix.** One that stands in for another host in any live generation is passed over.

**Tests.** `test_a_standby_in_use_by_a_newer_generation_gets_no_second_hosts_stages`.
