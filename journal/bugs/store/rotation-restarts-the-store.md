# Each step of a rotation restarted the members of the store

Found by the helper, a model, who wrote [the fix that caused it](rotation-leaves-the-store-open.md).

**How it showed.** Each installer restarted etcd and PostgreSQL, so the primary failed over in every step.

**Cause.** Members read their certificates once, so the installer counted those among the reasons to restart.

**Fix.** `loader/replicated/renewal.py`. A member signals Patroni, which reloads PostgreSQL, and then ends the sessions
of certificates that are no longer trusted. etcd cannot read an authority again (its issue 11555), so each member
replaces that one process, in turn.

**What failed.** Turns by the clock, 2 s apart. With five clusters on two cores the restarts overlapped, and two of five
primaries gave up their lock. Turns are now a leased key in etcd, and five of five passed.

**What else was weighed.** A fixed root with rotating intermediates needs no restart of etcd, but a leaked folder has
that root.

**Tests.** `tests/cli/test_rotating_a_replicated_store.py`, and `test_a_rotation_restarts_no_member_of_the_store`.

**Cost.** The last step makes the loaders and the replicas connect again. `rotate --all` takes 40 s with such a store.
With one member down, etcd has no majority for a second or two.
