# Journal

One entry for each design decision: the problem, every option that was tried with its numbers, and the wrong
guesses. Entries are not kept up to date, and older ones use older words: a car is a decode microbatch, a turn a
step, express and bulk the decode and prefill lanes, a lap a heartbeat, and a place a device slot. Code that lost is
in [`experiments/`](experiments). The [manual](../README.md#manual) describes today's product.

## The main job

| Entry | Since overturned |
|---|---|
| [The main job and its target](main-job.md) | The headline is now taken on [shaped hosts](shaped-hosts.md) |
| [The first working version](first-working.md) |  |
| [One planner over stages and links](planner.md) |  |
| [The schedule](schedule.md) | [planner](planner.md) replaced its design |
| [The schedule through a reload, and past the knee](schedule-reloads.md) | [planner](planner.md) and [overload](overload.md) replaced its design |
| [Running ahead of the stages](running-ahead.md) | Lent pages are gone, and the notice is 3 ms: see [links](links.md) and [planner](planner.md) |
| [Warming a new generation's cache](reload-warming.md) |  |
| [Refusing early, and sharing a ring among tenants](overload.md) | [admission](admission.md) replaced its shedding and resting |
| [One rule for admission](admission.md) |  |
| [An answer that has begun finishes, in a cache that is kept full](full-cache.md) |  |
| [Why `saturate` is not twice Ray](saturate.md) | Its figures are of loopback; [links](links.md) has shaped hosts |

## The data path

| Entry | Since overturned |
|---|---|
| [The data path](data-path.md) | [agent structure](agent-structure.md) and [links](links.md) replaced its structure and its sockets |
| [The agent as supervisors, memberships, pipelines and device slots](agent-structure.md) | Stages outlive their agent: see [keeper](keeper.md) |
| [A broken link loses only the batches in flight](rewinds.md) | [The survey](survey.md) replaced the fingerprint of the cache, and a stage keeps its cache |
| [Epochs and leases](epochs-and-leases.md) | A broken link no longer loses the cache: see [rewinds](rewinds.md) |
| [One link for each pair of hosts, with decode first](links.md) | [sick hosts](sick-hosts.md) replaced the sender's watchdog |
| [Sealed rows](sealed-rows.md) | [links](links.md) replaced its keys and framing |
| [Coming back from a cut](network-cuts.md) |  |

## Recovery

| Entry | Since overturned |
|---|---|
| [Memory that outlives a process](keeper.md) |  |
| [Asking the stages what they hold](survey.md) |  |
| [A lost host's cache: a partial mirror, or split replay](mirror.md) |  |
| [A host that is sick but not dead](sick-hosts.md) |  |

## Loads and moves

| Entry | Since overturned |
|---|---|
| [The loader: one review, one commit](loader.md) |  |
| [A load proves itself](proving-a-load.md) |  |
| [Moving stages within a generation](moves.md) | [sick hosts](sick-hosts.md) replaced when a host is given up |
| [Replacing a live host without a pause](live-moves.md) |  |
| [Swaps, drains and rollbacks](swaps-and-drains.md) |  |
| [The store: taking over from a paused leader](store.md) |  |
| [Signed news](signed-news.md) |  |
| [Rotating credentials](credentials.md) |  |
| [Running a cluster on one machine](local-cluster.md) | Stages outlive their agent: see [keeper](keeper.md) |

## The gateway

| Entry | Since overturned |
|---|---|
| [Resends, failover and routing in the gateway](gateway-requests.md) | [ids](ids-and-loads.md), [routing](routing-across-gateways.md) and [waiting](waiting-for-progress.md) replaced those parts |
| [Streaming 30,000 tokens a second from one Python gateway](gateway-speed.md) |  |
| [A completion id names its load](ids-and-loads.md) |  |
| [Idempotency keys that outlive the store](lost-keys.md) |  |
| [Finding a conversation's cache from any gateway](routing-across-gateways.md) | Turns no longer move because of `drain_s`: see [drains and failover](drains-and-failover.md) |
| [How long a request waits](waiting-for-progress.md) | [drains and failover](drains-and-failover.md) changed how long a broken ring holds its streams |
| [What a gateway does while rings drain or are broken](drains-and-failover.md) |  |
| [No event loop waits for anything outside its process](event-loops.md) |  |

## Usage and monitoring

| Entry | Since overturned |
|---|---|
| [Bills that are final](final-bills.md) |  |
| [Usage as a log on every node](usage-log.md) | [final bills](final-bills.md) replaced its completeness and who counts tokens |
| [Usage: exact counts without a log of rows](usage.md) | [the usage log](usage-log.md) replaced its gaps and its token counts |
| [Problems from what clients get](symptoms.md) |  |
| [The live page and its credential](live-page.md) |  |

## Models

| Entry | Since overturned |
|---|---|
| [A real model, bit for bit](real-model.md) |  |
| [Nothing in a folder or a request is passed over](folders-and-fields.md) |  |
| [Grammars, penalties and tool calls, bit for bit](sampling-state.md) | [schemas](schemas-as-json-means-them.md) replaced its order of keys and its retries |
| [A grammar that takes whatever JSON takes](schemas-as-json-means-them.md) |  |
| [Tool calls that are whole, and that can be sent back](calls-that-go-round.md) |  |
| [The stand-in's kernel and delay](stand-in-kernel.md) |  |

## Measuring

| Entry | Since overturned |
|---|---|
| [83 rings, with conversations reported to every gateway](83-rings-again.md) |  |
| [The peers on shaped hosts](peers-on-links.md) |  |
| [Building the benchmarks, and tuning the peers](benchmark-method.md) |  |
| [Measuring on shaped hosts](shaped-hosts.md) |  |
| [Taking the reported figures](final-figures.md) |  |
| [The figures of 0.4.0](figures-of-0.4.0.md) |  |
| [The figures of 0.5.0](figures-of-0.5.0.md) |  |
| [The figures of 0.6.0](figures-of-0.6.0.md) |  |
| [What a plan needs, and what limits it now](what-a-plan-needs.md) |  |
| [On separate machines](machines.md) |  |

## Checking

| Entry | Since overturned |
|---|---|
| [The simulator: what it found, what it missed, and what it excuses](simulator.md) |  |
| [Taking out each safeguard](safeguards.md) |  |
| [Bugs found by the fault tests and the drill](bugs-found-by-fault-tests.md) |  |
| [A review by reading](code-review.md) |  |
| [Independent checks](independent-checks.md) |  |
| [The ninth check](ninth-check.md) |  |
| [The tenth check](tenth-check.md) | [The eleventh](eleventh-check.md) has what is still open |
| [The eleventh check](eleventh-check.md) |  |
| [Why the soaks failed, and what a soak now bounds](soak-levels.md) |  |
