# What a stolen credential can still do

A known limit of 0.8.0, listed by a review of the code. These were weighed again, and nothing was built.

**Fail a load.** The loader reads a stage's state only from the host that the plan names, so only a load's own hosts and
standbys, and the gateways, can fail it. A false report of bad weights or a failed trial is the same message as a true
one, and ignoring true ones would serve wrong answers.

**Make numbers jump.** No node can state a number. Numbers jump in a recovery, and half of the nodes, or one on a copied
store, can force that with marks that cannot be verified. Those votes are what shows an old store after two rotations.

**Ask as any tenant, and plant keys.** A gateway's machine has every tenant's API key, and binding any idempotency key
is its job. Signed log entries would not stop planting, since a `Bind` gets any free key bound and signed. They would
stop a log from displacing a key that the store still has. Refusing such entries outright was weighed: a key dated by a
fast clock would then beat its true, later binding.

**Falsify another ring's usage.** See [the attempt that failed](../usage/usage-limits-that-remain.md). It was not tried
again.
