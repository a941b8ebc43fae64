# Journal

The journal says why ringserve is built as it is. The [manual](../docs/README.md) describes today's product.

| Folder | Holds |
|---|---|
| [`decisions/`](#decisions) | One entry for each design decision: the problem, every option that was tried with its numbers, and the wrong guesses |
| [`measurements/`](#measurements) | Each release's runs, the worse ones too, and how they were taken |
| [`reviews/`](#reviews) | Checks by models that had not written the code |
| [`bugs/`](bugs/README.md) | One entry for each bug that was worked on up to 0.7.0, and for 0.9.0 and 0.15.0, by area |
| [`experiments/`](experiments) | The code of the options that lost, and of one-off studies |

Entries are not kept up to date, and older ones use older words: a car is a decode microbatch, a turn a step, express
and bulk the decode and prefill lanes, a lap a heartbeat, and a place a device slot.

## Decisions

A decision that stands in part has a note that says what replaced the rest. The package is where its code is today.

### The main job

| Entry | Date | Package | Status |
|---|---|---|---|
| [The main job and its target](decisions/main-job.md) | 2027-01-05 | `proof` | In part: The headline is now taken on [shaped hosts](measurements/shaped-hosts.md) |
| [The first working version](decisions/first-working.md) | 2027-01-05 | all | Stands |
| [One planner over stages and links](decisions/planner.md) | 2027-01-06 | `head` | Replaced by the [self-clocked head](decisions/self-clocked-head.md) |
| [The schedule](decisions/schedule.md) | 2027-01-05 | `head` | Replaced by [planner](decisions/planner.md) |
| [The schedule through a reload, and past the knee](decisions/schedule-reloads.md) | 2027-01-05 | `head` | Replaced by [planner](decisions/planner.md) and [overload](decisions/overload.md) |
| [A self-clocked head, and one queue](decisions/self-clocked-head.md) | 2027-01-10 | `head` | Stands |
| [Prefill pauses between layers](decisions/pauses.md) | 2027-01-10 | `host` | Stands |
| [Running ahead of the stages](decisions/running-ahead.md) | 2027-01-05 | `head` | In part: Lent pages are gone, and the notice is 3 ms: see [links](decisions/links.md) and [planner](decisions/planner.md) |
| [Warming a new generation's cache](decisions/reload-warming.md) | 2027-01-06 | `gateway` | [Removed](decisions/smaller-serving-path.md) |
| [One owner for device memory, and reloads that borrow](decisions/device-memory.md) | 2027-01-08 | `host` | Stands |
| [Moving conversations when there is room](decisions/moving-conversations.md) | 2027-01-08 | `gateway` | Stands |
| [Weights travel by digest](decisions/weights-by-digest.md) | 2027-01-08 | `weights` | In part: [The next entry](decisions/the-manifest-is-the-release.md) replaced how a source is pinned, and reading a folder in place |
| [The manifest is the release, and nodes keep their own copies](decisions/the-manifest-is-the-release.md) | 2027-01-10 | `weights` | Stands |
| [Staging before a reload](decisions/staging-before-a-reload.md) | 2027-01-08 | `host` | Stands |
| [Refusing early, and sharing a ring among tenants](decisions/overload.md) | 2027-01-06 | `head` | In part: [admission](decisions/admission.md) replaced its shedding and resting |
| [One rule for admission](decisions/admission.md) | 2027-01-07 | `head` | In part: [The next entry](decisions/one-admission-rule.md) replaced its order and its preemption |
| [Stalls and learnt costs](decisions/stalls-and-learnt-costs.md) | 2027-01-10 | `head` | Stands |
| [Late prompts behind a shut door](decisions/late-prompts-behind-a-shut-door.md) | 2027-01-10 | `head` | Stands |
| [One door and one line for all tenants](decisions/one-door-for-all-tenants.md) | 2027-01-10 | `head` | Stands |
| [Leads, and how many microbatches a stalled ring can use](decisions/leads-and-stalls.md) | 2027-01-10 | `head` | Stands |
| [The head's turn-round, and prefill that runs ahead](decisions/turn-round.md) | 2027-01-10 | `host` | Stands |
| [The reload's tail](decisions/the-reload-s-tail.md) | 2027-01-10 | `gateway` | Stands |
| [How long streams pause when a cell loses machines](decisions/pauses-in-a-cell.md) | 2027-01-10 | `gateway` | Stands |
| [Flex work rides in the prefill lane](decisions/flex.md) | 2027-01-10 | `head` | Stands |
| [Late prompts get what the others leave](decisions/one-admission-rule.md) | 2027-01-08 | `head` | In part: The [self-clocked head](decisions/self-clocked-head.md) replaced its limits |
| [An answer that has begun finishes, in a cache that is kept full](decisions/full-cache.md) | 2027-01-06 | `head` | Stands |
| [Learning a cost with a knee and a term for context](decisions/cost-of-attention.md) | 2027-01-08 | `head` | Stands |
| [A tier of the cache in host memory](decisions/host-tier.md) | 2027-01-08 | `head` | Stands |
| [Evicting by what will be used](decisions/eviction.md) | 2027-01-08 | `head` | [Removed](decisions/smaller-serving-path.md) |
| [Reloading under agents on a full device](decisions/reloading-agents.md) | 2027-01-08 | `gateway` | In part: [Nothing is read ahead](decisions/smaller-serving-path.md) |
| [An overload is lifted now and then](decisions/overloads-end.md) | 2027-01-08 | `head` | In part: The [self-clocked head](decisions/self-clocked-head.md) has a simpler door |
| [Two generations in one round, and the speed targets that are still missed](decisions/two-generations-in-a-round.md) | 2027-01-08 | `head` | Replaced by the [self-clocked head](decisions/self-clocked-head.md) |
| [A light tenant has its share of each microbatch](decisions/shares-of-a-microbatch.md) | 2027-01-08 | `head` | Replaced by the [self-clocked head](decisions/self-clocked-head.md) |

### The data path

| Entry | Date | Package | Status |
|---|---|---|---|
| [The data path](decisions/data-path.md) | 2027-01-05 | `host` | In part: [agent structure](decisions/agent-structure.md) and [links](decisions/links.md) replaced its structure and its sockets |
| [The agent as supervisors, memberships, pipelines and device slots](decisions/agent-structure.md) | 2027-01-06 | `host` | In part: Stages outlive their agent: see [keeper](decisions/keeper.md) |
| [A broken link loses only the batches in flight](decisions/rewinds.md) | 2027-01-06 | `head` | In part: [The survey](decisions/survey.md) replaced the fingerprint of the cache, and a stage keeps its cache |
| [Epochs and leases](decisions/epochs-and-leases.md) | 2027-01-05 | `host` | In part: A broken link no longer loses the cache: see [rewinds](decisions/rewinds.md) |
| [One link for each pair of hosts, with decode first](decisions/links.md) | 2027-01-06 | `host` | In part: [sick hosts](decisions/sick-hosts.md) replaced the sender's watchdog, and [native links](decisions/native-links.md) its process and cipher |
| [Quick hops](decisions/quick-hops.md) | 2027-01-08 | `host` | Stands |
| [A native step](decisions/native-step.md) | 2027-01-08 | `host` | Stands |
| [The control API](decisions/control-api.md) | 2027-01-10 | `client` | Stands |
| [Deltas between checkpoints](decisions/deltas.md) | 2027-01-10 | `weights` | Stands |
| [Quick reloads of a real model](decisions/quick-reloads.md) | 2027-01-10 | `weights` | Stands, with its target missed |
| [`ringserve batch`, and what a key allows](decisions/batch-and-keys.md) | 2027-01-10 | `cli` | Stands |
| [A cheaper hop, and why it is not native](decisions/native-hop.md) | 2027-01-10 | `host` | In part: [native links](decisions/native-links.md) dropped its lending |
| [Links with no interpreter](decisions/native-links.md) | 2027-01-10 | `host` | Stands |
| [Checking memory in the pass that reads it](decisions/checks-in-the-pass.md) | 2027-01-08 | `host` | Stands |
| [Sealed rows](decisions/sealed-rows.md) | 2027-01-05 | `host` | In part: [links](decisions/links.md) replaced its keys and framing |
| [Coming back from a cut](decisions/network-cuts.md) | 2027-01-06 | `host` | Stands |

### Recovery

| Entry | Date | Package | Status |
|---|---|---|---|
| [Memory that outlives a process](decisions/keeper.md) | 2027-01-07 | `host` | Stands |
| [Asking the stages what they hold](decisions/survey.md) | 2027-01-07 | `head` | Stands |
| [A lost host's cache: a partial mirror, or split replay](decisions/mirror.md) | 2027-01-07 | `host` | Stands |
| [A host that is sick but not dead](decisions/sick-hosts.md) | 2027-01-07 | `host` | Stands |
| [Several hosts at once](decisions/several-hosts.md) | 2027-01-08 | `loader` | Stands |
| [A restart on the same boot is a pause](decisions/restarts-with-no-loader.md) | 2027-01-08 | `host` | In part: [The lease](decisions/the-gateway-s-lease.md) replaced a gateway's 60 s |
| [One lease for a gateway](decisions/the-gateway-s-lease.md) | 2027-01-10 | `gateway` | Stands |
| [Two recoveries that miss their aims](decisions/slow-recoveries.md) | 2027-01-08 | `head` | Stands |
| [A loader keeps its turn only while it can do the work](decisions/giving-way.md) | 2027-01-10 | `loader` | Stands |
| [A read gives verified data or one error](decisions/verified-reads.md) | 2027-01-10 | `log` | Stands |

### Loads and moves

| Entry | Date | Package | Status |
|---|---|---|---|
| [The loader: one review, one commit](decisions/loader.md) | 2027-01-05 | `loader` | In part: [The intent](decisions/intent.md) replaced its rollouts, and [marks](decisions/marks.md) its merging |
| [One intent and one reconciler](decisions/intent.md) | 2027-01-08 | `loader` | Stands |
| [Marks: how the loader learns that its store has lost commits](decisions/marks.md) | 2027-01-08 | `loader` | Replaced by [one log](decisions/one-log.md) and [the loader on the log](decisions/the-loader-on-the-log.md) |
| [The replicated store: commands within 30 s of any one fault](decisions/replicated-store.md) | 2027-01-08 | `loader` | Replaced by [etcd](decisions/etcd.md) |
| [One log, confirmed by three copy holders](decisions/one-log.md) | 2027-01-10 | `log` | Stands |
| [The loader on the log](decisions/the-loader-on-the-log.md) | 2027-01-10 | `loader` | Stands |
| [Generation numbers after every copy goes back](decisions/numbers-after-a-restore.md) | 2027-01-10 | `log` | Stands |
| [The replicated store on etcd](decisions/etcd.md) | 2027-01-10 | `log` | Stands |
| [Importing an old journal](decisions/importing-old-journals.md) | 2027-01-08 | `migrate` | In part: It now runs once, in [the conversion](decisions/converting-to-the-log.md) |
| [A load proves itself](decisions/proving-a-load.md) | 2027-01-06 | `loader` | Stands |
| [Moving stages within a generation](decisions/moves.md) | 2027-01-06 | `loader` | In part: [sick hosts](decisions/sick-hosts.md) replaced when a host is given up |
| [Replacing a live host without a pause](decisions/live-moves.md) | 2027-01-06 | `loader` | Stands |
| [Swaps, drains and rollbacks](decisions/swaps-and-drains.md) | 2027-01-07 | `loader` | In part: [The intent](decisions/intent.md) replaced its rollbacks and restorations |
| [One owner of a drain](decisions/one-owner-of-a-drain.md) | 2027-01-10 | `loader` | Stands |
| [The store: taking over from a paused leader](decisions/store.md) | 2027-01-05 | `log` | In part: [One log](decisions/one-log.md) replaced its tables, and how a restore is noticed |
| [Signed news](decisions/signed-news.md) | 2027-01-05 | `protocol` | In part: Only tombstones are merged: see [marks](decisions/marks.md) |
| [What a loader's earlier keys may say](decisions/earlier-keys.md) | 2027-01-10 | `loader` | Stands |
| [Rotating credentials](decisions/credentials.md) | 2027-01-05 | `protocol` | Stands |
| [Running a cluster on one machine](decisions/local-cluster.md) | 2027-01-05 | `cli` | In part: Stages outlive their agent: see [keeper](decisions/keeper.md) |
| [Converting an old store to the log](decisions/converting-to-the-log.md) | 2027-01-10 | `migrate` | Stands |
| [A loader for thousands of nodes](decisions/a-loader-for-thousands.md) | 2027-01-08 | `loader` | Stands |
| [One command for each machine](decisions/one-command-a-machine.md) | 2027-01-08 | `deploy` | Stands |
| [Upgrades with no outage](decisions/rolling-upgrades.md) | 2027-01-10 | `deploy` | Stands |
| [A load of weights alone follows the wanted plan](decisions/loads-follow-the-wanted-plan.md) | 2027-01-10 | `loader` | Stands |
| [Waits and guesses in loads that stay](decisions/waits-and-guesses-that-stay.md) | 2027-01-10 | `loader` | Stands |

### The gateway

| Entry | Date | Package | Status |
|---|---|---|---|
| [Resends, failover and routing in the gateway](decisions/gateway-requests.md) | 2027-01-05 | `gateway` | In part: [ids](decisions/ids-and-loads.md), [routing](decisions/routing-across-gateways.md) and [waiting](decisions/waiting-for-progress.md) replaced those parts |
| [Streaming 30,000 tokens a second from one Python gateway](decisions/gateway-speed.md) | 2027-01-05 | `gateway` | Stands |
| [A completion id names its load](decisions/ids-and-loads.md) | 2027-01-06 | `gateway` | Stands |
| [Idempotency keys that outlive the store](decisions/lost-keys.md) | 2027-01-05 | `gateway` | Replaced by [keys in the log](decisions/keys-in-the-log.md) |
| [Births, and keys after a lost store](decisions/births-and-lost-keys.md) | 2027-01-08 | `gateway` | In part: [the log](decisions/keys-in-the-log.md) replaced the gateways' logs |
| [Idempotency keys live only in the log](decisions/keys-in-the-log.md) | 2027-01-10 | `idempotency` | Stands |
| [Answers as events, and thinking by position](decisions/answer-events.md) | 2027-01-08 | `gateway` | In part: [The next entry](decisions/thinking-by-position.md) has today's rule for thinking |
| [Thinking is decided by position, again](decisions/thinking-by-position.md) | 2027-01-10 | `gateway` | Stands |
| [Unknown keys are refused at every depth](decisions/unknown-keys.md) | 2027-01-10 | `gateway` | Stands |
| [Which side of a canary a request takes](decisions/canary-sides.md) | 2027-01-08 | `gateway` | Stands |
| [The keys file is judged by its content](decisions/keys-file.md) | 2027-01-08 | `gateway` | Stands |
| [Finding a conversation's cache from any gateway](decisions/routing-across-gateways.md) | 2027-01-06 | `gateway` | In part: Turns no longer move because of `drain_s`: see [drains and failover](decisions/drains-and-failover.md) |
| [How long a request waits](decisions/waiting-for-progress.md) | 2027-01-06 | `gateway` | In part: [drains and failover](decisions/drains-and-failover.md) changed how long a broken ring holds its streams |
| [What a gateway does while rings drain or are broken](decisions/drains-and-failover.md) | 2027-01-07 | `gateway` | In part: [the head](decisions/one-owner-of-a-drain.md) now ends a drain |
| [No event loop waits for anything outside its process](decisions/event-loops.md) | 2027-01-07 | all | Stands |
| [Streams that outlive their gateway](decisions/resumed-streams.md) | 2027-01-08 | `gateway` | Stands |
| [The third copy of a stream's tokens is at its client](decisions/a-copy-at-the-client.md) | 2027-01-10 | `gateway` | Stands |
| [A silent ring's streams are replayed before its lease ends](decisions/early-replay.md) | 2027-01-10 | `gateway` | Stands |
| [Routing by strain](decisions/routing-by-strain.md) | 2027-01-10 | `gateway` | Stands |
| [A full gateway refuses at once](decisions/full-gateway.md) | 2027-01-08 | `gateway` | Stands |
| [The Responses and Messages APIs](decisions/apis-of-agents.md) | 2027-01-08 | `gateway` | Stands |
| [Several choices are one sequence, merged at the head](decisions/several-choices.md) | 2027-01-08 | `head` | Stands |
| [A turn tokenizes only what it adds](decisions/long-prompts-at-the-gateway.md) | 2027-01-08 | `gateway` | Stands |
| [Later turns and slow rings](decisions/later-turns-and-slow-rings.md) | 2027-01-08 | `gateway` | Replaced by [routing by strain](decisions/routing-by-strain.md) |
| [The gateway keeps its own HTTP server](decisions/our-http-server-against-uvicorn.md) | 2027-01-08 | `gateway` | Stands |
| [Routing among rings that differ](decisions/routing-in-a-real-fleet.md) | 2027-01-08 | `gateway` | Replaced by [routing by strain](decisions/routing-by-strain.md) |
| [How long a cut stream keeps its place](decisions/a-cut-stream-keeps-its-place.md) | 2027-01-10 | `head` | Stands |
| [When `batch` may blame a line](decisions/batch-blames-a-line.md) | 2027-01-10 | `cli` | Stands |
| [What many of a thing cost an event loop](decisions/sizes.md) | 2027-01-10 | `gateway` | Stands |

### Usage and monitoring

| Entry | Date | Package | Status |
|---|---|---|---|
| [The ledger in the log](decisions/ledger-in-the-log.md) | 2027-01-10 | `usage` | Stands |
| [A stage's usage record is shared memory](decisions/records-in-memory.md) | 2027-01-10 | `usage` | Stands |
| [Bills that are final](decisions/final-bills.md) | 2027-01-07 | `usage` | In part: [One gap](decisions/usage-horizon-and-one-gap.md) replaced what follows a lost store, and [the log](decisions/ledger-in-the-log.md) how a period becomes final |
| [A horizon for resends, and one gap for a lost store](decisions/usage-horizon-and-one-gap.md) | 2027-01-08 | `usage` | In part: [the ledger in the log](decisions/ledger-in-the-log.md) replaced witnesses and late logs' dates |
| [Usage as a log on every node](decisions/usage-log.md) | 2027-01-06 | `usage` | In part: [final bills](decisions/final-bills.md) replaced its completeness and who counts tokens |
| [Usage: exact counts without a log of rows](decisions/usage.md) | 2027-01-05 | `usage` | In part: [the usage log](decisions/usage-log.md) replaced its gaps and its token counts |
| [Problems from what clients get](decisions/symptoms.md) | 2027-01-06 | `loader` | Stands |
| [The live page and its credential](decisions/live-page.md) | 2027-01-05 | `gateway` | Stands |
| [One account explains a request, in the log and in spans](decisions/explaining-a-request.md) | 2027-01-08 | `gateway` | Stands |
| [What a plan needs, and what limits it now](decisions/what-a-plan-needs.md) | 2027-01-07 | `cli` | Stands |
| [Periods close in order](decisions/periods-close-in-order.md) | 2027-01-10 | `usage` | Stands |

### Models

| Entry | Date | Package | Status |
|---|---|---|---|
| [A real model, bit for bit](decisions/real-model.md) | 2027-01-05 | `backends` | Stands |
| [Nothing in a folder or a request is passed over](decisions/folders-and-fields.md) | 2027-01-06 | `backends` | In part: [unknown keys](decisions/unknown-keys.md) replaced the rule for requests |
| [Grammars, penalties and tool calls, bit for bit](decisions/sampling-state.md) | 2027-01-06 | `backends` | In part: [schemas](decisions/schemas-as-json-means-them.md) replaced its order of keys and its retries |
| [A grammar that takes whatever JSON takes](decisions/schemas-as-json-means-them.md) | 2027-01-07 | `backends` | Stands |
| [Tool calls that are whole, and that can be sent back](decisions/calls-that-go-round.md) | 2027-01-07 | `backends` | Stands |
| [One version of the rules](decisions/one-version-of-the-rules.md) | 2027-01-08 | `backends` | Stands |
| [What schema libraries write](decisions/what-schema-libraries-write.md) | 2027-01-08 | `backends` | Stands |
| [All of a chat's text reaches the prompt](decisions/all-of-a-chat-s-text.md) | 2027-01-08 | `backends` | Stands |
| [One commit for a name, and true causes for files](decisions/one-commit-for-a-name.md) | 2027-01-08 | `backends` | Stands |
| [The stand-in's kernel and delay](decisions/stand-in-kernel.md) | 2027-01-05 | `backends` | Stands |
| [Mixtures of experts](decisions/experts.md) | 2027-01-08 | `backends` | Stands |
| [Checkpoints in FP8](decisions/fp8.md) | 2027-01-08 | `backends` | Stands |
| [BF16 arithmetic](decisions/bf16.md) | 2027-01-10 | `backends` | Stands |
| [Why there is no back end for GPUs](decisions/no-gpu-yet.md) | 2027-01-08 | `backends` | Stands |
| [Later thinking, rare spellings, and intricate schemas](decisions/what-a-text-cannot-show.md) | 2027-01-10 | `gateway` | Stands |

### Testing

| Entry | Date | Package | Status |
|---|---|---|---|
| [The simulator: what it found, what it missed, and what it excuses](decisions/simulator.md) | 2027-01-05 | `proof` | In part: [The next entry](decisions/the-log-in-the-simulator.md) replaced its store and the excuses for it |
| [A cell on one machine](decisions/a-cell-on-one-machine.md) | 2027-01-10 | `proof` | Stands |
| [The log in the simulator](decisions/the-log-in-the-simulator.md) | 2027-01-10 | `proof` | Stands |
| [Taking out each safeguard](decisions/safeguards.md) | 2027-01-05 | all | In part: Only those of the fence, the lease, the log and usage are kept |
| [Which known issues are limits](decisions/true-limits.md) | 2027-01-08 | all | Stands |
| [A smaller control plane](decisions/smaller-control-plane.md) | 2027-01-10 | `migrate`, `loader` | Stands |
| [A smaller serving path](decisions/smaller-serving-path.md) | 2027-01-10 | `gateway`, `head` | Stands |
| [Making proof and the commands smaller](decisions/smaller-proof.md) | 2027-01-10 | `proof`, `cli` | Stands |

## Measurements

| Entry | Date | Note |
|---|---|---|
| [Why `saturate` is not twice Ray](measurements/saturate.md) | 2027-01-05 | Its figures are of loopback; [links](decisions/links.md) has shaped hosts |
| [Building the benchmarks, and tuning the peers](measurements/benchmark-method.md) | 2027-01-05 |  |
| [Taking the reported figures](measurements/final-figures.md) | 2027-01-05 |  |
| [On separate machines](measurements/machines.md) | 2027-01-05 |  |
| [83 rings, with conversations reported to every gateway](measurements/83-rings-again.md) | 2027-01-06 |  |
| [The peers on shaped hosts](measurements/peers-on-links.md) | 2027-01-06 |  |
| [Measuring on shaped hosts](measurements/shaped-hosts.md) | 2027-01-06 |  |
| [The figures of 0.4.0](measurements/figures-of-0.4.0.md) | 2027-01-06 |  |
| [The figures of 0.5.0](measurements/figures-of-0.5.0.md) | 2027-01-06 |  |
| [The figures of 0.6.0](measurements/figures-of-0.6.0.md) | 2027-01-07 |  |
| [Why the soaks failed, and what a soak now bounds](measurements/soak-levels.md) | 2027-01-07 |  |
| [The cost of the fixes](measurements/cost-of-the-fixes.md) | 2027-01-07 |  |
| [The figures of 0.8.0](measurements/figures-of-0.8.0.md) | 2027-01-08 |  |
| [What the control plane costs](measurements/cost-of-the-control-plane.md) | 2027-01-08 |  |
| [How long the tests take](measurements/test-times.md) | 2027-01-08 |  |
| [Hosts lost in a slow reload, and other losses again](measurements/lost-hosts.md) | 2027-01-08 |  |
| [The fleet on many machines](measurements/the-fleet-on-many-machines.md) | 2027-01-08 |  |
| [The loader under a fleet's standbys, keys and losses](measurements/the-loader-under-a-fleet.md) | 2027-01-08 |  |
| [The cost of the bug fixes since 0.8.0](measurements/cost-of-the-bug-fixes.md) | 2027-01-09 |  |
| [What the log and the records in memory cost](measurements/cost-of-the-one-log.md) | 2027-01-10 |  |
| [One ring under the self-clocked head](measurements/ring-0.12.0.md) | 2027-01-10 |  |
| [Where the time goes in one ring](measurements/where-the-time-goes-ring.md) | 2027-01-10 |  |
| [Where the time goes in a cell](measurements/where-the-time-goes-cell.md) | 2027-01-10 |  |
| [Figures that were not timed again](measurements/figures-not-timed-again.md) | 2027-01-10 | The manual's older figures |
| [One ring at 0.14.0: a reload, overload, a lost host and flex work](measurements/ring-0.14.0.md) | 2027-01-10 |  |
| [The last release, beside 0.10.0](measurements/final-release.md) | 2027-01-10 |  |
| [What the first fixes of 0.15.0 cost](measurements/cost-of-the-first-fixes.md) | 2027-01-10 |  |
| [One ring at 0.15.0, beside 0.14.0](measurements/ring-0.15.0.md) | 2027-01-10 |  |
| [The cell at its limits](measurements/the-cell-at-its-limits.md) | 2027-01-10 | 84 rings, before and after the speed work of 0.15.0 |
| [What the later fixes of 0.15.0 cost](measurements/cost-of-the-later-fixes.md) | 2027-01-11 | Two reloads, an overload, `streams` and `saturate` |

## Reviews

| Entry | Date | Note |
|---|---|---|
| [Bugs found by the fault tests and the drill](reviews/bugs-found-by-fault-tests.md) | 2027-01-05 |  |
| [A review by reading](reviews/code-review.md) | 2027-01-05 |  |
| [Independent checks](reviews/independent-checks.md) | 2027-01-05 |  |
| [The ninth check](reviews/ninth-check.md) | 2027-01-06 |  |
| [The tenth check](reviews/tenth-check.md) | 2027-01-07 | [The eleventh](reviews/eleventh-check.md) has what is still open |
| [The eleventh check](reviews/eleventh-check.md) | 2027-01-07 |  |
| [A review of tests that were made less strict](reviews/review-of-tests.md) | 2027-01-07 |  |
| [The record of clients' requests, after the fixes](reviews/record-after-the-fixes.md) | 2027-01-08 |  |
| [A record of the control plane under faults](reviews/record-of-the-control-plane.md) | 2027-01-08 |  |
| [An operator's week](reviews/an-operators-week.md) | 2027-01-08 |  |
| [The independent check of 0.8.0](reviews/check-of-0.8.0.md) | 2027-01-08 |  |
| [The tests that were changed for 0.9.0](reviews/tests-changed-for-0.9.0.md) | 2027-01-09 |  |
| [Loosened and flaky tests](reviews/loosened-and-flaky-tests.md) | 2027-01-09 |  |
| [The testers' finds for 0.9.0](reviews/finds-of-0.9.0/README.md) | 2027-01-09 | With their scripts |
| [The testers' finds for 0.10.0](reviews/finds-of-0.10.0/README.md) | 2027-01-09 | With their scripts |
| [The tests that were changed for 0.10.0](reviews/tests-changed-for-0.10.0.md) | 2027-01-09 |  |
| [The tests that were changed for 0.11.0](reviews/tests-changed-for-0.11.0.md) | 2027-01-10 |  |
| [The limits, reviewed](reviews/limits-reviewed.md) | 2027-01-09 |  |
| [What became of each bug](reviews/what-became-of-each-bug.md) | 2027-01-09 |  |
| [What became of the known bugs of 0.14.0](reviews/the-known-bugs-of-0.14.0.md) | 2027-01-10 |  |
| [A record of the one log under faults](reviews/record-of-the-one-log.md) | 2027-01-10 |  |
| [Weights and requests of 0.11.0, in use](reviews/weights-and-requests-in-use.md) | 2027-01-10 |  |
| [The independent check of 0.14.0](reviews/check-of-0.14.0/README.md) | 2027-01-10 | Flex work, native links, upgrades and `batch` |
| [The final record](reviews/final-record.md) | 2027-01-10 | The five promises, at 800 sessions and on each store |
| [A last reading of 0.14.0](reviews/second-reading-of-0.14.0.md) | 2027-01-10 | The changed checks, and tests that fail by chance |
| [The independent check of 0.12.0](reviews/check-of-0.12.0/README.md) | 2027-01-10 | With its scripts, and the changed fault tests |
| [Tests that failed now and then, in 0.15.0](reviews/flaky-tests-of-0.15.0.md) | 2027-01-10 |  |
| [The unsteady tests that changed for 0.15.0](reviews/unsteady-tests-changed-for-0.15.0.md) | 2027-01-10 |  |
| [The finds of 0.8.0 and 0.10.0, run again](reviews/earlier-finds-again.md) | 2027-01-10 | No script shows its bug on 0.14.0 |
| [The final record of the new features](reviews/final-record-of-features.md) | 2027-01-10 | Early replays, flex work, upgrades, a real model and installs, with its scripts |
| [The testers' finds for 0.15.0](reviews/finds-of-0.15.0/README.md) | 2027-01-10 |  |
| [The tests and limits that changed for 0.15.0](reviews/tests-and-limits-changed-for-0.15.0.md) | 2027-01-10 |  |
