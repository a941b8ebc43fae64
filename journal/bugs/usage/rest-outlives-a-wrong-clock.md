# A host's time with no ring outlived a wrong clock

An independent tester, which is a model, found it (`u-store`, `rest-outlives-a-wrong-clock.py`).

**How it showed.** A loader that was 6 h fast gave idle hosts a ring. The clock was set right, and those hosts died with 220 rows unreported.
The total had none of them, and was complete.

**Cause.** `Run.rest` ended 6 h ahead, and `Account.gap` skips all of it. `rewind.follow` took other times back, but not this one.

**Fix.** A rest that ends in the future sets off a rewind, and is taken back. `revised_at` grows by the least step, so that the change outranks
the journal's and the nodes' copies, but no revision that the journal makes meanwhile.

**The other times.** A future `idle_since` or `ended_at` only lengthens a node's gap, and taking it back could erase one, so they stay.
A lost journal's own time is [still open](../store/loss-under-a-fast-clock.md). Read but not tried: a future `revised_at` may make a restored journal
seem newer than its backup, and an absence that began under the fast clock keeps its date.

**Test.** `test_a_ring_given_under_a_fast_clock_hides_no_gap_once_the_clock_is_right`.

**Cost.** No change of format. A ledger that an earlier release rewound is rewound once more if such a rest is still ahead.
