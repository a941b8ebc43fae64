# An old primary could confirm commits while another was promoted

Noted as a limit when the replicated store was designed. No run had lost a commit by it.

**How it showed.** In a test, the Patronis of the primary and of one replica are paused while the third server takes the lock.
The old pair confirms a commit that the new primary never gets.

**Cause.** Patroni compares the replicas before the lock is taken, and nothing binds the second one afterwards.

**Fix.** Patroni's `pre_promote` hook runs `replicated/promotion.py`. It lets the promotion go on once a second server follows
nobody else and is not ahead. If one stays ahead for 10 s, the lock is given up. The last primary needs no second. Nor does a
server whose only partner in sight has no server running, since that may be waiting for a primary.

**Rejected.** A lease that the loader checks after each commit. It cannot read etcd, and a paused machine's clock may stand still.

**Test.** `test_what_an_old_primary_confirms_during_a_promotion_is_kept`.

**Cost.** Each failover starts one more Python process, and waits for the second replica's Patroni. A replica that is alone
holds the lock and waits, where it used to be promoted and then confirm nothing.
