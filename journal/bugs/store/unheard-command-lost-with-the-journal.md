# An `unload` or `undrain` that no node had heard was lost with the journal

A known limit, listed when the round began. **A part is still open.**

**How it showed.** After `recover`, the generation served again, or the host was drained again.

**The part that is fixed.** Only gateways and the host itself were told of an `undrain`. With those away, it was lost
though other hosts were in contact. Every agent now remembers the latest 32 drains and undrains, so each of them sends
every agent an assignment. `test_an_undrain_that_only_another_rings_host_had_heard_outlives_the_journal` shows it.

**Why the rest cannot be.** Take two histories. In one the loader's machine is destroyed at noon. In the other it is
cut off from every node at noon, takes an `unload`, and is destroyed then. Every disk and process that is left is the same in
both. In the first, `recover` must leave the running stages serving. So the second serves too, unless `unload` had
refused or waited for a node, and it must succeed with any hosts down. It does name every host as unconfirmed.

Holding a recovered cluster back only if every node has restarted would narrow it. That was not built: it leaves the
case above, and keeps a cluster down after each power cut that takes the loader's disk.

**Tests.** The two `test_an_un*_that_no_node_had_heard_outlives_the_journal`, expected to fail.

**Cost.** Not measured.
