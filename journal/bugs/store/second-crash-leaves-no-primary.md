# Two crashes round a failover left no primary

A tester, a model, found it (`last-fixes-store`: `second-crash-after-a-failover-leaves-no-primary.py`). The primary crashed, and the other two crashed
just after the failover. Both primaries returned, and neither led until the third did.

**Cause.** [The comparison of logs](primary-lacks-its-last-second.md) brought it. Patroni rewrites `sync` a moment after a promotion. The new primary
waited for the third member until its lock ran out. The old one, which `sync` still named, saw that it was behind, and stayed off instead of seconding it.

**Fix.** A member that sees a later timeline starts as a follower. One that `sync` does not name yet waits for no late replica, since `may_promote` demands a second for it.

**Tests.** `test_two_primaries_that_crashed_round_a_failover_come_back_without_the_third`, on real servers, and
`test_neither_primary_of_an_unnoted_failover_waits_for_the_third`.

**Cost.** In that moment after a promotion, a late replica gets no 30 s to show that the new primary's disk is old.

**Still open, and older.** Patroni notes the new primary's place in `status` just before it rewrites `sync`. If it crashes between the two, and its lock runs out,
`wait_if_old` takes that place for the old primary's own, and keeps it off. On real servers, two plain runs fell before both writes, and came back in 16 s.
In one with `sync` and `history` put back to that instant, there was no primary for the 75 s watched. The third member then brought it back, with every commit.
No fix was tried. `test_the_last_primary_starts_though_its_heir_noted_a_place_and_lost_its_lock` is expected to fail.

**A lead.** In one of 13 later runs of `last-operator`'s `awaited-member-wipes-itself.py`, on a busy machine, no loader answered within 60 s of the cut's end. Its logs were not kept,
and the cause is unknown. Three runs before this fix passed. That scene has one timeline and a current `sync`, so by reading it meets neither new rule.
