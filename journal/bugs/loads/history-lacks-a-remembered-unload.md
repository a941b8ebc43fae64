# `history` lacked an unload that only nodes remembered

Found by the simulator: see [the seed](checker-missed-two-unloads.md).

**How it showed.** A loader took an `unload` with no copy, told a host, and lost its disk. The model stayed unloaded, but `history` did not say why.

**Cause.** The next leader merged the host's tombstone, and wrote no event.

**Fix.** If a node's tombstone ends a load that the journal wants, the leader writes the event `retire`. It is not `unload`, since a tombstone
names neither its cause nor its author. A halted loader writes none, because its `halt` event already says that changes are missing.

**Test.** `test_unload_succeeds_with_no_copy_and_is_never_undone`.
