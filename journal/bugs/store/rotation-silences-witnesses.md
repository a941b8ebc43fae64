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

## After two rotations

A lone witness that has had no assignment during two rotations cannot be told from a forger, so an old store undid its `unload`.

**Fix.** Such a store is older than the witness's memory, so it has missed both rotations too. A sure loader now notes its public key in
`whereabouts`. If a new leader has dropped that key, one known node's unproven news halts it. `recover` then keeps no generation that
the node says was retired, until the operator unloads it or forgets the node.

**Rejected.** Believing the noted key: the witness may have the next one, and a thief could retire everything. Taking the store for
a copy: that waits for every node, so a dead host would [block its takeover](two-rotations-drop-marks.md) again.

**Tests.** `test_one_unproven_witness_counts_only_against_a_store_that_missed_the_rotations`, and on real processes
`test_a_witness_that_missed_two_rotations_keeps_a_snapshot_from_undoing_an_unload`. They replace an expected failure, which also wanted
running stages to stop on that word alone. Any stolen host credential could then stop them.

**Cost.** After two rotations with no loader running, one node with a current credential can halt the first leader.
A copy from before 0.10.0 has no key noted.
