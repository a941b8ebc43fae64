# Quick steps of a rotation left the replicated store with no primary

Seen once by a model, in the control of `deploy`, `rotation-leaves-store-open.py`, on busy cores.

**How it showed.** With two clusters on one core and steps 1 s or 3 s apart, both still had no primary 35 s after the last step.

**Cause.** The second step came before a member had had its turn to replace etcd. That etcd then refused the new certificates, also
of the member that asked it for the turn, which went on for 20 tries. Patroni lost its lock meanwhile.

**Fix.** A member whose etcd does not trust its own certificate replaces it at once.

**That only narrows it.** In the same trial every etcd now came back within seconds, where two of three had not after a minute.
But the primary had given up by then, and both clusters were still starting one 35 s after the last step. On free cores, steps 2 s apart
demoted none even before. A whole fix needs `rotate` to ask the members, which it may have no way to reach.

**Tests.** `test_an_etcd_that_turns_its_own_member_away_waits_for_no_turn`. `test_a_step_waits_until_etcd_has_taken_up_the_last_one` is
expected to fail.

**The slow tests** of this store have another cause. `up --replicated` takes 11 s of CPU time, and the cluster then polls with 0.45 of a core.
With three on one core, polling alone fills it: `up` took 10 s on free cores, 61 s with two on one, and over 120 s with three.
