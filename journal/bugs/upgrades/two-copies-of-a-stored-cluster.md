# Two tests ran copies of one stored cluster, and starved each other

Found by CI, in one run of several.

**How it showed.** `test_keys_that_were_put_back_just_before_the_upgrade_return_from_the_logs` waited 120 s for its rings. Its agents
logged "another process holds this device slot".

**Cause.** The tests were at fault. Three of them unpack the folder that 0.7.0 wrote, so their clusters have one id and the same hosts' names.
A machine has one lock for each such slot, which is what keeps a stage from having two processes. Two tests that start together can each get some
of the slots. Three copies of the test, started at once, failed twice in just this way.

**Fix.** Tests that run the same release's cluster take turns, by the fixture `only_copy`. No limit, timing, workload or assertion changed.

**Test.** Four copies started at once all passed, twice. One wrong guess: three different tests started at once passed without the fix, since
one of them got every slot first.

**Cost.** Up to two tests wait for a third.
