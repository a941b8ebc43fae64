# A leaked loader's key could retire every load after a rotation

A known limit of 0.8.0, listed by a review of the code.

**How it showed.** A node that joined with a tombstone signed by the old key retired the serving generation.

**Cause.** The key before the last rotation was believed at all times, though only a recovery needs it.

**Fix.** Once a rotation has finished, only a halted loader believes that key, and nodes are no longer given it. A
memory under that key which is ahead of the store is one vote for a halt, so an old store still shows after a rotation
that no node heard of.

**What remains.** A thief with the old key and a current node credential can mislead a recovery until the second
rotation, which the manual prescribes. After a lost store and an unheard rotation the honest nodes have nothing but that
key, and the loader has no state by which to tell.

**Tests.** `tests/loader/test_stolen_credentials.py`.

**Cost.** After an unheard rotation it takes half of the nodes, not one, to halt an old store that is not known as a
copy.

**Undone** for the loader, since it [lost confirmed changes](rotation-silences-witnesses.md). Nodes are still not given
the key.

## The second fix

A node that a sure loader has heard since the rotation has shown all the proof that it had. The store notes those nodes, and from them
only the current key counts. The note goes back with the store, so a witness of a loss is still believed. It holds a mark too, in case
the keys or the ledger go back alone.

The same rule ends **halts by forged marks**: such a node could prove a loss, so its unproven mark is no vote against the store.

**Rejected.** Ending the key for all nodes at once, which silences a late witness. Ignoring unproven marks whenever the store has the
current key: nodes that were off for two rotations may alone know that the keys' file is old.

**Tests.** In `tests/loader/test_stolen_credentials.py`, with `test_the_store_remembers_who_has_no_more_need_of_a_leaked_key` on real processes.

**Impossible** for the rest. If the store is lost, or no loader has heard the node since the rotation, a forged tombstone has the same bytes
as that of a confirmed `unload` which the store has lost. Ignoring it serves unloaded weights. Those two tests stay expected failures.
Such nodes' forged marks likewise look like those of nodes that missed two rotations. A host that falsely reports
a failed stage sends what one with a failed stage does, and could as well kill the stage.

**Cost.** One small write to the store when a node first joins after a rotation. The note holds 10,000 names.
