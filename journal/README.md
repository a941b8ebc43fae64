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
| [One owner for device memory, and reloads that borrow](device-memory.md) |  |
| [Moving conversations when there is room](moving-conversations.md) |  |
| [Weights travel by digest](weights-by-digest.md) |  |
| [Staging before a reload](staging-before-a-reload.md) |  |
| [Refusing early, and sharing a ring among tenants](overload.md) | [admission](admission.md) replaced its shedding and resting |
| [One rule for admission](admission.md) | [The next entry](one-admission-rule.md) replaced its order and its preemption |
| [Late prompts get what the others leave](one-admission-rule.md) |  |
| [An answer that has begun finishes, in a cache that is kept full](full-cache.md) |  |
| [Why `saturate` is not twice Ray](saturate.md) | Its figures are of loopback; [links](links.md) has shaped hosts |
| [Learning a cost with a knee and a term for context](cost-of-attention.md) |  |
| [A tier of the cache in host memory](host-tier.md) |  |
| [Evicting by what will be used](eviction.md) |  |
| [Reloading under agents on a full device](reloading-agents.md) |  |
| [An overload is lifted now and then](overloads-end.md) |  |

## The data path

| Entry | Since overturned |
|---|---|
| [The data path](data-path.md) | [agent structure](agent-structure.md) and [links](links.md) replaced its structure and its sockets |
| [The agent as supervisors, memberships, pipelines and device slots](agent-structure.md) | Stages outlive their agent: see [keeper](keeper.md) |
| [A broken link loses only the batches in flight](rewinds.md) | [The survey](survey.md) replaced the fingerprint of the cache, and a stage keeps its cache |
| [Epochs and leases](epochs-and-leases.md) | A broken link no longer loses the cache: see [rewinds](rewinds.md) |
| [One link for each pair of hosts, with decode first](links.md) | [sick hosts](sick-hosts.md) replaced the sender's watchdog |
| [Quick hops](quick-hops.md) |  |
| [A native step](native-step.md) |  |
| [Checking memory in the pass that reads it](checks-in-the-pass.md) |  |
| [Sealed rows](sealed-rows.md) | [links](links.md) replaced its keys and framing |
| [Coming back from a cut](network-cuts.md) |  |

## Recovery

