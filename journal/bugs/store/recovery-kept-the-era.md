# A node that was away during `recover` stopped the loader when it returned

The simulator found it, at seed 192281700438 of 5f66272b.

**How it showed.** Every disk went back to a snapshot. A gateway's mark halted the loader, and the operator recovered. Host h2 had been paused with
a write in its memory, which named a confirmed record that the snapshot lacked. When it woke, the loader ended its term and waited for h2's copy for ever.
A holder whose disk was not put back does the same, and so does a loader of the replicated store, which then never follows.

**Cause.** `recover` says that it gives up every later commit, also on nodes that are away. Only a new era of the log does that, and an era began only if
the log had failed to start. A log that had started and was halted by a mark kept its era, so the lost history still counted as owed.

No record was lost in silence. But `status` then advised a second `recover`, which takes the copy of the highest term. That could be the given-up one,
and all that was confirmed since the first recovery would go.

**Fix.** The commit that has a `Recovery` begins with a record of a new era, in both stores. The format is unchanged, since `forget` already begins eras within a term.

**Not chosen.** Beginning the era after the recovery is confirmed. If that record reached one holder only and the loader's disk went back, the cluster would
serve on in the old era until that holder returned and replaced the log. With the era first, a history that lacks it also lacks the recovery, and is still halted.

**Tests.** `test_a_recovery_gives_up_the_later_copy_of_a_holder_that_is_away` and `..._of_a_loader_that_is_away`, on real files and on etcd. Each waits in vain without the fix.
