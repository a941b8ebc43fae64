# Faults of hosts that stay open, and why

All were known from the manual's limits or from earlier checks. Each has
a test in `tests/health/` that is expected to fail. These are arguments: no fix was built.

| Fault | Why it stays |
|---|---|
| With no loader, a restarted node serves nothing | This is a promise, and no fault: "a restarted agent or gateway serves nothing until a loader has answered it". Serving goes on with no loader only for nodes that keep running. A node cannot tell its disk from an old copy. Say that a load completed on one agent's word that the old ring was fenced, while that ring's other hosts and a gateway were cut off. If the agent restarts on an old disk and runs on its word, the old generation answers again, and all its peers agree. Only the loader knows better, and a refusal beats a stale answer. |
| A starved head is moved when all hosts are short of CPU | While it gets no time it says nothing, like a host that has died, and that must be replaced in under 2 s. Until it speaks again, a strained ring whose head starves and one whose head has died have sent the loader the same messages. So patience for the first breaks the promise for the second. The move costs no stream. |
| Two hosts that are slow or hung at once stay | The evidence is that of a fault which hosts share, and the manual promises that this moves nothing. Two failing devices and two hosts that share a busy neighbour report the same costs. The promise of a move is for one fault of one host. |
| A standby whose link was always slow stays | The evidence is that of a network of mixed speeds. Moving for it [caused six needless moves](../../reviews/tenth-check.md#open) in 3.5 minutes. |
| A host that slowed before a reload stays, if the loader and all the other hosts have restarted since | Nobody else remembers the time before. A slowness that all hosts share, such as longer contexts, gives the same reports: the old host is slower than its past, and the others are as slow as they have ever been. It takes a host that was not moved when it slowed. |
