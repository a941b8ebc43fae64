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
