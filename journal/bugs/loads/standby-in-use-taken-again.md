# In a drain, a standby that was in use got a second host's stages

Found by an independent tester, a model: part `core`, script `standby-in-use-is-taken-again.py`.

**How it showed.** Two rings shared a standby, which had replaced a host of east. In a reload's drain a host of west
died, and the standby then ran both hosts' stages for good.

**Cause.** Whether a standby was in use was judged by one generation's rings.

**Fix.** Whom a standby stands in for is taken from the rings and moves of all generations.

**Test.** `test_a_standby_in_use_in_one_generation_takes_no_second_host_in_another`.

**Cost.** That second ring stays down, as it does outside a reload.
