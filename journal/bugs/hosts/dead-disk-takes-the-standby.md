# A frozen disk took the standby that a lost host then needed

Found by an independent tester, a model: part `last-fixes-hosts`, script `frozen-disk-takes-the-standby-of-a-lost-host.py`.
[Going round a dead disk](frozen-disk-fails-a-load.md) caused it.

**Cause.** A stage that served on beside a frozen disk was moved after 15 s, though nothing needed that disk. When another host was lost, the frozen one could not stand in.

**Fix.** Such a host is suspected only while its model is being loaded or drained, or one of its own stages is not loaded.

**Test.** `test_a_host_that_serves_on_beside_a_dead_disk_leaves_the_standby_for_a_lost_one`, on the loader's core.

**Cost.** The move comes with the next load, which waits for it.
