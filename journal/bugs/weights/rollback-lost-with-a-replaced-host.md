# The weights for a rollback were lost with a replaced host

Found by an independent tester, a model: `rollback-is-lost-with-a-replaced-host.py`. The manual had listed two related gaps as a limit.

**How it showed.** Two checkpoints were loaded, and their folders deleted. A host was replaced, stopped and forgotten, with no warning.
`rollback` then failed, since nobody had its layers.

**Cause.** Those weights were shared out on the hosts where they had last run, but a rollback runs on today's. They were not shared at
all for an unloaded model, or if their lists of tensors did not fit in a message, and nothing said so.

**Fix.** `rollout/copies.py` derives their hosts from the present intent, with the function that `rollback` uses. A host whose layers
have passed to another offers its copy. `replace`, and any wait for `complete`, go on while such a copy advances, and otherwise name the
host. So does `status`, in the note `rollback_uncopied`. An unloaded model's weights are shared too. Past 14 MiB, the same note says so.

**Tests.** `tests/loader/test_copies.py`, which replaces a test of the old limit in `test_staging.py`.

**Cost.** A change of hosts returns later, by the time that the new host takes to copy its layers once more. It serves as early as before.
An agent of 0.14.0 offers such a copy only after a restart, so during an upgrade the command may end with the warning.
