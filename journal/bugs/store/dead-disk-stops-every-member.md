# One member's dead disk stopped the two sound members of etcd

A model found it, as tester of 0.14.0.

**How it showed.** 30 s after one disk began to fail, no etcd ran. Keys got 503, and `load` hung.

**Cause.** One member's long wait passed for a stuck store. The cold start stopped the other two, and then failed on the sick member's disk, for ever.

**Fix.** Two running members that commit a write are never stopped. A sweep also begins with the members that are stopped already. Both only withhold cold starts,
so the start rule is as safe as it was.

**Tests.** `test_two_members_that_can_commit_are_never_stopped_for_the_third`.
