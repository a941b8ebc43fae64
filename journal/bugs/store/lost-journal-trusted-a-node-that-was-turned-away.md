# After a loss of the journal, a node that a live loader had turned away vouched for every run

A lead from a review of [the earlier fix](lost-journal-trusted-a-cut-off-node.md). Reading the rest of that fix gave four more ways.

**How it showed.** On real processes, a gateway ran on while others joined and served 20 answers. The loader's disk was
lost, and with only that gateway back the report was complete with none. That took any one of these:

- The loader rejected the gateway's credential.
- A second machine had taken its name. It got no assignments, but its link for usage stayed up.
- The loader had moved, and the gateway's `cluster.json` was edited only after the loss.

Two more are shown only by tests: a standby that names a leader which the node cannot reach, and a name with two
addresses, of which one refuses and the other is cut off.

**Cause.** Any word from the ledger counted as having the loader's news, and any no as proof that no loader led.

**Fix.** Only what shows it counts. The ledger says when a node has not confirmed its latest assignment. A no counts if
all of a name's addresses refuse, or if the loader says that it is starting, stopping or waiting for its store. An address
that is new to a node was unanswered since the node last heard the leader.

**Test.** `tests/usage/test_cut_off_witness.py`.

**Cost.** A journal that is recovered at another address needs one `--accept`. `Collect` has a new optional field. Speed was not measured.

**What remains, and why.** Take two histories. In one the loader dies, and its machine refuses connections. In the other
a firewall resets and refuses every old node's connections, new nodes join and serve, and then the loader dies. The old nodes get the same
packets in both, and the new loader hears only them. So whatever it reports is the same in both, and there are two ways out.

- Report a gap in both. Then every loss of the journal needs an `--accept` that nothing can inform, though an old or empty
  ledger is promised to catch up from the nodes.
- Forbid the second, by giving a new node no work until an old gateway has confirmed it. Then a cluster whose gateways
  have all died could not replace them. If `forget` lifted that, a forgotten gateway would be the same false witness.

A cut of under 6 s is like a late sign of life in the same way. Either case needs every gateway and busy host that the
witness knows to be out of touch at once, since any one that is not leaves a gap until it reports.
