# The member that the store waited for deleted its own data

Found by an independent tester, a model: `last-operator`, `awaited-member-wipes-itself.py`.

**How it showed.** An heir waited for the last primary, which alone had a load. That returned, but the others could not dial its server.
After 30 s it copied the heir, and the store went on without the load.

**Cause.** Patroni lists whoever has the lock as a running leader, and its follower as streaming. The repair for a stuck replica took that to mean that both had every commit.

**Fix.** A replica counts as stuck only while the lock's holder itself says that it is a primary.

**Test.** `test_a_member_copies_no_heir_that_has_yet_to_be_promoted`. It uses a stand-in for Patroni, since real servers take over a minute to show this.

**Cost.** A member with half a copy is not repaired while an heir waits for it. Start it with an empty folder.
