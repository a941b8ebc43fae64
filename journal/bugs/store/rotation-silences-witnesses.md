# After a rotation, the loader ignored proof of what its store had lost

Found by an independent tester, a model: `fixes-bills`, `rotation-lets-an-old-store-revive-an-unload.py`,
`recover-after-a-rotation-ignores-the-gateway.py` and `rotation-voids-the-hosts-copies-of-keys.py`.

**How it showed.** An unloaded generation answered again, `recover` exited 0 and dropped a confirmed ring, and a resend
got a second answer and bill.

**Cause.** [A fix](ended-key-is-believed.md) let only a halted loader believe the key from before the last rotation.
A witness that joined earlier counted as one vote, and hosts' copies of keys counted for nothing.

**Fix.** That fix is undone: the loader always believes that key. Nodes still do not.

**What else was weighed.** Halting on the old key, but merging its tombstones only at `recover`, leaves unloaded
weights serving if the witness comes late, and a thief still retires everything at that `recover`. Noting in the
journal which nodes have had the new key leaves a thief one try for each node that has not.

**Tests.** `test_after_a_rotation_*` in `tests/loader/test_stolen_credentials.py`.

**Cost.** A leaked loader's key, with a current node's credential, can again halt the loader and retire loads until
the second rotation. Two tests are expected failures again.

**What remains.** A lone witness that has had no assignment during two rotations cannot be told from a forger.
