# The checker missed two ways in which an operator ends a load

Fresh seeds found both. In each, the loader did what the operator asked, and the checker still expected the model to serve.

**725465701672, "generation 2 was complete, and nothing replaced it".** Generation 2 was held, promoted and completed. Every
copy of the log was then lost, and the backup was from before the promotion. `recover` offered generation 2 as held at 50%, and
the simulated operator aborts every canary that a recovery keeps. No abort enters the history. Now this one does, as an unload,
but only if it succeeded and the generation had been reported complete. The checks of an unload then apply to it.

**725465692266, "second had 1, and now has no ring".** The operator asked to unload generation 1. A loader with no log took
that, told h2, and lost power before it answered. The next leader had the tombstone from h2, so it journaled no `unload` event,
and its answer had a copy. The checker knew of an unload only from that event, or from an answer with no copy. Now it also
knows of each unload that a loader committed with no copy. That excuses no unload for being lost.

**Left as it is.** After such a recovery the model serves only the canary's share until `promote` is repeated, as `status` says.
`history` had no event for an unload that the leader first learned of from a node. [It now has one](history-lacks-a-remembered-unload.md).

**Tests.** Both seeds are in `tests/simulator/test_pinned_seeds.py`.
