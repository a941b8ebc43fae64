# A promotion ended the wait for keys that an earlier loss had begun

A lead from reading `sole_keepers`. It was then shown on the loader's core, and not on a cluster.

**How it showed.** The store is lost while a gateway is away with the last keys. After a new load, keys wait for it.
A promotion of a replica within that day ended the wait, so a resend could be bound to the new load.

**Cause.** Only the last loss counted. A promotion loses no key, so it let another gateway stand in. Any loss also wiped
the note of what that gateway had first known, which made it seem up to date.

**Fix.** While some gateway still owes its keys for a real loss, a later loss keeps those notes, and a promotion
relaxes nothing for keys. It still does for requests without one.

**Test.** `test_a_promotion_does_not_end_the_wait_for_keys_of_an_earlier_loss` in `tests/loader/test_catching_up.py`.

**Cost.** The wait can then last until a day after the promotion, or until the absent gateways are started or forgotten.

**A later lead, which is no bug.** `State.keys_owed` stays true until the next loss. But it is read only within a day of the last loss, and then only
makes keys wait for gateways that have yet to give their word. The wait ends when those return or are forgotten, or with that day, and the next promotion starts afresh:
`test_the_wait_for_keys_that_were_owed_at_a_promotion_ends_and_leaves_no_trace`. Only promotions less than a day apart, each with a gateway that is away and not forgotten, prolong it.
`status` names that gateway.
