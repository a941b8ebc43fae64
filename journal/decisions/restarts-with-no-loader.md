# A restart on the same boot is a pause

The problem: while no loader led, an agent that restarted served nothing, so 123 of 124 streams were lost. A gateway that restarted
refused everything. Both waited by design, since a disk may be an old copy, and a run had to be in the journal before it could be billed.

## Who may go on

| Option | Verdict |
|---|---|
| Trust the disk's signed assignment, and let the ring's lease and the tombstones stop what is stale | A signature shows that an assignment was true, not that it is the newest. A gateway confirms a retirement, the loader counts the ring as silenced, and the gateway returns on an older disk beside that cut-off ring. It then serves weights that were rolled back |
| Let a peer that has heard a loader vouch for the node | The peer may have missed the same news. With one gateway and no loader, no lease outlives the restart anyway |
| **Go on from memory that the last process wrote before each thing that it confirmed** | Chosen. The new process knows all that its name has promised, so other nodes see a pause, and no rule of the loader's changes |

The first two were only thought through. The price of the third is that a machine which reboots still waits for a loader.

An agent's memo is a file that its keeper holds, so it lives as long as the stages do. A gateway has no keeper, so its memo is in `/dev/shm`,
counts for 60 s, and is removed before a loader hears that the gateway has left. It also has the rings that the gateway had reported as drained,
which no assignment says. An agent asks for a loader for a second first, or it would adopt the orphans of a generation that was unloaded meanwhile.

A gateway at first did not ask. With the loader up, its first request for a model that had been loaded meanwhile got a 404, which no client retries.
It also said that it was leaving to a loader that hung, and so gave up its memo just when it needed it.

## A memo is a lease

> Overturned: [the gateway's lease](the-gateway-s-lease.md) replaced the memo's own.

At first a gateway that was forgotten could start again within 60 s beside a ring that was cut off too, and serve unloaded weights. We called that a limit of
trust, but the operator had told the truth: the gateway was stopped. The gateway sees the same as when all loaders are down, and the loader the same as when
the gateway is dead. So either service from a memo ends, or `forget` cannot let a load complete.

| Option | Verdict |
|---|---|
| The loader waits 60 s, and no more changes | The gateway serves on for as long as the cut lasts |
| SIGTERM leaves no memo | A crash still does |
| The operator must forget the ring's hosts too | That is a word about machines which may only be cut off |
| **A memo admits requests until 60 s after the last process that a loader knew, and a forgotten gateway counts as fenced after 66 s** | Chosen |

The price: a gateway that restarts in a longer outage of all loaders refuses new requests after that minute. A load waits the 66 s only if no host of the old ring is in contact.

## How its usage is awaited

The run before it is in the journal and is not closed, so no report is complete. The new run's first entry says that it works, and
comes before any entry that closes the old run. Whichever part of that log survives, one of the two runs is awaited. The first design
passed a chain of runs in `Join`, which would have been lost with the memory.

A gateway that gets SIGTERM closes its own run, so a disk from just then would hide its successor. Each head therefore logs such a gateway
before it has a session there. Leaving the run open at SIGTERM was simpler, but would give a gap after every planned shutdown of a whole site.

## A host, the leading loader and the store's primary

This needed no change. One run of `bench fault --fault lose-control-plane`, on 5 cores at 2,750 tokens/s, lost no stream, with a p99 gap of 35 s and
40 s of trouble. A loader led again after 25 s, of which Patroni's shortest lock is 20. 196 new requests were refused.
