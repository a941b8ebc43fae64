# Quick steps of a rotation left the replicated store with no primary

Seen once by a model, in the control of `deploy`, `rotation-leaves-store-open.py`, on busy cores.

**How it showed.** With two clusters on one core and steps 1 s or 3 s apart, both still had no primary 35 s after the last step.

**Cause.** The second step came before a member had had its turn to replace etcd. That etcd then refused the new certificates, also
of the member that asked it for the turn, which went on for 20 tries. Patroni lost its lock meanwhile.

**Fix.** A member whose etcd does not trust its own certificate replaces it at once.

**Test.** `test_an_etcd_that_turns_its_own_member_away_waits_for_no_turn`.

**The slow tests** of this store have another cause. `up --replicated` takes 11 s of CPU time, and the cluster then polls with 0.45 of a core.
With three on one core, polling alone fills it: `up` took 10 s on free cores, 61 s with two on one, and over 120 s with three.
