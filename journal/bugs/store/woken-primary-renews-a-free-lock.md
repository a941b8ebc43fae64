# A primary that woke from a pause took the lead back, and confirmed commits were lost

Narrowed. Found by the fault test `test_no_fault_of_a_member_costs_a_load_a_key_a_row_or_a_stream[machine]`, in one full run on a busy machine.

**How it showed.** A machine with the primary and etcd's leader was paused for 34 s. Another server was promoted, and confirmed a load.
Within a second of the waking, the old primary led again, and a replica was wound back to it. The marks halted the loader, so no answer was wrong.

**Cause.** The woken etcd leader ended every lease, so the lock was free. The old Patroni still had its view from before the pause, and renewed
"its" lock. Patroni's renewal creates the lock if it is free, with no election, no check of timelines and no `pre_promote`.

**Fix.** Patroni runs through `replicated/patroni_main.py`. Before such a renewal it reads etcd's `sync` key afresh, and takes no free lock if that names
another leader. Patroni then demotes the server. Refusing every such renewal would restart a sound primary whenever etcd's leader wakes.

An independent tester, a model, forced a free lock by pausing the other members too (part `last-fixes-woken`). The old program lost commits in 3 runs of 3, and the new one in none of 7.

**Still open.** A new primary writes that key, and its timeline, about 2 s after its promotion. If it stalls or loses its lock before that, an old one that wakes to a free
lock still leads, however late. The tester saw that in 4 runs of 6: one lost a commit, and in three no replica could follow.
The heir could note itself in `pre_promote`. That was not tried.

**Tests.** `test_a_primary_that_wakes_to_a_free_lock_does_not_lead_if_another_has` runs Patroni's client on a real etcd, and fails without the fix.
`test_a_primary_that_wakes_just_after_a_promotion_does_not_lead` is expected to fail. Two fault tests find Patroni's process by its new name, and are otherwise unchanged.

**Cost.** One read after a lease has ended. It replaces a method of Patroni 4, which has no hook for this.

**A slip.** These tests import Patroni, which sets the umask, so a test of unreadable weights failed in full runs. `tests/conftest.py` now puts the umask back.
