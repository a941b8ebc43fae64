# A gateway read its machine's id on its event loop

The full test suite found it. It came with [the fix for clones behind one NAT](../README.md#loads-rollbacks-canaries-and-drains), and was never released.

**Invariant.** A node that serves opens no file on its event loop, since a stalled disk would stop every stream.

**Cause.** The first `Join` read `/etc/machine-id` and the network cards' addresses.

**Fix.** The gateway reads them once, before it serves.

**Test.** `test_no_loop_makes_a_call_that_could_block`, unchanged.
