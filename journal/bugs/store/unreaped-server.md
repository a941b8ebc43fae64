# A member did not come back while its killed server was a zombie

Found by the independent record of the control plane, which a model made.

**Cause.** With no init to reap it, the number in `postmaster.pid` still names a process, so Patroni waits for it.

**Fix.** A member that starts deletes that file if it names a zombie.

**Test.** `test_a_member_comes_back_though_nothing_has_reaped_its_server`.

**Cost.** None.