| Entry | Since overturned |
|---|---|
| [Memory that outlives a process](keeper.md) |  |
| [Asking the stages what they hold](survey.md) |  |
| [A lost host's cache: a partial mirror, or split replay](mirror.md) |  |
| [A host that is sick but not dead](sick-hosts.md) |  |
| [Several hosts at once](several-hosts.md) |  |
| [A restart on the same boot is a pause](restarts-with-no-loader.md) |  |

## Loads and moves

| Entry | Since overturned |
|---|---|
| [The loader: one review, one commit](loader.md) | [The intent](intent.md) replaced its rollouts, and [marks](marks.md) its merging |
| [One intent and one reconciler](intent.md) |  |
| [Marks: how the loader learns that its store has lost commits](marks.md) |  |
| [The replicated store: commands within 30 s of any one fault](replicated-store.md) |  |
| [Importing an old journal](importing-old-journals.md) |  |
| [A load proves itself](proving-a-load.md) |  |
| [Moving stages within a generation](moves.md) | [sick hosts](sick-hosts.md) replaced when a host is given up |
| [Replacing a live host without a pause](live-moves.md) |  |
| [Swaps, drains and rollbacks](swaps-and-drains.md) | [The intent](intent.md) replaced its rollbacks and restorations |
| [The store: taking over from a paused leader](store.md) | [Marks](marks.md) replaced how a restore is noticed |
| [Signed news](signed-news.md) | Only tombstones are merged: see [marks](marks.md) |
| [Rotating credentials](credentials.md) |  |
| [Running a cluster on one machine](local-cluster.md) | Stages outlive their agent: see [keeper](keeper.md) |
| [A loader for thousands of nodes](a-loader-for-thousands.md) |  |

## The gateway

| Entry | Since overturned |
|---|---|
| [Resends, failover and routing in the gateway](gateway-requests.md) | [ids](ids-and-loads.md), [routing](routing-across-gateways.md) and [waiting](waiting-for-progress.md) replaced those parts |
| [Streaming 30,000 tokens a second from one Python gateway](gateway-speed.md) |  |
| [A completion id names its load](ids-and-loads.md) |  |
| [Idempotency keys that outlive the store](lost-keys.md) | [Births](births-and-lost-keys.md) replaced the copies |
| [Births, and keys after a lost store](births-and-lost-keys.md) |  |
| [Answers as events, and thinking by position](answer-events.md) |  |
| [Which side of a canary a request takes](canary-sides.md) |  |
| [The keys file is judged by its content](keys-file.md) |  |
| [Finding a conversation's cache from any gateway](routing-across-gateways.md) | Turns no longer move because of `drain_s`: see [drains and failover](drains-and-failover.md) |
| [How long a request waits](waiting-for-progress.md) | [drains and failover](drains-and-failover.md) changed how long a broken ring holds its streams |
| [What a gateway does while rings drain or are broken](drains-and-failover.md) |  |
| [No event loop waits for anything outside its process](event-loops.md) |  |
| [Streams that outlive their gateway](resumed-streams.md) |  |
| [A full gateway refuses at once](full-gateway.md) |  |
| [The Responses and Messages APIs](apis-of-agents.md) |  |
| [Several choices are one sequence, merged at the head](several-choices.md) |  |
| [A turn tokenizes only what it adds](long-prompts-at-the-gateway.md) |  |
| [Later turns and slow rings](later-turns-and-slow-rings.md) |  |
| [The gateway keeps its own HTTP server](our-http-server-against-uvicorn.md) |  |

## Usage and monitoring

| Entry | Since overturned |
|---|---|
| [Bills that are final](final-bills.md) | [One gap](usage-horizon-and-one-gap.md) replaced what follows a lost store |
| [A horizon for resends, and one gap for a lost store](usage-horizon-and-one-gap.md) |  |
| [Usage as a log on every node](usage-log.md) | [final bills](final-bills.md) replaced its completeness and who counts tokens |
| [Usage: exact counts without a log of rows](usage.md) | [the usage log](usage-log.md) replaced its gaps and its token counts |
| [Problems from what clients get](symptoms.md) |  |
| [The live page and its credential](live-page.md) |  |
| [One account explains a request, in the log and in spans](explaining-a-request.md) |  |

## Models

| Entry | Since overturned |
|---|---|
| [A real model, bit for bit](real-model.md) |  |
| [Nothing in a folder or a request is passed over](folders-and-fields.md) |  |
| [Grammars, penalties and tool calls, bit for bit](sampling-state.md) | [schemas](schemas-as-json-means-them.md) replaced its order of keys and its retries |
| [A grammar that takes whatever JSON takes](schemas-as-json-means-them.md) |  |
| [Tool calls that are whole, and that can be sent back](calls-that-go-round.md) |  |
| [One version of the rules](one-version-of-the-rules.md) |  |
| [What schema libraries write](what-schema-libraries-write.md) |  |
| [All of a chat's text reaches the prompt](all-of-a-chat-s-text.md) |  |
| [One commit for a name, and true causes for files](one-commit-for-a-name.md) |  |
| [The stand-in's kernel and delay](stand-in-kernel.md) |  |
| [Mixtures of experts](experts.md) |  |
| [Checkpoints in FP8](fp8.md) |  |
| [Why there is no back end for GPUs](no-gpu-yet.md) |  |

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
| [The figures of 0.8.0](figures-of-0.8.0.md) |  |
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
| [A review of tests that were made less strict](review-of-tests.md) |  |
| [The cost of the fixes](cost-of-the-fixes.md) | Chat through a reload, and 800 streams with the checks of memory |
| [The record of clients' requests, after the fixes](record-after-the-fixes.md) |  |
| [Which known issues are limits](true-limits.md) |  |
| [What the control plane costs](cost-of-the-control-plane.md) |  |
| [A record of the control plane under faults](record-of-the-control-plane.md) |  |
| [How long the tests take](test-times.md) |  |

## Bugs

These are from before [the intent](intent.md) and [marks](marks.md), so some name code and tests that have gone.

One entry for each: who found it, its cause, its fix and its test. The [README](../README.md#known-issues) lists those still open.

- [Accepting a clock's gap later looked like a restored backup](bug-accepted-clock-gap-faked-a-restore.md)
- [An agent that crashed in a callback logged nothing](bug-agent-crash-not-logged.md)
- [An amendment of a rollback ignored `rings_at_a_time`](bug-amended-rollback-stops-all-rings.md)
- [An amendment did not stop a move that it contradicted](bug-amendment-ignores-a-move.md)
- [`--amend --keep-hosts` moved a canary](bug-amendment-moves-canary.md)
- [An amendment from another folder could not move off a dead host](bug-amendment-needs-dead-host.md)
- [`load --amend` reported success with another load's generation](bug-amendment-reports-another-load.md)
- [`load --amend` succeeded for a ring that could not start](bug-amendment-reports-success.md)
- [An amendment changed the model's folder unchecked](bug-amendment-to-wrong-folder.md)
- [The check for an archiver missed one, and refused a safe quorum](bug-archiver-check-misjudges.md)
- [An archiver of the log confirmed commits in the replica's place](bug-archiver-confirms-for-the-replica.md)
- [An archiver of PostgreSQL's log stopped loads and keyed requests](bug-archiver-taken-for-a-replica.md)
- [An argument that was not UTF-8 gave a traceback](bug-argument-not-utf-8.md)
- [YaRN's attn_factor was applied, though the reference ignores it](bug-attn-factor.md)
- [A base backup confirmed commits in a quorum](bug-backup-in-a-quorum.md)
- [`backup` copied a damaged file, and could not finish on a slow link](bug-backup-of-damage.md)
- [A backup copied ledger rows that no report could read](bug-backup-of-unreadable-rows.md)
- [A host that damaged its rows had the next host moved](bug-bad-memory-blames-the-next-host.md)
- [A base backup under another loader passed for a crash](bug-base-backup-on-a-new-machine.md)
- [A restored base backup lacked usage and said complete](bug-base-backup-with-no-later-load.md)
- [A plug-in's big-endian weights changed their values in a stage](bug-big-endian-weights.md)
- [A gateway that returned blank after a store's loss opened a gap (open)](bug-blank-gateway-after-a-loss.md)
- [A number with bounds lost its exponent](bug-bounded-number-loses-its-exponent.md)
- [A step of 65536 between two bounds ended in `model_error`](bug-bounded-step-fails-in-the-answer.md)
- [A brief drain made a failed load the standing one for good](bug-brief-drain-made-a-failed-load-standing.md)
- [A canary was placed on a drained ring](bug-canary-on-drained-ring.md)
- [Conversations under way crossed between a canary and the main generation](bug-canary-share-moves-conversations.md)
- [`load --hold` changed a share past its guard, with no history](bug-canary-share-unguarded.md)
- [A canary took conversations that were under way](bug-canary-takes-old-conversations.md)
- [After an upgrade, `check --hosts` predicted no goodput](bug-check-ignores-costs-after-an-upgrade.md)
- [A class such as `[\s-']` was refused](bug-class-with-space-and-hyphen.md)
- [Ordinary schemas timed out once each had a process of its own](bug-cold-schemas.md)
- [A full btrfs still killed stages in a compressed folder](bug-compressed-btrfs-killed-a-stage.md)
- [One generation number named two sets of weights after every disk was put back](bug-copied-disks-reuse-generation.md)
- [Four kinds of copy passed for the store itself](bug-copies-that-passed-for-the-store.md)
- [A copy of a killed 0.6.0 loader's folder, put back in place, was not noticed](bug-copy-of-a-killed-loader-s-folder.md)
- [A costly pattern failed in one attempt and passed in another](bug-costly-pattern-depends-on-attempt.md)
- [A host whose stages crashed in a swap left nothing serving](bug-crashing-host-ends-swap.md)
- [A reload of a crowded ring refused every new request](bug-crowded-reload-refuses-everyone.md)
- [A cut body was billed for more than the piece that had begun](bug-cut-body-billed-ahead.md)
- [A gateway that is cut off together with a ring goes on using weights that were rolled back or unloaded](bug-cut-off-gateway-old-weights.md)
- [A loader that reached no node gave the lead away only once](bug-cut-off-leader-gives-way-once.md)
- [A leader that was cut off from every node kept the lead](bug-cut-off-leader-keeps-the-lead.md)
- [A cut-off loader keeps the lead the second time](bug-cut-off-loader-keeps-the-lead-again.md)
- [A loader that was cut off put a third generation on hosts whose rings answered](bug-cut-off-loader-places-third-generation.md)
- [Damage to the block that a stream was filling got a good checksum](bug-damage-in-open-block-was-sealed.md)
- [A damaged `keys.sqlite` was in no `status`, and moving it away gave a key a second answer](bug-damaged-keys-file.md)
- [A damaged row of the ledger stopped the loader at every start](bug-damaged-ledger-row-stopped-the-loader.md)
- [A backup copied a tenant's damaged name](bug-damaged-tenant-name.md)
- [A damaged total was in no status, and was backed up](bug-damaged-total-in-backups.md)
- [A draft call became a real one if its block began within a sentence](bug-draft-after-a-colon.md)
- [A draft call became a real one if text came before the thinking](bug-draft-call-after-text.md)
- [A drain cut the answers of a gateway that was cut off from the loader](bug-drain-cuts-unheard-gateway.md)
- [A short cut of a gateway during a drain ended its streams](bug-drain-ends-before-tokens-arrive.md)
- [The last ring could be drained without `--force`](bug-drain-of-last-ring-in-a-swap.md)
- [After a lost journal, `drain` refused a real host](bug-drain-refuses-real-host.md)
- [`drain` returned while the host still answered](bug-drain-returns-too-early.md)
- [The hosts of a drained ring were problems in `status`](bug-drained-ring-hosts-are-problems.md)
- [A rollback under `swap` stopped every ring in use if one was drained](bug-drained-ring-hurries-a-rollback.md)
- [A host that dies while a drain waits loses the last ring's streams (open)](bug-drained-ring-loses-streams.md)
- [A drained ring that was switched off counted as recovering](bug-drained-ring-recovers-for-ever.md)
- [A dump under a running leader left every loader crashing](bug-dump-doubles-the-ledger.md)
- [A dump that was restored under a running leader went unnoticed](bug-dump-restored-under-a-leader.md)
- [A resend gets 410 early in a drain](bug-early-410-in-a-drain.md)
- [An emptied keys file never revoked its keys](bug-emptied-keys-file-never-revokes.md)
- [A report of no time closed the books over open gaps](bug-empty-report-closed-the-books.md)
- [An end token that was not special was sent as text](bug-end-token-text.md)
- [A generation was ended for a restoration that was never made](bug-ended-for-no-restoration.md)
- [Exit statuses, `--json` after Ctrl-C and `check` on a host departed from the manual](bug-exit-statuses-and-json.md)
- [After a loss of the store, an expired key could beat a later binding of the same key](bug-expired-key-beats-its-successor.md)
- [Expiry dropped the usage of long answers, and of a paused loader](bug-expiry-dropped-live-usage.md)
- [Expiry read every request while a run was silent](bug-expiry-read-every-request.md)
- [An export by root left `cluster.json` unreadable to the nodes](bug-export-by-root-locked-out-nodes.md)
- [An exported period changed when its digest was lost with the store and the only gateway's disk](bug-export-digest-lost-everywhere.md)
- [A rebuilt ledger listed other accepted gaps for an exported period](bug-export-lists-other-accepted-gaps.md)
- [A failed swap by amendment was not undone beside a drained or dead ring](bug-failed-amendment-beside-an-idle-ring.md)
- [A ring that an amendment added failed a generation that served](bug-failed-amendment-fails-the-generation.md)
- [A failed amendment guessed which rings had served last](bug-failed-amendment-guesses-who-served.md)
- [After a failed load, a failed amendment retired the generation and loaded nothing](bug-failed-load-hides-a-restoration.md)
- [A failed load stranded the generation that served](bug-failed-load-strands-serving-generation.md)
- [A failed load that had all traffic was passed over](bug-failed-load-with-all-traffic.md)
- [A failed `replace` moved a ring that waited](bug-failed-replace-moves-waiting-ring.md)
- [A failed `rollback N` made N the default](bug-failed-rollback-set-the-default.md)
- [The rings of a failed load took all traffic](bug-failed-rollout-takes-all-traffic.md)
- [Three ways in which a failed swap left nothing to answer](bug-failed-swap-leaves-nothing.md)
- [A failover could end begun answers under costly schemas](bug-failover-of-costly-schemas.md)
- [After a loader with a fast clock, every report was complete](bug-fast-clock-made-reports-complete.md)
- [Complete periods gained gaps that had nothing to do with them](bug-final-periods-reopened.md)
- [48 strict tools with a `uri` field were refused](bug-formats-in-many-tools.md)
- [A full btrfs killed a stage](bug-full-btrfs-killed-a-stage.md)
- [A period that had not begun was complete](bug-future-period-was-complete.md)
- [A gateway's credential could book rows, or end a host's log](bug-gateway-could-book-rows.md)
- [Limits of gateways and credentials that stay](bug-gateway-is-trusted.md)
- [A paused gateway gave new requests to rejected weights](bug-gateway-misses-rollback.md)
- [A gateway of 0.5.0 that never returned left no gap](bug-gateway-of-050-never-returns.md)
- [One gateway's read of a new keys file hid its writer from another](bug-gateways-hide-a-keys-file-s-writer.md)
- [A host that was given up before `recover` never became a spare](bug-given-up-host-forgotten.md)
- [A host that served the newest generation was treated as given up (open)](bug-given-up-host-that-serves.md)
- [A client that closed only its sending half got tokens that were not billed](bug-half-close-gets-unbilled-tokens.md)
- [A rollback that failed on its second ring could not be repeated](bug-half-failed-rollback.md)
- [A resend by completion id ignored `Ringserve-Generation`](bug-header-ignored-in-resend.md)
- [Requests that a gateway had held got rejected weights](bug-held-requests-get-rejected-weights.md)
- [Requests that a gateway had held passed `sessions`](bug-held-requests-pass-limits.md)
- [Text that the gateway held back and dropped was billed](bug-held-text-billed.md)
- [`load --hold` gave the new weights all traffic](bug-hold-joins-a-full-load.md)
- [After a fast clock was set right, all new usage was dropped](bug-horizon-of-a-fast-clock.md)
- [A store that hung before it was lost left a needless gap](bug-hung-store-needless-gap.md)
- [A canary with no share and a dead ring keep a failed amendment from being undone](bug-idle-canary-and-dead-ring-block-an-undo.md)
- [A host that had no ring logged a request into a period that had closed without it](bug-idle-host-logs-into-a-closed-period.md)
- [A failed amendment was neither finished nor undone beside a drained or dead ring](bug-idle-ring-holds-up-a-failed-swap.md)
- [A ring that was taken for idle still took requests](bug-idle-ring-takes-requests.md)
- [A schema's impossible optional part ended an answer in 500](bug-impossible-optional-part.md)
- [An `integer` with `enum` or `const` could be written `4.0`](bug-integer-constant-with-a-fraction.md)
- [An interrupted resend passed for a first sending that had expired](bug-interrupted-resend-billed-twice.md)
- [A loader that was cut off in a drain cut answers that had never paused](bug-isolated-loader-cuts-drain.md)
- [A flipped bit in the journal was believed](bug-journal-flipped-bit.md)
- [A failed amendment is never undone if the journal is lost in its swap](bug-journal-lost-in-a-failed-swap.md)
- [`load --keep-hosts` was refused with the advice to pass `--keep-hosts`](bug-keep-hosts-advises-itself.md)
- [`load --keep-hosts` gave up with no loader](bug-keep-hosts-does-not-wait.md)
- [`--keep-hosts` threw the ring's spare away](bug-keep-hosts-drops-the-spare.md)
- [`load --keep-hosts` waited for ever for a loader of an earlier release](bug-keep-hosts-waits-for-an-older-loader.md)
- [`usage --keep` could not relieve a full ledger](bug-keep-on-full-ledger.md)
- [A removed ring was retired at once if it shared a host with a kept one](bug-kept-ring-replaces-a-removed-one.md)
- [A loader's restart left a hole in a gateway's copy of the keys](bug-key-copy-cut-off.md)
- [A key that was lost with the store and the only gateway got a second answer](bug-key-lost-with-the-only-gateway.md)
- [A key that is used again after a week has two bills (open, but it now has a gap)](bug-key-used-again-after-a-week.md)
- [A resend by key got 429 in a swap](bug-keyed-resend-in-a-swap-gets-429.md)
- [A step of the loader's clock billed keyed requests twice, or not at all](bug-keys-dated-on-another-clock.md)
- [A revoked key worked while any process had the keys file open for writing](bug-keys-file-held-open.md)
- [A gateway that did not own its keys file took a writer's pause for its end](bug-keys-file-of-another-user.md)
- [A broken keys file ended all rereading, and a half-saved one locked tenants out](bug-keys-file.md)
- [Keys that came from a pipe were revoked 0.7 s after the start](bug-keys-from-a-pipe.md)
- [A dump that was restored under a running loader left keys with two answers](bug-keys-in-a-half-restored-dump.md)
- [After a failover of PostgreSQL in a canary, its promotion stopped keyed requests](bug-keys-refused-after-a-failover-in-a-canary.md)
- [One request that lacked room blocked all tenants](bug-lack-of-room-blocks-all.md)
- [Loads and keys were confirmed that a replica lacked](bug-lagging-replica.md)
- [A large usage report always failed on PostgreSQL](bug-large-report.md)
- [Steps such as 1048576 were refused](bug-large-steps-refused.md)
- [A plan within the stated limits could not be reloaded](bug-largest-plan-not-reloadable.md)
- [A load that lost a host in the old one's drain left nothing to serve](bug-late-failure-after-the-drain.md)
- [Two loads that failed late left nothing that answers](bug-late-failure-is-not-undone.md)
- [A gateway of the last release answered a new generation with other prompts](bug-late-gateway-answers-new-generation.md)
- [A late resend that an earlier release left out was billed after the upgrade](bug-late-resend-billed-across-the-upgrade.md)
- [A report of a later period moves the usage that a rebuilt ledger awaits (open)](bug-later-report-moves-awaited-usage.md)
- [A loader took the lead in the middle of `pg_restore`](bug-leading-in-mid-restore.md)
- [A call to the ledger was never given up](bug-ledger-call-hangs.md)
- [A left-out resend moved between exports](bug-left-out-resend-in-two-exports.md)
- [A folder's list of control tokens was ignored](bug-listed-control-tokens.md)
- [A live move swamped the head](bug-live-move-swamps-head.md)
- [Under a response format, calls and JSON were confused](bug-llama3-call-escapes-schema.md)
- [Two loaders deposed each other for ever when the journal was slow to read](bug-loaders-depose-each-other.md)
- [A ring's only host that dropped large packets was never moved](bug-lone-host-drops-large-packets.md)
- [A ring's only host kept its moved stages when it woke with no loader](bug-lone-host-keeps-stages.md)
- [A long lease kept a ring's only host from being replaced](bug-lone-host-long-lease.md)
- [A pause of over a minute ran rows again](bug-long-pause-breaks-links.md)
- [Answers that take turns on a slow ring pause for many minutes](bug-long-pauses-on-a-slow-ring.md)
- [One long prompt shut out short ones](bug-long-prompt-shuts-out-short-ones.md)
- [Two long prompts took another tenant's share](bug-long-prompts-take-anothers-share.md)
- [The longest silence cut and refused sound requests](bug-longest-silence-cuts-sound-requests.md)
- [A lookahead or a recursive definition still led into a dead end](bug-lookahead-and-recursion-dead-ends.md)
- [Three formats took invalid text](bug-loose-formats.md)
- [A tool that is not strict got 400 for sound numeric keywords](bug-loose-tool-refused-for-a-number.md)
- [A journal that is lost under a fast clock is vouched for by later runs (open)](bug-loss-under-a-fast-clock.md)
- [A failed amendment is not undone if the journal is lost in its swap](bug-lost-journal-forgets-the-way-back.md)
- [A lost journal gave a complete report without the runs that it had known](bug-lost-journal-forgot-runs.md)
- [A lost journal lost a move that had only begun](bug-lost-journal-loses-a-begun-move.md)
- [A lost journal lost the history and the plans of ended loads](bug-lost-journal-loses-history.md)
- [After a lost journal, the loader loaded weights that had been rolled back](bug-lost-journal-restores-rejected-weights.md)
- [After a loss of the journal, a node that had been cut off vouched for runs that it never heard of](bug-lost-journal-trusted-a-cut-off-node.md)
- [After a loss of the journal, a node that a live loader had turned away vouched for every run](bug-lost-journal-trusted-a-node-that-was-turned-away.md)
- [A key got a second answer while the gateway that had it was silent](bug-lost-key-silent-gateway.md)
- [With the replica down, loaders used up PostgreSQL's connections](bug-lost-replica-uses-connections.md)
- [Chats of many short messages froze the gateway](bug-many-messages-freeze-the-gateway.md)
- [Thousands of tenants nearly stopped the ring](bug-many-tenants-stop-ring.md)
- [Mask processes outlived their answers, and a killed one blamed the schema](bug-mask-processes.md)
- [Memory that changed under a running stage gave a wrong answer](bug-memory-changes-under-a-stage.md)
- [An answer that mentioned `<think>` lost its tool call](bug-mention-of-think.md)
- [A web page or a proxy could read every tenant's metrics](bug-metrics-foreign-host.md)
- [A repeated key counted towards minProperties](bug-min-properties-repeats.md)
- [Lowering `mirror_rows` freed nothing](bug-mirror-stays-large.md)
- [Four more copies passed for the store itself](bug-more-copies-that-passed.md)
- [A live move cut a preempted answer](bug-move-cuts-preempted-answer.md)
- [A move to a dead host held up the standby](bug-move-holds-up-standby.md)
- [`replace` handed a working ring to a host whose link had failed meanwhile](bug-move-onto-a-cut-host.md)
- [A move onto a drained host took the last ring out](bug-move-onto-drained-host.md)
- [An upgrade was taken for a restore if the folder had once been moved](bug-moved-folder-taken-for-a-restore.md)
- [A store that was only moved refused an older release's exports](bug-moved-store-doubted-old-exports.md)
- [`multipleOf` let invalid numbers through](bug-multiple-of-lets-invalid-numbers-through.md)
- [A copy that named a canary drew a conversation there after its share had fallen](bug-named-copy-draws-to-a-smaller-canary.md)
- [A copy that named the main generation took a conversation off a canary](bug-named-copy-takes-turn-off-canary.md)
- [Requests that named their generation kept an empty ring draining](bug-named-requests-hold-a-drain.md)
- [A new loader forgets an older gateway for a moment (open)](bug-new-loader-forgets-an-older-gateway-briefly.md)
- [A new loader forgot an older gateway that was restarting](bug-new-loader-forgets-an-older-gateway.md)
- [A new loader's drains waited for a gateway that had long been dead](bug-new-loader-waits-for-a-dead-gateway.md)
- [`load` succeeded while a host's old machine still answered, if the new one had its DNS name](bug-new-machine-same-address.md)
- [Long after a restore, a failed swap was not undone](bug-no-restoration-after-restore.md)
- [Shares of the cache did not hold in a live move](bug-no-share-in-live-move.md)
- [A stage could not start on a full disk once the spare records were used](bug-no-spare-record-on-a-full-disk.md)
- [A tokenizer's normalizer could make a control token of a user's text](bug-normalizer-makes-a-token.md)
- [Parameters that may be null escaped a strict tool's schema](bug-nullable-parameters.md)
- [A step or a bound led a model into zeros without end](bug-number-led-into-endless-zeros.md)
- [A number near a bound gained a digit](bug-number-near-a-bound-gains-a-digit.md)
- [Numbers that a mask still mishandles (open)](bug-numbers-that-a-mask-mishandles.md)
- [Beside an old gateway that was cut off, a reload never ended](bug-old-gateway-holds-a-drain.md)
- [After `rollback --old-hosts`, a standby that the plan named was struck from it](bug-old-hosts-rollback-loses-a-standby.md)
- [After a restore, a generation that had been replaced answered again](bug-old-journal-revives-generation.md)
- [Before Linux 6.15, a ring stayed down long after a cut](bug-old-kernel-after-a-cut.md)
- [A late resend through a head of 0.6.0 was billed again](bug-older-head-bills-a-resend-again.md)
- [An older standby looked well to a gateway that dropped large packets](bug-older-standby-gets-no-probe.md)
- [An overlapping oneOf was taken for anyOf in keys](bug-one-of-in-keys.md)
- [Faults of hosts that stay open, and why](bug-open-in-health.md)
- [An export of many pages kept gaps that its digest had cleared](bug-paged-export-kept-gaps.md)
- [The same lines on other pages were refused as changed](bug-pages-in-a-digest.md)
- [A moment with no free descriptor skipped a usage log for good](bug-passing-errors-taken-for-losses.md)
- [A pattern's dot and white space were Python's](bug-pattern-dot.md)
- [A short pause let a load that could not succeed take over](bug-pause-lets-a-load-take-over.md)
- [A pause of over 15 s made every stream under a schema replay](bug-pause-replays-schema-streams.md)
- [A pause of 35 s failed a healthy generation, and brought a removed ring back](bug-pause-undoes-a-removal.md)
- [A paused leader kept PostgreSQL's ledger locked](bug-paused-leader-locks-ledger.md)
- [A prompt that was paused in mid-step crashed the head](bug-paused-prompt-crashes-the-head.md)
- [The random test of periods failed now and then, on a history that cannot happen](bug-periods-test-ran-rows-on-an-idle-host.md)
- [A restored journal gave one placement number to two sets of hosts](bug-placement-number-twice.md)
- [A plain chat's completion id had two answers across an upgrade](bug-plain-resend-across-upgrade.md)
- [A plug-in's 64-bit ids changed the prompt](bug-plug-in-ids.md)
- [A plug-in's tokenizer passed its trial and then ended the gateway](bug-plug-in-random-seed.md)
- [A plug-in with only load failed if it declared the protocol](bug-plug-in-with-only-load.md)
- [A plug-in whose slice took no new attributes no longer loaded](bug-plug-in-with-slots.md)
- [Two long prompts kept another tenant out of the cache](bug-pressed-prompts-keep-the-cache.md)
- [A promotion ended the wait for keys that an earlier loss had begun](bug-promotion-ends-the-wait-for-keys.md)
- [A prompt could depend on the gateway's random secret](bug-prompt-depends-on-secret.md)
- [A prompt resend by id was never billed, once other details had expired](bug-prompt-resend-by-id-never-billed.md)
- [A quoted block lost a strict tool's call](bug-quoted-block-loses-a-strict-call.md)
- [Readers of a keys file could hide its writer](bug-readers-hide-a-keys-file-s-writer.md)
- [Reasoning did not reach templates that call it thinking](bug-reasoning-as-thinking.md)
- [A rebuilt ledger changed periods that had been complete](bug-rebuilt-ledger-changed-complete-periods.md)
- [A rebuilt ledger refused a period that had left a late resend out](bug-rebuilt-ledger-counts-a-left-out-resend.md)
- [A rebuilt ledger dropped the log of a stopped host that returned days later](bug-rebuilt-ledger-dropped-a-stopped-hosts-log.md)
- [A rebuilt ledger dropped the tokens of a stream whose 0.5.0 gateway was killed](bug-rebuilt-ledger-drops-a-killed-050-stream.md)
- [A rebuilt ledger called 0.5.0's usage complete without a gateway's tokens](bug-rebuilt-ledger-ignored-050-gateways.md)
- [A refused request stayed `unknown` in usage](bug-refused-stays-unknown.md)
- [After a failed rollback, the loader loaded the rejected weights again](bug-rejected-weights-are-restored.md)
- [After all hosts had slowed, a reload moved one of them](bug-reload-singles-out-a-host.md)
- [Bytes that TCP had sent twice billed others that never left](bug-repeated-bytes-billed-after-a-reset.md)
- [A request that was repeated often froze the head later](bug-repeated-request-freezes-head.md)
- [A repeated rollback did not join the first, and dropped a ring](bug-repeated-rollback-drops-a-ring.md)
- [A repeated rollback drops a ring that the first one drains](bug-repeated-rollback-drops-the-ring-it-drains.md)
- [A failed rollback, repeated, went one load further back](bug-repeated-rollback-goes-further.md)
- [`replace` cut the answer of a gateway that was cut off from the loader](bug-replace-cuts-unheard-gateway.md)
- [While a `replace` loaded its stages, a lost host got no standby](bug-replace-holds-up-a-standby.md)
- [`load` succeeded while a replaced gateway still served the old generation](bug-replaced-gateway-not-fenced.md)
- [A host that an operator had replaced became the standby of a plan that left it out](bug-replaced-host-becomes-a-spare.md)
- [A spare that an operator had replaced stayed a standby](bug-replaced-spare-stays-a-standby.md)
- [A burst of replays dropped the gateway's link, for ever](bug-replays-drop-the-link.md)
- [Requests took gigabytes against a bound of 512 MiB](bug-request-memory.md)
- [A resend after a rollback got 429, or the rejected weights](bug-resend-after-rollback.md)
- [A resend was counted twice once its first sending was forgotten](bug-resend-counted-twice.md)
- [A resend drew other requests to a canary](bug-resend-draws-others-to-a-canary.md)
- [One resend kept a swap silent for its whole length](bug-resend-prolongs-a-swap.md)
- [A resend by the client's own key first ran on the newer generation](bug-resend-runs-on-newer-generation.md)
- [In an upgrade, an older gateway that had been restarting refused a true resend](bug-resend-to-a-restarting-older-gateway.md)
- [A resend under a loader with a slower clock took the first sending's bill back](bug-resend-under-slower-clock-unbilled.md)
- [A resend with another label or `model` was answered](bug-resend-with-another-label.md)
- [A resend with another `cache_salt` was answered](bug-resend-with-another-salt.md)
- [Resends kept the drain of a dead ring open](bug-resends-hold-a-dead-drain.md)
- [A waiting amendment was made again after a loader's restart](bug-resent-change-is-made-twice.md)
- [Across the upgrade, a resend with a name or several text parts got 422](bug-resent-chat-refused-across-the-upgrade.md)
- [Other writers could use up the journal's reserve](bug-reserve-taken.md)
- [A reset or a restart of an agent ended a drain](bug-reset-ends-a-drain.md)
- [A host's time with no ring outlived a wrong clock](bug-rest-outlives-a-wrong-clock.md)
- [Agents that restarted again and again stopped all expiry](bug-restarts-stop-expiry.md)
- [After a restore, `rollback` loaded weights that had been rejected](bug-restore-forgets-a-failed-rollback.md)
- [After a restore, `load` succeeded while a gateway that the journal lacked still answered](bug-restore-forgets-gateway.md)
- [A restore undid an amendment of the standbys, with every node up](bug-restore-mixes-standbys.md)
- [A restored PostgreSQL database passed for a promotion, or for a restart](bug-restored-database.md)
- [A store restored from a dump or a copied folder lacked usage, and the report said complete](bug-restored-dump-had-no-gap.md)
- [Agents' memory rose with every reload](bug-retired-heads-stay-in-memory.md)
- [After a lost store, a host that returned stopped every keyed request](bug-returning-host-holds-keys.md)
- [Two rings passed a prompt to and fro for ever](bug-rings-pass-a-prompt-round.md)
- [After a restore, `rollback` loaded weights that had been unloaded](bug-rollback-after-a-missed-unload.md)
- [After a restore, a rollback skipped a load](bug-rollback-after-restore.md)
- [A rollback during an amendment under `swap` dropped the ring that was being swapped](bug-rollback-drops-a-swapped-ring.md)
- [On an upgraded journal, a rollback loaded the current weights again](bug-rollback-on-upgraded-journal.md)
- [A rollback did not use the rings that run](bug-rollback-on-wrong-rings.md)
- [A rollback onto drained hosts stopped all service](bug-rollback-onto-drained-hosts.md)
- [After a restore, a rollback skipped a load that the backup had as a canary](bug-rollback-skips-load-seen-held.md)
- [A rollback or a restoration loaded the wrong weights](bug-rollback-to-rejected-weights.md)
- [A resend to a load that was rolled back got 429 from a gateway that had not heard](bug-rolled-back-resend-gets-429.md)
- [Logits drifted from transformers at long contexts](bug-rotary-rates.md)
- [A number's bound above 2^53 was rounded outwards](bug-rounded-bounds.md)
- [A stopping agent could give up rows that it had not logged](bug-rows-after-the-last-entry.md)
- [Conversations with the same opening cross to or from a canary together (open)](bug-same-opening-crosses-a-canary.md)
- [Plain traffic got a healthy last host moved](bug-sampling-counts-as-slowness.md)
- [The search for impossible parts had a sound schema refused](bug-schema-checks-pass-time-limit.md)
- [One schema could crash, block or exhaust a gateway](bug-schema-takes-the-gateway.md)
- [Costly schemas held up every new schema in the last stage](bug-schemas-block-the-last-stage.md)
- [A second failed load brought rejected weights back](bug-second-failure-restores-rejected-weights.md)
- [A second late resend reopened an exported period](bug-second-late-resend-reopened-a-period.md)
- [The last stage's second record died with its agent, and could kill it](bug-second-record-died-with-its-agent.md)
- [A low `hung_s` stopped a sound ring](bug-short-hung-s-stops-ring.md)
- [A gateway that every ring had shut out still passed `/health`](bug-shut-out-gateway-stays-healthy.md)
- [In a rolling upgrade, a sick gateway can get a sound head moved](bug-sick-gateway-moves-a-head.md)
- [Requests could be silent without bound](bug-silences-without-bound.md)
- [Connections that said nothing used up a node's files](bug-silent-connections.md)
- [The simulator blamed a failed load for what an unload did](bug-simulator-blames-a-failure-for-an-unload.md)
- [A new store dropped keys that a slow clock had dated](bug-slow-clock-loses-keys.md)
- [Slow commits kept the loader's timers from running out](bug-slow-commits.md)
- [A new loader or generation took a slow host for normal](bug-slow-host-forgotten.md)
- [A slow reader's answer was cut, and looked complete behind nginx](bug-slow-readers-cut.md)
- [`slow` refused `--reason`, though the manual lists it as a change](bug-slow-refuses-reason.md)
- [Streams under a schema were silent for 25 s after a kill](bug-slow-resumed-masks.md)
- [A localhost page was refused, and repeated header fields were not counted](bug-small-http-departures.md)
- [Stages moved to a host that the plan did not name](bug-spare-that-no-plan-names.md)
- [A standby's fault ended a restoration](bug-standby-ends-restoration.md)
- [In a drain, a standby that was in use got a second host's stages](bug-standby-in-use-taken-again.md)
- [A standby was refused while an old answer drained there, and nothing answered](bug-standby-waits-for-a-drain.md)
- [A load that never had all traffic for good counted as the standing one](bug-standing-load-that-never-stood.md)
- [`status --check` exited 3 when no gateway could answer](bug-status-misses-no-service.md)
- [A steady reader of about 2 KB/s is dropped (open)](bug-steady-reader-looks-idle.md)
- [A schema's mask steers some valid answers](bug-steered-answers.md)
- [SIGTERM cut answers that clients were still reading](bug-stop-cuts-unsent-answers.md)
- [SIGTERM to a host that was checking weights failed a load](bug-stopping-agent-blames-weights.md)
- [A stopping gateway ended streams that only waited for their link](bug-stopping-gateway-ends-paced-replays.md)
- [A stopping gateway gave up on a request in under a second](bug-stopping-gives-up-early.md)
- [Storage that dropped unsynced writes lost usage, and the report said complete](bug-storage-dropped-writes-in-silence.md)
- [`load` said "saved", and `backup` succeeded, with the store's files gone](bug-store-files-deleted.md)
- [One tenant's streams took another's share of prefill](bug-streams-take-prefill.md)
- [A stage that stuttered was not left](bug-stuttering-stage-stays.md)
- [A gateway that started while its predecessor stopped never read that one's usage](bug-successor-ignored-its-predecessor.md)
- [A swap stopped a ring for one whose link had failed meanwhile](bug-swap-checks-links-once.md)
- [A swap ended the finished streams of the only gateway](bug-swap-cuts-the-only-gateway-s-streams.md)
- [After 50 loads, a failed swap was not undone](bug-swap-not-restored-after-50-loads.md)
- [Under `swap`, a draining ring moved onto a host of the new generation](bug-swap-shares-a-standby.md)
- [A swap stopped the only ring that answered, and its failure was not undone](bug-swap-stops-the-only-ring.md)
- [A swap beside a dead ring answered nothing for a minute](bug-swap-waits-beside-a-dead-ring.md)
- [A takeover and a stage's restart read the model's folder](bug-takeover-reads-the-folder.md)
- [A template that edits text let a user forge a turn](bug-template-joins-a-token.md)
- [Thinking could not be turned off where the model opens it](bug-thinking-off-ignored.md)
- [A canary made a third generation on a host](bug-three-generations-on-a-host.md)
- [A panic in the tokenizer ended the gateway](bug-tokenizer-panic.md)
- [Gateways with different versions of `tokenizers` gave different prompts](bug-tokenizers-version.md)
- [One tenant's own turns shut another out of the cache](bug-turn-takes-another-tenants-share.md)
- [Turns in a full cache did nothing but replay](bug-turns-thrash.md)
- [Two floods shut a third tenant out](bug-two-floods-shut-out-third.md)
- [A tenant with prompts in two generations had two shares of the prefill](bug-two-generations-two-shares.md)
- [In a ring of two hosts, a head that refused connections was never suspected](bug-two-hosts-refused-dial.md)
- [In a ring of two hosts, the sound one was given up](bug-two-hosts-wrong-end.md)
- [Two long prompts shut out another tenant](bug-two-long-prompts-shut-out-a-tenant.md)
- [`unload` did not name a host whose former machine still had the stages](bug-two-machines-one-name.md)
- [Two restarts of PostgreSQL were taken for a restore](bug-two-restarts-taken-for-a-restore.md)
- [A key that was never answered got 410](bug-unanswered-key-gets-410.md)
- [The undo of an amendment withdrew a canary that answered everything](bug-undo-destroys-a-canary.md)
- [Two loads were undone needlessly, and one was not](bug-undone-for-the-wrong-reason.md)
- [An `unload` or `undrain` that no node had heard was lost with the journal](bug-unheard-command-lost-with-the-journal.md)
- [The loader restored weights that were unloaded](bug-unloaded-weights-restored.md)
- [A request that waited to be parsed had no time limit](bug-unparsed-body-waits.md)
- [A new load took a host that had just been given up for a spare](bug-unproven-host-becomes-a-spare.md)
- [Tokens in the gateway's socket were billed at an answer's end, a kill or a half-close](bug-unsent-ends-billed.md)
- [Tokens that never left the gateway's machine were billed](bug-unsent-tokens-billed.md)
- [After an upgrade, the same `up` brought back replaced weights](bug-up-after-an-upgrade.md)
- [`up` after `recover` loaded its old plan over the weights that served](bug-up-after-recover-loads-the-old-plan.md)
- [`up` never served again once its folder had moved](bug-up-in-a-moved-folder.md)
- [`up` put the old weights back after the upgrade from 0.5.0](bug-up-reloads-after-upgrade.md)
- [`up v7.toml` served v8 after an interrupted `up v8.toml`](bug-up-serves-interrupted-plan.md)
- [A failed `up` cut a running cluster off from its loader](bug-up-takes-foreign-folder.md)
- [An upgraded gateway changed a running generation's grammars](bug-upgrade-changed-grammars.md)
- [An upgraded gateway changed the grammars of a plug-in's running generation](bug-upgrade-changed-plug-in-grammars.md)
- [An upgraded gateway changed a running generation's prompts](bug-upgrade-changed-prompts.md)
- [An upgrade reopened periods if a backup had ever been restored](bug-upgrade-doubted-old-restores.md)
- [An upgrade could stop the ring that an unloaded rollback had left](bug-upgrade-drains-ring-after-unloaded-rollback.md)
- [The upgrade failed a plug-in's chats with strict tools](bug-upgrade-fails-plug-in-tool-chats.md)
- [Limits of usage that remain](bug-usage-limits-that-remain.md)
- [`status` could not tell upgraded nodes from those of 0.6.0](bug-version-hides-an-upgrade.md)
- [An answer that waited for its turn got short prompts refused](bug-waiting-turn-refuses-short-prompts.md)
- [A request's wait followed rings that could not answer it](bug-waits-by-other-rings.md)
- [A line break after a call forced another call](bug-white-space-forces-another-call.md)
- [A node that had lost its assignment vouched for a lost journal](bug-witness-that-lost-its-assignment.md)
- [A node that could not store its assignments vouched for a lost journal](bug-witness-with-a-full-disk.md)
- [A gateway that was paused through a reload said that no model was loaded](bug-woken-gateway-says-no-model.md)
