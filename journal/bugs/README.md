# Bugs

One entry for each bug that was worked on up to 0.7.0, and for 0.9.0 and 0.15.0: who found it, its cause, its fix and its test. The older
ones are from before [the intent](../decisions/intent.md) and [marks](../decisions/marks.md), so some name code and tests that have gone.
"Open" in an entry means open at that time. The README lists [those that are open now](../../README.md#known-issues),
and not all of those have an entry.

## Loads, rollbacks, canaries and drains

- [An amendment of a rollback ignored `rings_at_a_time`](loads/amended-rollback-stops-all-rings.md)
- [An amendment beside a canary of weights alone harmed the serving generation](loads/amendment-beside-a-canary-harms-the-other-side.md)
- [Older weights answered new conversations after `serving`](loads/older-weights-answer-after-serving.md)
- [A gateway that had left long ago held up a load for a day](loads/long-gone-gateway-holds-up-a-load.md)
- [A draining ring that had just emptied took a long turn](loads/empty-ring-takes-a-long-turn.md)
- [Eight leads on changes that undo others](loads/leads-on-the-order-of-changes.md)
- [An amendment did not stop a move that it contradicted](loads/amendment-ignores-a-move.md)
- [`--amend --keep-hosts` moved a canary](loads/amendment-moves-canary.md)
- [An amendment from another folder could not move off a dead host](loads/amendment-needs-dead-host.md)
- [`load --amend` reported success with another load's generation](loads/amendment-reports-another-load.md)
- [`load --amend` succeeded for a ring that could not start](loads/amendment-reports-success.md)
- [An amendment changed the model's folder unchecked](loads/amendment-to-wrong-folder.md)
- [After a blip in a drain, a gateway refused the old generation for good](loads/blip-in-a-drain-ends-resuming.md)
- [A connection that broke during a reload lost its stream](loads/cut-stream-is-lost-in-a-reload.md)
- [A brief drain made a failed load the standing one for good](loads/brief-drain-made-a-failed-load-standing.md)
- [A canary's failed amendment was never undone](loads/canary-amendment-is-never-undone.md)
- [A canary was placed on a drained ring](loads/canary-on-drained-ring.md)
- [A canary's `drain_s` applied to the other generation](loads/canary-sets-the-other-sides-drain-limit.md)
- [Conversations under way crossed between a canary and the main generation](loads/canary-share-moves-conversations.md)
- [`load --hold` changed a share past its guard, with no history](loads/canary-share-unguarded.md)
- [A canary took conversations that were under way](loads/canary-takes-old-conversations.md)
- [Cancelling a rollback erases the way back](loads/cancelled-rollback-erased-the-way-back.md)
- [An agent's crash in a drain cut its streams](loads/crash-in-a-drain-cuts-streams.md)
- [A host whose stages crashed in a swap left nothing serving](loads/crashing-host-ends-swap.md)
- [A gateway that is cut off together with a ring goes on using weights that were rolled back or unloaded](loads/cut-off-gateway-old-weights.md)
- [A loader that was cut off put a third generation on hosts whose rings answered](loads/cut-off-loader-places-third-generation.md)
- [A drain cut the answers of a gateway that was cut off from the loader](loads/drain-cuts-unheard-gateway.md)
- [A drain dropped the streams that a head held for a dead gateway](loads/drain-drops-held-streams.md)
- [A short cut of a gateway during a drain ended its streams](loads/drain-ends-before-tokens-arrive.md)
- [The last ring could be drained without `--force`](loads/drain-of-last-ring-in-a-swap.md)
- [`drain` returned while the host still answered](loads/drain-returns-too-early.md)
- [The hosts of a drained ring were problems in `status`](loads/drained-ring-hosts-are-problems.md)
- [A rollback under `swap` stopped every ring in use if one was drained](loads/drained-ring-hurries-a-rollback.md)
- [A host that dies while a drain waits loses the last ring's streams (open)](loads/drained-ring-loses-streams.md)
- [A drained ring that was switched off counted as recovering](loads/drained-ring-recovers-for-ever.md)
- [A resend gets 410 early in a drain](loads/early-410-in-a-drain.md)
- [A generation was ended for a restoration that was never made](loads/ended-for-no-restoration.md)
- [A failed swap by amendment was not undone beside a drained or dead ring](loads/failed-amendment-beside-an-idle-ring.md)
- [A ring that an amendment added failed a generation that served](loads/failed-amendment-fails-the-generation.md)
- [A failed amendment guessed which rings had served last](loads/failed-amendment-guesses-who-served.md)
- [A canary that failed went on answering its share](loads/failed-canary-takes-its-share.md)
- [After a failed load, a failed amendment retired the generation and loaded nothing](loads/failed-load-hides-a-restoration.md)
- [A failed load stranded the generation that served](loads/failed-load-strands-serving-generation.md)
- [A failed load that had all traffic was passed over](loads/failed-load-with-all-traffic.md)
- [A failed `rollback N` made N the default](loads/failed-rollback-set-the-default.md)
- [The rings of a failed load took all traffic](loads/failed-rollout-takes-all-traffic.md)
- [Three ways in which a failed swap left nothing to answer](loads/failed-swap-leaves-nothing.md)
- [A forgotten gateway that still runs serves old weights (open)](loads/forgotten-gateway-that-still-runs.md)
- [A gateway that restarts with no loader refuses all after 60 s (open)](loads/restarted-gateway-s-lease-ends.md)
- [A paused gateway gave new requests to rejected weights](loads/gateway-misses-rollback.md)
- [A host that served the newest generation was treated as given up (open)](loads/given-up-host-that-serves.md)
- [A rollback that failed on its second ring could not be repeated](loads/half-failed-rollback.md)
- [Requests that a gateway had held got rejected weights](loads/held-requests-get-rejected-weights.md)
- [`load --hold` gave the new weights all traffic](loads/hold-joins-a-full-load.md)
- [A canary with no share and a dead ring keep a failed amendment from being undone](loads/idle-canary-and-dead-ring-block-an-undo.md)
- [A failed amendment was neither finished nor undone beside a drained or dead ring](loads/idle-ring-holds-up-a-failed-swap.md)
- [A ring that was taken for idle still took requests](loads/idle-ring-takes-requests.md)
- [A loader that was cut off in a drain cut answers that had never paused](loads/isolated-loader-cuts-drain.md)
- [`load --keep-hosts` was refused with the advice to pass `--keep-hosts`](loads/keep-hosts-advises-itself.md)
- [`load --keep-hosts` gave up with no loader](loads/keep-hosts-does-not-wait.md)
- [`--keep-hosts` threw the ring's spare away](loads/keep-hosts-drops-the-spare.md)
- [A removed ring was retired at once if it shared a host with a kept one](loads/kept-ring-replaces-a-removed-one.md)
- [A plan within the stated limits could not be reloaded](loads/largest-plan-not-reloadable.md)
- [A load that lost a host in the old one's drain left nothing to serve](loads/late-failure-after-the-drain.md)
- [Two loads that failed late left nothing that answers](loads/late-failure-is-not-undone.md)
- [`load` confirmed a plan whose move had failed](loads/load-confirms-a-move-that-failed.md)
- [A load follows an unfinished `replace` in silence](loads/load-follows-a-replace-in-silence.md)
- [A swap round a lost head waited three minutes for a silent gateway](loads/swap-waits-for-a-lost-head-and-gateway.md)
- [Three waits that other promises force](loads/waits-that-promises-force.md)
- [After a cancelled swap, `rollback` kept the bad weights](loads/cancelled-swap-makes-rollback-keep-bad-weights.md)
- [`--keep-hosts` dropped a ring's only standby](loads/keep-hosts-drops-the-only-standby.md)
- [After a cancelled load, `rollback` skipped the good weights](loads/rollback-skips-the-good-weights.md)
- [After `--keep-hosts`, a `replace` dismissed another spare](loads/replace-dismisses-another-spare.md)
- [Unloaded weights started again after a cancelled swap](loads/unloaded-weights-start-again.md)
- [After `--keep-hosts` and four takeovers, the written plan was refused](loads/plan-is-refused-after-four-takeovers.md)
- [A host that a shared standby relieved stands by for only one ring](loads/shared-standby-returns-to-one-ring-only.md)
- [After a failed swap and a change of plan, `rollback` reloaded the serving weights](loads/rollback-after-a-failed-swap-and-a-new-plan.md)
- [`load` left stages on a host that no plan named](loads/load-is-silent-about-a-replaced-host.md)
- [A load onto drained hosts failed, and took traffic later](loads/load-onto-drained-hosts-stays-wanted.md)
- [A load that went round a hung host waited 30 s for room](loads/load-waits-for-a-broken-ring-s-room.md)
- [After `replace` in a drain, other gateways could neither resume nor resend](loads/move-in-a-drain-ends-resuming.md)
- [A move onto a drained host took the last ring out](loads/move-onto-drained-host.md)
- [A copy that named a canary drew a conversation there after its share had fallen](loads/named-copy-draws-to-a-smaller-canary.md)
- [A copy that named the main generation took a conversation off a canary](loads/named-copy-takes-turn-off-canary.md)
- [Requests that named their generation kept an empty ring draining](loads/named-requests-hold-a-drain.md)
- [A new loader's drains waited for a gateway that had long been dead](loads/new-loader-waits-for-a-dead-gateway.md)
- [`load` succeeded while a host's old machine still answered, if the new one had its DNS name](loads/new-machine-same-address.md)
- [A load completed on the word of a new machine with a cut-off host's name](loads/new-machine-speaks-for-a-cut-off-one.md)
- [Long after a restore, a failed swap was not undone](loads/no-restoration-after-restore.md)
- [Beside an old gateway that was cut off, a reload never ended](loads/old-gateway-holds-a-drain.md)
- [After `rollback --old-hosts`, a standby that the plan named was struck from it](loads/old-hosts-rollback-loses-a-standby.md)
- [A short pause let a load that could not succeed take over](loads/pause-lets-a-load-take-over.md)
- [A pause of 35 s failed a healthy generation, and brought a removed ring back](loads/pause-undoes-a-removal.md)
- [A restored journal gave one placement number to two sets of hosts](loads/placement-number-twice.md)
- [`promote` inherited a deadline that had passed](loads/promote-inherits-an-old-deadline.md)
- [After a failed rollback, the loader loaded the rejected weights again](loads/rejected-weights-are-restored.md)
- [A repeated rollback did not join the first, and dropped a ring](loads/repeated-rollback-drops-a-ring.md)
- [A repeated rollback drops a ring that the first one drains](loads/repeated-rollback-drops-the-ring-it-drains.md)
- [A failed rollback, repeated, went one load further back](loads/repeated-rollback-goes-further.md)
- [`load` succeeded while a replaced gateway still served the old generation](loads/replaced-gateway-not-fenced.md)
- [A resend after a rollback got 429, or the rejected weights](loads/resend-after-rollback.md)
- [A resend drew other requests to a canary](loads/resend-draws-others-to-a-canary.md)
- [One resend kept a swap silent for its whole length](loads/resend-prolongs-a-swap.md)
- [Resends kept the drain of a dead ring open](loads/resends-hold-a-dead-drain.md)
- [A waiting amendment was made again after a loader's restart](loads/resent-change-is-made-twice.md)
- [A reset or a restart of an agent ended a drain](loads/reset-ends-a-drain.md)
- [`load` joined a generation whose files were gone](loads/resharded-source-is-joined.md)
- [A rollback during an amendment under `swap` dropped the ring that was being swapped](loads/rollback-drops-a-swapped-ring.md)
- [After an unload and a new load, `rollback` denied that any load had served](loads/rollback-forgets-weights-before-an-unload.md)
- [After one model's unload, `rollback` rolled the other back](loads/rollback-hits-another-model.md)
- [The rollback of a canary dropped the amendments of what served](loads/rollback-of-a-canary-drops-amendments.md)
- [A rollback did not use the rings that run](loads/rollback-on-wrong-rings.md)
- [A rollback onto drained hosts stopped all service](loads/rollback-onto-drained-hosts.md)
- [`rollback` started unloaded weights that had been loaded twice](loads/rollback-restarts-unloaded-weights.md)
- [A rollback or a restoration loaded the wrong weights](loads/rollback-to-rejected-weights.md)
- [A resend to a load that was rolled back got 429 from a gateway that had not heard](loads/rolled-back-resend-gets-429.md)
- [Conversations with the same opening cross to or from a canary together (open)](loads/same-opening-crosses-a-canary.md)
- [A second failed load brought rejected weights back](loads/second-failure-restores-rejected-weights.md)
- [The checker missed that a ring had returned, since a lost host kept its old stage](loads/checker-missed-a-returned-ring.md)
- [The simulator blamed a failed load for what an unload did](loads/simulator-blames-a-failure-for-an-unload.md)
- [A host that recovers after a load can get a stage of a ring that does not name it](loads/freed-host-joins-a-ring-unplanned.md)
- [A standby's failed read failed a later load of the same weights](loads/stale-failed-read-fails-a-load.md)
- [A standby's fault ended a restoration](loads/standby-ends-restoration.md)
- [In a drain, a standby that was in use got a second host's stages](loads/standby-in-use-taken-again.md)
- [A standby was refused while an old answer drained there, and nothing answered](loads/standby-waits-for-a-drain.md)
- [A load that never had all traffic for good counted as the standing one](loads/standing-load-that-never-stood.md)
- [SIGTERM to a host that was checking weights failed a load](loads/stopping-agent-blames-weights.md)
- [A swap stopped a ring for one whose link had failed meanwhile](loads/swap-checks-links-once.md)
- [A swap ended the finished streams of the only gateway](loads/swap-cuts-the-only-gateway-s-streams.md)
- [After 50 loads, a failed swap was not undone](loads/swap-not-restored-after-50-loads.md)
- [Under `swap`, a draining ring moved onto a host of the new generation](loads/swap-shares-a-standby.md)
- [A swap stopped the only ring that answered, and its failure was not undone](loads/swap-stops-the-only-ring.md)
- [A swap beside a dead ring answered nothing for a minute](loads/swap-waits-beside-a-dead-ring.md)
- [A swap round a lost head waited a minute for streams that nobody had](loads/swap-waits-for-streams-that-nobody-has.md)
- [A canary made a third generation on a host](loads/three-generations-on-a-host.md)
- [`unload` did not name a host whose former machine still had the stages](loads/two-machines-one-name.md)
- [The undo of an amendment withdrew a canary that answered everything](loads/undo-destroys-a-canary.md)
- [An undone amendment kept its limits](loads/undone-amendment-stays-in-force.md)
- [Two loads were undone needlessly, and one was not](loads/undone-for-the-wrong-reason.md)
- [The loader restored weights that were unloaded](loads/unloaded-weights-restored.md)
- [`rollback` started unloaded weights after a later load of them was cancelled](loads/unloaded-weights-returned-after-a-cancelled-load.md)
- [A new load took a host that had just been given up for a spare](loads/unproven-host-becomes-a-spare.md)
- [A stream whose client had left prolonged a swap's outage by 5 s](loads/left-stream-prolongs-an-outage.md)
- [An abandoned `load` call replaced a later load](loads/abandoned-call-replaces-a-later-load.md)
- [A checkpoint undid an operator's change of plan, and `replace` dropped a queued load](loads/checkpoint-undoes-a-change-of-plan.md)
- [A gateway's clone confirmed a load for the machine that it was copied from](loads/cloned-gateway-confirms-for-its-original.md)
- [`history` lacked an unload that only nodes remembered](loads/history-lacks-a-remembered-unload.md)
- [The first fix for the order of loads had holes](loads/holes-in-the-order-of-loads.md)
- [Once each host of a ring had been maintained, one lost gateway failed every load for a day](loads/maintained-ring-has-no-witness.md)
- [While a further load waited, a drain did not wait for a cut stream](loads/next-load-ends-a-cut-stream.md)
- [A queued load cancelled the way back, waited for ever, or lost its password](loads/one-rule-for-the-queue.md)
- [The arithmetic changed between BF16 and float32, and nothing said so](loads/precision-changes-unsaid.md)
- [`wait` skipped its checks for a load that another had followed](loads/result-of-a-superseded-load.md)
- [A rollback refused resumed streams on the very weights that it returned to](loads/rollback-refuses-its-own-weights.md)
- [`serving` was reported while a cut-off gateway used the old weights](loads/serving-ignores-a-silent-gateway.md)
- [New chats with worked examples kept getting the old weights](loads/worked-examples-keep-old-weights.md)
- [A prompt that could not start kept another generation's prompts waiting](loads/barred-prompt-starves-a-generation.md)
- [The checker missed two ways in which an operator ends a load](loads/checker-missed-two-unloads.md)
- [A rollback waited for an earlier generation's drain](loads/rollback-waits-for-a-long-drain.md)
- [The simulator's checker dated an unload too early](loads/the-checker-dated-an-unload-too-early.md)
- [The loader's count of a lease's day could wait for other work](loads/count-of-a-lease-waits-for-news.md)
- [The checker missed a dead host that a stage had moved to](loads/checker-missed-a-dead-host-of-a-move.md)

## The store and its leader

- [Accepting a clock's gap later looked like a restored backup](store/accepted-clock-gap-faked-a-restore.md)
- [`forget` dropped a later log whose node was down](store/forget-drops-a-later-log-that-is-away.md)
- [After a rotation, a start from an old disk disbelieved the later copy that it was reading](store/rotation-condemns-a-later-copy.md)
- [`recover` could go on from less than the log that it had shown, and erase that log](store/recover-goes-on-from-less-than-it-offered.md)
- [A recovery that another loader finished had no halt, no gap and no doubt about keys](store/cut-recovery-goes-on-in-silence.md)
- [After a blackout, one damaged member kept etcd down for good](store/damaged-member-keeps-etcd-down.md)
- [A bad sector in a cache, or in the log's first page, was never mended](store/bad-sector-is-never-mended.md)
- [A node that was away during `recover` stopped the loader when it returned](store/recovery-kept-the-era.md)
- [A backup halted again after its recovery](store/recovered-backup-halts-again.md)
- [Two loaders on a database's first image took turns for ever](store/two-loaders-on-a-first-disk-take-turns.md)
- [The check for an archiver missed one, and refused a safe quorum](store/archiver-check-misjudges.md)
- [An archiver of the log confirmed commits in the replica's place](store/archiver-confirms-for-the-replica.md)
- [An archiver of PostgreSQL's log stopped loads and keyed requests](store/archiver-taken-for-a-replica.md)
- [A base backup confirmed commits in a quorum](store/backup-in-a-quorum.md)
- [`backup` copied a damaged file, and could not finish on a slow link](store/backup-of-damage.md)
- [A base backup under another loader passed for a crash](store/base-backup-on-a-new-machine.md)
- [A restore with `rsync -a --checksum` passes for a restart](store/checksum-restore-goes-unnoticed.md)
- [A `chmod -R` made the store a copy, and a journal that was put back alone did not](store/chmod-makes-a-copy.md)
- [One generation number named two sets of weights after every disk was put back](store/copied-disks-reuse-generation.md)
- [A copied store reused a generation's number, and passed while few nodes knew better](store/copies-pass-as-restarts.md)
- [Four kinds of copy passed for the store itself](store/copies-that-passed-for-the-store.md)
- [A loader that reached no node gave the lead away only once](store/cut-off-leader-gives-way-once.md)
- [A leader that was cut off from every node kept the lead](store/cut-off-leader-keeps-the-lead.md)
- [A cut-off loader keeps the lead the second time](store/cut-off-loader-keeps-the-lead-again.md)
- [A backup copied a tenant's damaged name](store/damaged-tenant-name.md)
- [`status` advised deleting an assignment that then came back](store/deleted-assignment-comes-back.md)
- [After a lost journal, `drain` refused a real host](store/drain-refuses-real-host.md)
- [A dump under a running leader left every loader crashing](store/dump-doubles-the-ledger.md)
- [A dump that was restored under a running leader went unnoticed](store/dump-restored-under-a-leader.md)
- [After `recover`, an emptied gateway counted as another machine](store/emptied-gateway-is-a-stranger.md)
- [A leaked loader's key could retire every load after a rotation](store/ended-key-is-believed.md)
- [A host that was given up before `recover` never became a spare](store/given-up-host-forgotten.md)
- [The store did not fail over while a member ran 0.9.0](store/half-upgraded-store-does-not-fail-over.md)
- [A halted loader told the operator to accept a gap, and a test failed now and then](store/halt-asks-for-what-it-refuses.md)
- [A hung asynchronous replica stopped the loader, and `unload`](store/hung-asynchronous-replica.md)
- [Nodes needed 13 to 23 s to leave a hung leader behind a shared address](store/hung-leader-behind-one-address.md)
- [A flipped bit in the journal was believed](store/journal-flipped-bit.md)
- [A failed amendment is never undone if the journal is lost in its swap](store/journal-lost-in-a-failed-swap.md)
- [Loads and keys were confirmed that a replica lacked](store/lagging-replica.md)
- [A loader took the lead in the middle of `pg_restore`](store/leading-in-mid-restore.md)
- [A loader exited when its ledger's process died, and `up` left a store's member down](store/loader-ends-with-its-ledger.md)
- [Two loaders deposed each other for ever when the journal was slow to read](store/loaders-depose-each-other.md)
- [A journal that is lost under a fast clock is vouched for by later runs (open)](store/loss-under-a-fast-clock.md)
- [A failed amendment is not undone if the journal is lost in its swap](store/lost-journal-forgets-the-way-back.md)
- [A lost journal lost a move that had only begun](store/lost-journal-loses-a-begun-move.md)
- [A lost journal lost the history and the plans of ended loads](store/lost-journal-loses-history.md)
- [After a lost journal, the loader loaded weights that had been rolled back](store/lost-journal-restores-rejected-weights.md)
- [After a loss of the journal, a node that had been cut off vouched for runs that it never heard of](store/lost-journal-trusted-a-cut-off-node.md)
- [After a loss of the journal, a node that a live loader had turned away vouched for every run](store/lost-journal-trusted-a-node-that-was-turned-away.md)
- [With the replica down, loaders used up PostgreSQL's connections](store/lost-replica-uses-connections.md)
- [Four more copies passed for the store itself](store/more-copies-that-passed.md)
- [Three nearly full disks took the replicated store down](store/nearly-full-disks-empty-the-store.md)
- [A full btrfs killed the loader after every start](store/full-btrfs-kills-the-loader.md)
- [A primary that woke from a pause took the lead back, and confirmed commits were lost](store/woken-primary-renews-a-free-lock.md)
- [A dump from before an upgrade could not be restored in place](store/old-dump-over-an-upgrade.md)
- [After a restore, a generation that had been replaced answered again](store/old-journal-revives-generation.md)
- [An old primary could confirm commits while another was promoted](store/old-primary-confirms-in-a-promotion.md)
- [A primary whose port was cut off, while etcd heard it, was never replaced](store/partly-cut-primary.md)
- [A primary with no replica confirmed loads and keys](store/primary-confirms-alone.md)
- [A primary whose disk stalled or filled was never replaced](store/primary-with-a-failed-disk.md)
- [`recover` judged a store other than the one that mattered](store/recover-judges-the-wrong-store.md)
- [`recover` called off a move that had only begun](store/recovery-calls-off-a-move.md)
- [`recover` took down a ring whose host only the loader could not reach](store/recovery-drops-an-address.md)
- [`recover` could not keep a load that only hosts had heard](store/recovery-drops-what-only-hosts-heard.md)
- [An old snapshot goes unnoticed while no node in reach knows better (open)](store/snapshot-that-no-node-in-reach-outdates.md)
- [Quick steps of a rotation left the replicated store with no primary](store/quick-rotation-demotes-the-primary.md)
- [While halted, `status --check` hid an outage](store/halt-hides-an-outage.md)
- [Two rotations before `recover` lost the running load](store/two-rotations-before-recover.md)
- [Two rotations voided the hosts' copies of keys](store/two-rotations-void-copies-of-keys.md)
- [After a restore, a load completed while an absent gateway served a lost one](store/load-completes-beside-a-lost-ring.md)
- [After a loader's restart, a load waited for a gateway that had obeyed the recovery](store/load-waits-for-a-gateway-that-recover-had.md)
- [A replica whose files went back under its running member was promoted](store/old-files-under-a-running-member.md)
- [`promote` was confirmed though only one server had it](store/promote-is-confirmed-by-one-server.md)
- [`recover` stopped a canary that had been promoted since the backup](store/recover-stops-a-promoted-canary.md)
- [A recovery made a spare of a host that the operator had replaced](store/recovery-undoes-a-replace.md)
- [A repeated `recover` ignored its options](store/repeated-recover-ignores-options.md)
- [Other writers could use up the journal's reserve](store/reserve-taken.md)
- [After a restore, `rollback` loaded weights that had been rejected](store/restore-forgets-a-failed-rollback.md)
- [After a restore, `load` succeeded while a gateway that the journal lacked still answered](store/restore-forgets-gateway.md)
- [A restore undid an amendment of the standbys, with every node up](store/restore-mixes-standbys.md)
- [A restored PostgreSQL database passed for a promotion, or for a restart](store/restored-database.md)
- [After a restore, `rollback` loaded weights that had been unloaded](store/rollback-after-a-missed-unload.md)
- [After a restore, a rollback skipped a load](store/rollback-after-restore.md)
- [After a restore, a rollback skipped a load that the backup had as a canary](store/rollback-skips-load-seen-held.md)
- [Rotation left the replicated store open to a leaked folder](store/rotation-leaves-the-store-open.md)
- [Each step of a rotation restarted the members of the store](store/rotation-restarts-the-store.md)
- [After a rotation, the loader ignored proof of what its store had lost](store/rotation-silences-witnesses.md)
- [A second restart of the loader cancelled the jump in numbers](store/second-restart-repeats-a-generation.md)
- [Slow commits kept the loader's timers from running out](store/slow-commits.md)
- [A replica that lacked confirmed commits was promoted](store/stale-replica-is-promoted.md)
- [The member that the store waited for deleted its own data](store/awaited-member-wipes-itself.md)
- [The last primary led on a disk that lacked confirmed commits](store/primary-lacks-its-last-second.md)
- [Two crashes round a failover left no primary](store/second-crash-leaves-no-primary.md)
- [The old primary keeps the member with the later timeline from leading (open)](store/old-primary-outbids-the-later-timeline.md)
- [A store that was stopped in good order needed its last primary](store/stopped-store-needs-its-last-primary.md)
- [`load` said "saved", and `backup` succeeded, with the store's files gone](store/store-files-deleted.md)
- [Two restarts of PostgreSQL were taken for a restore](store/two-restarts-taken-for-a-restore.md)
- [A key got a second answer while the hosts with its copies were off](store/keys-of-a-gateway-forgotten-in-the-halt.md)
- [`recover` undid a share or an amendment that hosts had heard](store/recover-undoes-an-amendment-or-a-share.md)
- [`recover` stopped a ring that had returned under its old name](store/recover-stops-a-returned-ring.md)
- [A stopped gateway's mark did not count](store/stopped-gateway-s-mark-did-not-count.md)
- [After two rotations, marks counted neither for a store nor against it](store/two-rotations-drop-marks.md)
- [An `unload` or `undrain` that no node had heard was lost with the journal](store/unheard-command-lost-with-the-journal.md)
- [A member did not come back while its killed server was a zombie](store/unreaped-server.md)
- [After an upgrade, a lost store of keys went unnoticed](store/upgrade-hides-lost-keys.md)
- [A node that had lost its assignment vouched for a lost journal](store/witness-that-lost-its-assignment.md)
- [A node that could not store its assignments vouched for a lost journal](store/witness-with-a-full-disk.md)
- [`backup` exited with 0 and a corrupt file if the loader's disk was tight](store/backup-from-a-tight-disk-is-corrupt.md)
- [On PostgreSQL, a loader that no node could reach kept its turn](store/cut-off-loader-keeps-its-turn.md)
- [One damaged member stopped the replicated store](store/damaged-member-stops-the-store.md)
- [A damaged usage record in the loader's log was never mended](store/damaged-usage-record-stays.md)
- [One member's dead disk stopped the two sound members of etcd](store/dead-disk-stops-every-member.md)
- [A loader that died as a recovery began resumed its backup with no halt](store/death-in-a-recovery-skips-the-halt.md)
- [etcd's quota had no way out, and a long tail was slow or impossible to read](store/etcd-at-its-limits.md)
- [One flipped bit in the ledger's cache changed a final period](store/flipped-bit-changes-a-final-period.md)
- [One flipped bit in the log's index lost a load, and spoiled every copy](store/flipped-bit-hides-a-load.md)
- [A flipped bit in `assignment.json` or `pending.json` went unnoticed](store/flipped-bit-in-a-node-s-memory.md)
- [One flipped bit in the table of keys gave a key a second answer and bill](store/flipped-bit-loses-a-key.md)
- [Confirmed records vanished when two machines had one holder's name](store/former-machine-confirms-records.md)
- [After one failed commit on a full disk, the loader locked itself out](store/full-disk-locks-the-loader-out.md)
- [On PostgreSQL, holders with full disks were never replaced](store/full-holders-stay.md)
- [A change that was under way when the lead was lost got 504 for ever](store/keyed-call-never-gives-up.md)
- [A backup of a history that `recover` gave up erased bills from every copy](store/later-backup-releases-bills.md)
- [The ledger could read a former primary, and spoil the true log](store/ledger-reads-a-former-primary.md)
- [After a hung primary was replaced, the ledger waited for it for ever](store/ledger-waits-for-a-hung-primary.md)
- [A lost write passed the caches' page checksums](store/lost-write-passes-page-checksums.md)
- [A malformed log was never set aside](store/malformed-log-is-never-set-aside.md)
- [A passing read error set every sound copy of the log aside](store/passing-read-error-sets-copies-aside.md)
- [With PostgreSQL, a restored backup was ignored](store/postgres-ignores-a-backup.md)
- [`recover` judged by the loader's own disk](store/recover-overlooks-the-surviving-log.md)
- [`recover` took back changes that the nodes remembered, in silence](store/recover-takes-changes-back-in-silence.md)
- [The replicated store never formed on its machines' second addresses](store/second-address-stops-the-store.md)
- [A leader whose disk was full, dead or frozen never gave way](store/sick-leader-keeps-the-lead.md)
- [Unloaded weights started again under another loader](store/standby-s-unload-is-late.md)
- [A start waited for ever for one stalled or paused holder](store/start-waits-for-a-stalled-holder.md)
- [A loader with a turn on a former primary kept the nodes that dialled it](store/turn-on-a-former-primary-keeps-nodes.md)
- [`unload` waited while PostgreSQL was down or full](store/unload-waits-for-postgresql.md)
- [A zeroed sector in a copy of the log crashed its node at every start](store/zeroed-sector-crashes-a-node.md)
- [A standby applied an old `forget` whenever it next led](store/stale-forget-of-a-standby.md)
- [A loader that was killed in a backup kept a second copy of the log](store/killed-backup-leaves-its-copy.md)
- [The guide to `recover` had the latest log deleted](store/the-guide-deleted-the-latest-log.md)
- [`recover --take-back` did not foretell an outage](store/take-back-hid-an-outage.md)
- [A crash in mid-commit and a damaged rollback journal left a wrong cache](store/damaged-rollback-journal.md)
- [etcd logged its own version in the middle of a test](store/etcd-logs-its-version-during-a-test.md)
- [A slow etcd got a large commit again and again](store/large-commit-is-sent-again-and-again.md)

## Usage and bills

- [A backup vouched for an absent node's new disk](usage/a-backup-vouched-for-an-absent-nodes-new-disk.md)
- [A late log was dropped after a recovery or an upgrade](usage/a-late-log-was-dropped-after-a-recovery-or-upgrade.md)
- [A node that was absent at a recovery had no gap](usage/absent-node-after-recovery.md)
- [Two tenants share a name in CSV (open)](usage/two-tenants-share-a-name-in-csv.md)
- [Reports dropped an absent node's accepted gap if the backup had its run](usage/absent-node-in-the-backup.md)
- [Accepting a clock's gap reopened an exported period](usage/accepted-clock-reopened-an-export.md)
- [A backup copied ledger rows that no report could read](usage/backup-of-unreadable-rows.md)
- [A restored base backup lacked usage and said complete](usage/base-backup-with-no-later-load.md)
- [A gateway that returned blank after a store's loss opened a gap (open)](usage/blank-gateway-after-a-loss.md)
- [A cut body was billed for more than the piece that had begun](usage/cut-body-billed-ahead.md)
- [After a cut link, a request's own prompt was billed as cached](usage/cut-link-billed-own-rows-as-cached.md)
- [A damaged row of the ledger stopped the loader at every start](usage/damaged-ledger-row-stopped-the-loader.md)
- [A damaged total was in no status, and was backed up](usage/damaged-total-in-backups.md)
- [A report of no time closed the books over open gaps](usage/empty-report-closed-the-books.md)
- [Expiry dropped the usage of long answers, and of a paused loader](usage/expiry-dropped-live-usage.md)
- [Expiry read every request while a run was silent](usage/expiry-read-every-request.md)
- [A final period left before any node had stored its mark](usage/export-ahead-of-its-mark.md)
- [A final period was refused by another key while the hosts were off](usage/final-period-refused-by-another-key.md)
- [An exported period changed when its digest was lost with the store and the only gateway's disk](usage/export-digest-lost-everywhere.md)
- [A rebuilt ledger listed other accepted gaps for an exported period](usage/export-lists-other-accepted-gaps.md)
- [After a loader with a fast clock, every report was complete](usage/fast-clock-made-reports-complete.md)
- [Complete periods gained gaps that had nothing to do with them](usage/final-periods-reopened.md)
- [Full disks on most nodes stopped reports of periods that were already final](usage/full-disks-stop-final-reports.md)
- [A period that had not begun was complete](usage/future-period-was-complete.md)
- [A gateway's credential could book rows, or end a host's log](usage/gateway-could-book-rows.md)
- [A host's credential booked rows to another's ring](usage/host-books-to-another-s-ring.md)
- [A client that closed only its sending half got tokens that were not billed](usage/half-close-gets-unbilled-tokens.md)
- [A hedged request's own prompt was billed as cached](usage/hedge-billed-as-cached.md)
- [Text that the gateway held back and dropped was billed](usage/held-text-billed.md)
- [After a fast clock was set right, all new usage was dropped](usage/horizon-of-a-fast-clock.md)
- [A store that hung before it was lost left a needless gap](usage/hung-store-needless-gap.md)
- [A host that had no ring logged a request into a period that had closed without it](usage/idle-host-logs-into-a-closed-period.md)
- [An interrupted resend passed for a first sending that had expired](usage/interrupted-resend-billed-twice.md)
- [`usage --keep` could not relieve a full ledger](usage/keep-on-full-ledger.md)
- [A keyed request with `n` stated cached tokens that were not billed](usage/key-stated-a-count-that-was-not-billed.md)
- [A large usage report always failed on PostgreSQL](usage/large-report.md)
- [A whole log that came after the retention was dropped](usage/late-log-never-billed.md)
- [A late resend's rows counted twice](usage/late-resend-counted-twice.md)
- [A second restore billed exported usage again](usage/second-restore-bills-an-export-again.md)
- [A late log was in no bill if it reached a restored loader first](usage/late-log-is-read-before-its-delay.md)
- [The log of a gateway that restarted behind a partition was in no bill after a restore](usage/late-log-of-a-restarted-gateway.md)
- [A late resend added nothing to its bill](usage/late-resend-added-nothing.md)
- [A list's prompts count each other's rows as cached](usage/list-caches-itself.md)
- [Lists wait too long for the rows that their prompts share](usage/lists-wait-for-their-lenders.md)
- [The ledger could not read the tokens that 0.7.0 had logged](usage/logs-of-0-7-0-lost-their-tokens.md)
- [The resend of a stream that waited 40 s states another cached count](usage/late-stream-s-resend-states-another-count.md)
- [A report of a later period moves the usage that a rebuilt ledger awaits (open)](usage/later-report-moves-awaited-usage.md)
- [A call to the ledger was never given up](usage/ledger-call-hangs.md)
- [A left-out resend moved between exports](usage/left-out-resend-in-two-exports.md)
- [A long tenant's long list had no room in a gateway's memory file](usage/long-tenant-had-no-slot.md)
- [A lost journal gave a complete report without the runs that it had known](usage/lost-journal-forgot-runs.md)
- [Rows that were lost with a head were billed as uncached](usage/lost-rows-billed-as-uncached.md)
- [A store that was only moved refused an older release's exports](usage/moved-store-doubted-old-exports.md)
- [A starting node deleted a crashed gateway's counts](usage/neighbour-deleted-counts.md)
- [After an old dump was restored, a final export came out lower](usage/newer-tables-outlived-a-restore.md)
- [A resent list from before 0.9.0 gained rows](usage/old-list-gained-rows.md)
- [A request's own interrupted prefill was billed as cached](usage/own-prefill-billed-as-cached.md)
- [An export of many pages kept gaps that its digest had cleared](usage/paged-export-kept-gaps.md)
- [A moment with no free descriptor skipped a usage log for good](usage/passing-errors-taken-for-losses.md)
- [A paused leader kept PostgreSQL's ledger locked](usage/paused-leader-locks-ledger.md)
- [The random test of periods failed now and then, on a history that cannot happen](usage/periods-test-ran-rows-on-an-idle-host.md)
- [A preempted prompt lost its cached count](usage/preempted-prompt-lost-its-cached-count.md)
- [A prompt resend by id was never billed, once other details had expired](usage/prompt-resend-by-id-never-billed.md)
- [A rebuilt ledger changed periods that had been complete](usage/rebuilt-ledger-changed-complete-periods.md)
- [A rebuilt ledger refused a period that had left a late resend out](usage/rebuilt-ledger-counts-a-left-out-resend.md)
- [A rebuilt ledger dropped the log of a stopped host that returned days later](usage/rebuilt-ledger-dropped-a-stopped-hosts-log.md)
- [A rebuilt ledger gave other lines for an exported period](usage/rebuilt-ledger-gave-another-export.md)
- [A period with all its details was widened to its hour](usage/recent-period-widened.md)
- [Usage records could be read by every user](usage/records-readable-by-all.md)
- [A refused request stayed `unknown` in usage](usage/refused-stays-unknown.md)
- [Bytes that TCP had sent twice billed others that never left](usage/repeated-bytes-billed-after-a-reset.md)
- [A replay on a colder ring added the cached prompt to `rows`](usage/replay-added-to-rows.md)
- [A resend was counted twice once its first sending was forgotten](usage/resend-counted-twice.md)
- [A resend of a completed request raised its bill](usage/resend-raised-the-bill.md)
- [A resend stated another cached count than its bill](usage/resend-stated-another-count.md)
- [A resend under a loader with a slower clock took the first sending's bill back](usage/resend-under-slower-clock-unbilled.md)
- [A host's time with no ring outlived a wrong clock](usage/rest-outlives-a-wrong-clock.md)
- [Agents that restarted again and again stopped all expiry](usage/restarts-stop-expiry.md)
- [A store restored from a dump or a copied folder lacked usage, and the report said complete](usage/restored-dump-had-no-gap.md)
- [A stopping agent could give up rows that it had not logged](usage/rows-after-the-last-entry.md)
- [A second late resend reopened an exported period](usage/second-late-resend-reopened-a-period.md)
- [The last stage's second record died with its agent, and could kill it](usage/second-record-died-with-its-agent.md)
- [What a node served after its gap was accepted was not billed](usage/served-after-a-write-off.md)
- [One start with a slow clock made final periods incomplete](usage/slow-clock-gave-an-export-a-gap.md)
- [Storage that dropped unsynced writes lost usage, and the report said complete](usage/storage-dropped-writes-in-silence.md)
- [A gateway that started while its predecessor stopped never read that one's usage](usage/successor-ignored-its-predecessor.md)
- [Tokens in the gateway's socket were billed at an answer's end, a kill or a half-close](usage/unsent-ends-billed.md)
- [Tokens that never left the gateway's machine were billed](usage/unsent-tokens-billed.md)
- [An absent node that returned on an old disk had no gap](usage/absent-node-on-an-old-disk.md)
- [A rebuilt ledger drops a late log from the next bill](usage/rebuilt-ledger-dates-a-late-log-afresh.md)
- [Limits of usage that remain](usage/usage-limits-that-remain.md)
- [A zone after a date was read as a time of day](usage/zone-read-as-a-time.md)
- [After a recovery, a host that lost power has no gap of its own](usage/power-loss-under-a-recoverys-gap.md)
- [A look at a later period made a complete one short](usage/a-look-at-a-later-period-moved-rows.md)
- [The advice for an incomplete report led nowhere](usage/advice-named-a-gap-that-cannot-be-accepted.md)
- [After the loss of every copy, bills can change, come twice or lack a name (one part fixed)](usage/bills-after-the-loss-of-every-copy.md)
- [On a busy cluster, a clock that went back by a minute made no gap](usage/busy-cluster-hid-a-clock-step.md)
- [A generation that was loaded under a fast clock lost its name and its gaps](usage/fast-clock-left-a-generation-nameless.md)
- [The manual's formula for rows was wrong for scoring with several choices](usage/formula-for-scoring-with-choices.md)
- [The gap of a full /dev/shm ended while its sessions still went unrecorded](usage/full-shm-gap-ended-too-early.md)
- [A large entry made a hole in a healthy log](usage/large-entry-tore-the-log.md)
- [A log that comes over 35 days after its gap was accepted is not billed (narrowed)](usage/log-after-35-days.md)
- [What the ledger heard of a lost commit outranked the journal](usage/lost-commit-outranked-the-journal.md)
- [Rows that no log had were billed as cached](usage/lost-rows-billed-as-cached.md)
- [A paused loader forgot which streams were running](usage/paused-loader-forgot-running-streams.md)
- [A resend moved a billed request to the flex tier](usage/resend-moved-a-bill-to-flex.md)
- [A resumed list of prompts had repeats that ran only once](usage/resumed-list-lost-its-cached-counts.md)
- [A killed node lost its newest counts with its /dev/shm (fixed for hosts, and narrowed for gateways)](usage/running-rows-were-lost-with-shared-memory.md)
- [After going back to 0.14.0, a crashed run's folder was never removed](usage/folder-outlived-going-back.md)
- [One unreadable spare file kept a crashed run's gap open](usage/unreadable-spare-file-kept-a-gap-open.md)
- [A cell's ledger booked without a pause, and past its capacity its details grew](usage/busy-ledger-never-paused.md)
- [The ledger's process crashed as its loader's turn ended](usage/ledger-crashed-as-its-turn-ended.md)
- [`usage --by request` lists one request under two names (documented)](usage/one-request-under-two-names.md)
- [Under a slow clock, a final period had not ended](usage/slow-clock-called-a-final-period-unfinished.md)
- [A day that had not ended was exported as complete](usage/unfinished-day-was-complete.md)
- [Flex work that waited in its gateway was never billed](usage/waiting-flex-work-never-billed.md)
- [What a node did after it was written off was in no gap](usage/work-after-a-write-off-is-in-no-gap.md)

## Resends and idempotency keys

- [A hole for a copy stopped new keys](resends/a-hole-for-a-copy-stopped-new-keys.md)
- [A key log that could not begin passed for whole](resends/a-key-log-that-could-not-begin-passed-for-whole.md)
- [A damaged `keys.sqlite` was in no `status`, and moving it away gave a key a second answer](resends/damaged-keys-file.md)
- [After `recover`, a dead host kept all new keys refused](resends/dead-host-kept-new-keys-refused.md)
- [A key log that was deleted in use passed for whole](resends/deleted-key-log.md)
- [After a loss of the store, an expired key could beat a later binding of the same key](resends/expired-key-beats-its-successor.md)
- [A gateway's fast clock deleted its key log, which still passed for whole](resends/fast-clock-deleted-the-key-log.md)
- [One start of the loader with a fast clock expired keys at every gateway](resends/fast-loader-clock-expired-keys.md)
- [A resend by completion id ignored `Ringserve-Generation`](resends/header-ignored-in-resend.md)
- [A loader's restart left a hole in a gateway's copy of the keys](resends/key-copy-cut-off.md)
- [A lone gateway's key got a second answer when both disks were lost](resends/key-lost-with-a-lone-gateway.md)
- [A key that the store and its gateway both lost got a second answer](resends/key-lost-with-store-and-gateway.md)
- [A key that was lost with the store and the only gateway got a second answer](resends/key-lost-with-the-only-gateway.md)
- [A key that is used again after a week has two bills (open, but it now has a gap)](resends/key-used-again-after-a-week.md)
- [A resend by key got 429 in a swap](resends/keyed-resend-in-a-swap-gets-429.md)
- [A step of the loader's clock billed keyed requests twice, or not at all](resends/keys-dated-on-another-clock.md)
- [A dump that was restored under a running loader left keys with two answers](resends/keys-in-a-half-restored-dump.md)
- [Keys that were lost before an upgrade's first start went unnoticed](resends/keys-lost-before-an-upgrade.md)
- [After a failover of PostgreSQL in a canary, its promotion stopped keyed requests](resends/keys-refused-after-a-failover-in-a-canary.md)
- [A long stream could not be resumed under a small `--keep`](resends/long-stream-could-not-be-resumed.md)
- [A key got a second answer while the gateway that had it was silent](resends/lost-key-silent-gateway.md)
- [Key logs that a power cut had shortened passed for whole](resends/power-cut-shortened-the-key-logs.md)
- [A promotion ended the wait for keys that an earlier loss had begun](resends/promotion-ends-the-wait-for-keys.md)
- [A resend by the client's own key first ran on the newer generation](resends/resend-runs-on-newer-generation.md)
- [A resend with another label or `model` was answered](resends/resend-with-another-label.md)
- [A resend with another `cache_salt` was answered](resends/resend-with-another-salt.md)
- [After a lost store, a host that returned stopped every keyed request](resends/returning-host-holds-keys.md)
- [A new store dropped keys that a slow clock had dated](resends/slow-clock-loses-keys.md)
- [A key that was never answered got 410](resends/unanswered-key-gets-410.md)
- [A gateway whose disk fails refuses keyed requests (open)](resends/failed-disk-refuses-keys.md)
- [A key gets 410 if its gateway died between binding and answering (open)](resends/key-of-a-gateway-that-died-unanswered.md)
- [The last second's keys could be lost with no mark to show it](resends/last-keys-have-no-mark.md)
- [After a fast clock is corrected, no begun stream can be resumed](resends/corrected-clock-refuses-every-resume.md)
- [A stream with a copy was decoded again](resends/copy-dropped-while-the-link-was-full.md)
- [A resumed stream was refused after waiting for a minute](resends/resumed-stream-refused-after-its-wait.md)
- [A lowered `sessions` made a begun stream's resume a 400](resends/lowered-sessions-refuse-a-resume.md)
- [After `recover` and a move, one resumed stream filled its gateway's memory](resends/resume-after-a-recovery-fills-the-memory.md)

## The gateway

- [A key removed in place worked while lines were appended](gateway/appends-put-off-a-revocation.md)
- [Behind nginx, a rolling restart of the gateways gave 502s](gateway/nginx-bars-every-gateway.md)
- [The balancer never used a gateway that had a new address](gateway/balancer-keeps-an-old-address.md)
- [Long conversations fell from 90% good to under 20%, with no fault](gateway/long-conversations-cliff.md)
- [A keys file that kept changing revoked nothing](gateway/busy-keys-file.md)
- [`echo` with `n` froze a gateway, and passed its bound on memory](gateway/echo-passed-the-memory-bound.md)
- [An emptied keys file never revoked its keys](gateway/emptied-keys-file-never-revokes.md)
- [The first ring that was back got every request that had waited](gateway/first-ring-back-gets-everything.md)
- [A forbidden origin was answered if it had a key](gateway/forbidden-origin-with-a-key.md)
- [Limits of gateways and credentials that stay](gateway/gateway-is-trusted.md)
- [One gateway's read of a new keys file hid its writer from another](gateway/gateways-hide-a-keys-file-s-writer.md)
- [Requests that a gateway had held passed `sessions`](gateway/held-requests-pass-limits.md)
- [Callers with no key filled a gateway's memory](gateway/keyless-bodies.md)
- [A revoked key worked while any process had the keys file open for writing](gateway/keys-file-held-open.md)
- [A gateway that did not own its keys file took a writer's pause for its end](gateway/keys-file-of-another-user.md)
- [A broken keys file ended all rereading, and a half-saved one locked tenants out](gateway/keys-file.md)
- [Keys that came from a pipe were revoked 0.7 s after the start](gateway/keys-from-a-pipe.md)
- [With no ring left, requests waited 13 s against a stated 5](gateway/killed-agent-outlasts-the-stated-wait.md)
- [One tenant's large documents got another's prompts refused](gateway/large-documents-starved-a-tenant.md)
- [A very long tenant name ended the gateway](gateway/long-tenant-name.md)
- [A made-up event id escaped refusal for load](gateway/made-up-event-id.md)
- [Chats of many short messages froze the gateway](gateway/many-messages-freeze-the-gateway.md)
- [A local proxy showed every tenant's metrics to strangers](gateway/metrics-behind-a-proxy.md)
- [A 400 for a missing field had no `param`](gateway/missing-field-has-no-param.md)
- [A gateway on a busy machine refused requests in a passing surge](gateway/passing-surge-was-refused.md)
- [Readers of a keys file could hide its writer](gateway/readers-hide-a-keys-file-s-writer.md)
- [`replace` cut the answer of a gateway that was cut off from the loader](gateway/replace-cuts-unheard-gateway.md)
- [A burst of replays dropped the gateway's link, for ever](gateway/replays-drop-the-link.md)
- [Requests took gigabytes against a bound of 512 MiB](gateway/request-memory.md)
- [A gateway that every ring had shut out still passed `/health`](gateway/shut-out-gateway-stays-healthy.md)
- [A slow reader's answer was cut, and looked complete behind nginx](gateway/slow-readers-cut.md)
- [A slow save that began with new keys locked out the unchanged ones](gateway/slow-save-of-new-keys.md)
- [Valid keys got 401 while the keys file was being written](gateway/slowly-saved-keys-file.md)
- [A localhost page was refused, and repeated header fields were not counted](gateway/small-http-departures.md)
- [A steady reader of about 2 KB/s is dropped (open)](gateway/steady-reader-looks-idle.md)
- [SIGTERM cut answers that clients were still reading](gateway/stop-cuts-unsent-answers.md)
- [A stopping gateway ended streams that only waited for their link](gateway/stopping-gateway-ends-paced-replays.md)
- [A stopping gateway gave up on a request in under a second](gateway/stopping-gives-up-early.md)
- [A request that waited to be parsed had no time limit](gateway/unparsed-body-waits.md)
- [A request's wait followed rings that could not answer it](gateway/waits-by-other-rings.md)
- [What a stolen credential can still do](gateway/what-a-stolen-credential-keeps.md)
- [A gateway that was paused through a reload said that no model was loaded](gateway/woken-gateway-says-no-model.md)
- [A truncated credential gives no warning (open)](gateway/truncated-credential-gives-no-warning.md)
- [A revocation takes over a second with 30,000 tenants (open)](gateway/slow-revocation-with-many-tenants.md)
- [A stopping gateway could reset one connection](gateway/closing-port-resets-a-connection.md)
- [With gateways far from the ring, chats changed sides of a canary](gateway/far-gateways-move-a-chat-off-its-canary.md)
- [Flex work that had not begun got weights that were rolled back](gateway/flex-queue-gets-rejected-weights.md)
- [A gateway grew with every reload while flex work waited](gateway/flex-queue-grows-with-reloads.md)
- [A long flex queue saturated its gateway, and a long flex prompt could start again for ever](gateway/flex-queue-saturates-its-gateway.md)
- [A begun flex stream ended early, and a keyed queue kept a drain open](gateway/flex-streams-and-drains.md)
- [Four holes in the fixes to keys and limits](gateway/holes-in-the-fixes-to-limits.md)
- [A key with `models` could not use its listed default, and was told of other models](gateway/limited-key-has-no-default-model.md)
- [Long prompts in line for a link got `no_ring` while their ring served](gateway/no-ring-in-line-for-a-link.md)
- [Raising a tenant's rate did not let it back in](gateway/raised-rate-keeps-a-tenant-out.md)
- [The rate counted some prompts twice, and flex work took all of it](gateway/rate-counts-prompts-twice.md)
- [With many tenants, each scrape stopped every stream](gateway/scrape-stops-every-stream.md)
- [Bodies in tiny chunks stopped every stream](gateway/tiny-chunks-stop-every-stream.md)
- [A gateway read its machine's id on its event loop](gateway/machine-id-was-read-on-the-loop.md)
- [A new tokenizer, or a body with very many values, pauses a gateway's streams](gateway/long-calls-pause-streams.md)

## Admission and tenants' shares

- [A tenant's new requests take the places of its cut streams](admission/cut-stream-loses-its-place.md)
- [In a reload, a tenant's flex work got all its other requests refused](admission/a-drain-s-flex-work-shuts-its-tenant-out.md)
- [Three ways in which a resumed stream lost its place](admission/resumed-streams-are-refused.md)
- [Conversations that return in a fixed order all missed a full cache](admission/fixed-order-misses-the-tier.md)
- [A stream whose connection broke was decoded again](admission/cut-stream-is-decoded-again.md)
- [The one door sheds tenants that are within their shares](admission/one-door-sheds-the-wrong-tenants.md)
- [A flood takes the shares of many tenants](admission/a-flood-takes-the-shares-of-many.md)
- [A burst of short prompts froze the head](admission/burst-freezes-head.md)
- [A canary doubled a tenant's limits](admission/canary-doubles-limits.md)
- [Choices of a long cached prompt froze the head](admission/choices-of-long-prompts-freeze-head.md)
- [In a full cache, a request's choices kept each other waiting for a minute](admission/choices-wait-for-each-other.md)
- [A reload of a crowded ring refused every new request](admission/crowded-reload-refuses-everyone.md)
- [A tenant within its limit got 429 beside a canary](admission/ended-session-still-counts.md)
- [One request that lacked room blocked all tenants](admission/lack-of-room-blocks-all.md)
- [Answers that take turns on a slow ring pause for many minutes](admission/long-pauses-on-a-slow-ring.md)
- [One long prompt shut out short ones](admission/long-prompt-shuts-out-short-ones.md)
- [Two long prompts took another tenant's share](admission/long-prompts-take-anothers-share.md)
- [The longest silence cut and refused sound requests](admission/longest-silence-cuts-sound-requests.md)
- [Thousands of tenants nearly stopped the ring](admission/many-tenants-stop-ring.md)
- [Shares of the cache did not hold in a live move](admission/no-share-in-live-move.md)
- [A prompt that was paused in mid-step crashed the head](admission/paused-prompt-crashes-the-head.md)
- [Two long prompts kept another tenant out of the cache](admission/pressed-prompts-keep-the-cache.md)
- [A ring that had slowed refused streams after their 200](admission/refusal-after-the-status-line.md)
- [An accepted list was ended part way](admission/accepted-list-ended-for-memory.md)
- [A long prompt delayed the refusals of a full ring](admission/long-prompt-delays-refusals.md)
- [Some first tokens are later than they were in 0.7.0](admission/late-first-tokens.md)
- [First tokens stay late after losses near capacity](admission/late-after-losses.md)
- [Refusals went on for four minutes after a small crowd](admission/refusals-outlast-a-small-crowd.md)
- [A request that was repeated often froze the head later](admission/repeated-request-freezes-head.md)
- [Two rings passed a prompt to and fro for ever](admission/rings-pass-a-prompt-round.md)
- [A head on another host gave a tenant a second allowance](admission/second-allowance-on-another-host.md)
- [In a reload, a light tenant had its share of only one generation's microbatches](admission/share-of-one-generations-microbatches.md)
- [Requests could be silent without bound](admission/silences-without-bound.md)
- [A ring that missed its token gap reported spare capacity](admission/slow-ring-reports-spare-capacity.md)
- [One tenant's streams took another's share of prefill](admission/streams-take-prefill.md)
- [One tenant's own turns shut another out of the cache](admission/turn-takes-another-tenants-share.md)
- [Turns in a full cache did nothing but replay](admission/turns-thrash.md)
- [Two floods shut a third tenant out](admission/two-floods-shut-out-third.md)
- [A tenant with prompts in two generations had two shares of the prefill](admission/two-generations-two-shares.md)
- [Two long prompts shut out another tenant](admission/two-long-prompts-shut-out-a-tenant.md)
- [An answer that waited for its turn got short prompts refused](admission/waiting-turn-refuses-short-prompts.md)
- [A resting list got its tenant's other lists refused](admission/resting-list-shuts-out-others.md)
- [On an overloaded ring, a cut stream was refused when it resumed](admission/cut-stream-is-shed-on-a-busy-ring.md)
- [Flex work multiplied a tenant's `sessions` and `cache_rows`](admission/flex-multiplies-a-tenants-limits.md)
- [A burst from 1,500 tenants stalled the head, and its healthy host was replaced](admission/many-tenants-stall-the-head.md)
- [When a ring got a new first host, the old head starved new prompts](admission/new-first-host-starves-new-prompts.md)
- [Streams got their 200 after 40 s, and then `overloaded`](admission/overloaded-after-a-200.md)
- [A fixed pool of clients stayed refused for minutes after a slow stage had recovered](admission/refusals-outlast-a-slow-stage.md)
- [With a short `stall_s`, a reload cut begun flex streams](admission/reload-cuts-begun-flex-streams.md)
- [A replay and a queued prompt waited for each other for a minute](admission/replay-waits-for-a-barred-prompt.md)
- [After a lost host, one tenant's short prompts stopped every stream](admission/resumed-prompts-pass-all-streams.md)
- [One tiny prompt of another head slowed every stream for 10 s](admission/another-heads-prompt-slows-streams.md)
- [Many tenants hid an overload, and slowed each other's streams](admission/many-tenants-hide-an-overload.md)
- [After two losses, prompts were refused just before their turn](admission/refused-just-before-their-turn.md)
- [Replays waited behind the prompts of hundreds of tenants](admission/replays-wait-behind-many-tenants.md)
- [A ring with one slow layer a stage missed its gap for nearly every stream](admission/stages-of-one-slow-layer.md)
- [A ring with a slow stage and stalls refused nearly every request](admission/stalls-hide-a-slow-stage.md)

## Hosts, standbys and moves

- [A sound host was replaced because its cost had a knee](hosts/a-knee-passed-for-slowness.md)
- [The checker missed that a later generation had freed a host](hosts/checker-missed-a-freed-host.md)
- [A repeated `replace` left a waiting load on the old host](hosts/repeated-replace-spares-a-waiting-load.md)
- [A starved host's own stops excused its link](hosts/a-host-s-own-stops-excused-its-link.md)
- [A stand-in of one generation got a stage of another that did not name it](hosts/stand-in-passed-for-a-returned-host.md)
- [An agent that crashed in a callback logged nothing](hosts/agent-crash-not-logged.md)
- [A host that damaged its rows had the next host moved](hosts/bad-memory-blames-the-next-host.md)
- [The memory checksum missed bits 14 and 31 flipping together](hosts/checksum-misses-two-bits.md)
- [A full btrfs still killed stages in a compressed folder](hosts/compressed-btrfs-killed-a-stage.md)
- [Damage to the block that a stream was filling got a good checksum](hosts/damage-in-open-block-was-sealed.md)
- [A failed `replace` moved a ring that waited](hosts/failed-replace-moves-waiting-ring.md)
- [A full btrfs killed a stage](hosts/full-btrfs-killed-a-stage.md)
- [A host that only an earlier plan named became a spare](hosts/host-of-an-earlier-plan-becomes-a-spare.md)
- [A host that came straight back with an empty disk got no standby](hosts/host-that-fetches-again-gets-no-standby.md)
- [A live move swamped the head](hosts/live-move-swamps-head.md)
- [A ring's only host that dropped large packets was never moved](hosts/lone-host-drops-large-packets.md)
- [A ring's only host kept its moved stages when it woke with no loader](hosts/lone-host-keeps-stages.md)
- [A long lease kept a ring's only host from being replaced](hosts/lone-host-long-lease.md)
- [A pause of over a minute ran rows again](hosts/long-pause-breaks-links.md)
- [Memory that changed under a running stage gave a wrong answer](hosts/memory-changes-under-a-stage.md)
- [Lowering `mirror_rows` freed nothing](hosts/mirror-stays-large.md)
- [A live move cut a preempted answer](hosts/move-cuts-preempted-answer.md)
- [A move to a dead host held up the standby](hosts/move-holds-up-standby.md)
- [`replace` handed a working ring to a host whose link had failed meanwhile](hosts/move-onto-a-cut-host.md)
- [A stage could not start on a full disk once the spare records were used](hosts/no-spare-record-on-a-full-disk.md)
- [Before Linux 6.15, a ring stayed down long after a cut](hosts/old-kernel-after-a-cut.md)
- [Faults of hosts that stay open, and why](hosts/open-in-health.md)
- [The same lines on other pages were refused as changed](hosts/pages-in-a-digest.md)
- [After all hosts had slowed, a reload moved one of them](hosts/reload-singles-out-a-host.md)
- [While a `replace` loaded its stages, a lost host got no standby](hosts/replace-holds-up-a-standby.md)
- [A host that an operator had replaced became the standby of a plan that left it out](hosts/replaced-host-becomes-a-spare.md)
- [A spare that an operator had replaced stayed a standby](hosts/replaced-spare-stays-a-standby.md)
- [Agents' memory rose with every reload](hosts/retired-heads-stay-in-memory.md)
- [Plain traffic got a healthy last host moved](hosts/sampling-counts-as-slowness.md)
- [A shortage of processor time that all hosts shared was blamed on the heads](hosts/shared-shortage-blames-heads.md)
- [A low `hung_s` stopped a sound ring](hosts/short-hung-s-stops-ring.md)
- [Connections that said nothing used up a node's files](hosts/silent-connections.md)
- [A new loader or generation took a slow host for normal](hosts/slow-host-forgotten.md)
- [Three kinds of slow host were never found](hosts/slow-hosts-that-did-not-stand-out.md)
- [Stages moved to a host that the plan did not name](hosts/spare-that-no-plan-names.md)
- [One host's frozen disk stopped its ring, and a full one killed a stage](hosts/stalled-disk-stops-the-ring.md)
- [A link that stalled in a relay was never dialled again](hosts/stalled-link-is-never-redialled.md)
- [A stage that waited for a processor was called hung](hosts/starved-stage-called-hung.md)
- [While all hosts were starved, a dead one's standby was given up](hosts/starved-standby-is-given-up.md)
- [A host that kept stopping within its experts was never found](hosts/stops-within-experts.md)
- [Rows that were only in memory were lost with no gap](hosts/spilled-rows-lost-with-no-gap.md)
- [A hung keeper or parked process failed the next load](hosts/hung-helper-fails-the-load.md)
- [A parked process that hung cost a crashed stage its memory](hosts/hung-parked-process-costs-the-memory.md)
- [A stage that was stopped for `hung_s` was restarted](hosts/stopped-stage-is-restarted.md)
- [A stopped keeper or parked process failed the next load](hosts/stopped-helper-fails-the-load.md)
- [A standby with a stalled disk kept the next one out](hosts/stuck-standby-blocks-the-next.md)
- [A stage that stuttered was not left](hosts/stuttering-stage-stays.md)
- [A takeover and a stage's restart read the model's folder](hosts/takeover-reads-the-folder.md)
- [In a ring of two hosts, a head that refused connections was never suspected](hosts/two-hosts-refused-dial.md)
- [In a ring of two hosts, the sound one was given up](hosts/two-hosts-wrong-end.md)
- [A disk that turned read-only killed a serving stage](hosts/read-only-disk-kills-a-stage.md)
- [A frozen disk failed a load beside an idle standby](hosts/frozen-disk-fails-a-load.md)
- [A frozen disk took the standby that a lost host then needed](hosts/dead-disk-takes-the-standby.md)
- [After a disk was once full, any later crash of its agent was a gap](hosts/once-full-disk-makes-a-gap.md)
- [A disk that stalled again at once stopped its stage](hosts/second-stall-stops-a-stage.md)
- [A swap after a head's disk had frozen left the model down for a minute](hosts/dead-disk-head-holds-a-swap-up.md)
- [A host whose disk was stalled could be called recovered](hosts/dead-disk-called-recovered.md)
- [A flipped bit in a paused step's blocks, or in the rotary table, gave wrong answers](hosts/memory-that-no-checksum-covered.md)
- [In a live move, an old prefill step overwrote the new placement's cache](hosts/old-step-overwrites-a-moved-cache.md)
- [Nothing bounded how often one request could crash a stage](hosts/one-request-crashes-a-stage-for-ever.md)
- [A pause during a live move replayed every draining stream](hosts/pause-in-a-move-replays-streams.md)
- [A stage restarted for ever on the damaged weights that it shared](hosts/restart-takes-the-damaged-weights-again.md)
- [The host tier counted a place twice if one order named it twice](hosts/tier-counts-a-place-twice.md)
- [A dial that was cancelled as it succeeded left its link open](hosts/a-cancelled-dial-leaves-its-link-open.md)
- [Every event at a head walked all of its streams](hosts/every-event-walked-all-streams.md)

## Models, schemas and tools

- [Thinking that was asked for stayed off](models/asked-thinking-stays-off.md)
- [YaRN's attn_factor was applied, though the reference ignores it](models/attn-factor.md)
- [A plug-in's big-endian weights changed their values in a stage](models/big-endian-weights.md)
- [A number with bounds lost its exponent](models/bounded-number-loses-its-exponent.md)
- [A step of 65536 between two bounds ended in `model_error`](models/bounded-step-fails-in-the-answer.md)
- [A call with no opening brace passed for a mention](models/call-with-no-brace.md)
- [A chat's answer began with a stray space](models/chat-begins-with-a-space.md)
- [A class such as `[\s-']` was refused](models/class-with-space-and-hyphen.md)
- [Ordinary schemas timed out once each had a process of its own](models/cold-schemas.md)
- [A continued answer under a schema began its JSON again](models/continued-json-starts-again.md)
- [A continued answer that went on with `<think>` lost its text](models/continued-mention-hid-the-answer.md)
- [A costly pattern failed in one attempt and passed in another](models/costly-pattern-depends-on-attempt.md)
- [A draft call became a real one if its block began within a sentence](models/draft-after-a-colon.md)
- [A draft call became a real one if text came before the thinking](models/draft-call-after-text.md)
- [A draft in late or continued thinking was made](models/draft-in-late-or-continued-thinking.md)
- [An end token that was not special was sent as text](models/end-token-text.md)
- [A failover could end begun answers under costly schemas](models/failover-of-costly-schemas.md)
- [OpenAI's stream helpers counted a choice's first log probability twice](models/first-logprob-counts-twice.md)
- [48 strict tools with a `uri` field were refused](models/formats-in-many-tools.md)
- [Llama's templates showed an assistant's greeting as the user's words](models/greeting-shown-as-the-user-s.md)
- [A schema's impossible optional part ended an answer in 500](models/impossible-optional-part.md)
- [An `integer` with `enum` or `const` could be written `4.0`](models/integer-constant-with-a-fraction.md)
- [JSON that named a tool became a call](models/json-text-becomes-a-call.md)
- [Steps such as 1048576 were refused](models/large-steps-refused.md)
- [A late tool result was refused, or shown after another call](models/late-result-under-a-strict-template.md)
- [A folder's list of control tokens was ignored](models/listed-control-tokens.md)
- [Under a response format, calls and JSON were confused](models/llama3-call-escapes-schema.md)
- [Log probabilities spelled hidden thinking and stop strings](models/logprobs-spell-withheld-text.md)
- [A lookahead or a recursive definition still led into a dead end](models/lookahead-and-recursion-dead-ends.md)
- [Three formats took invalid text](models/loose-formats.md)
- [A tool that is not strict got 400 for sound numeric keywords](models/loose-tool-refused-for-a-number.md)
- [A malformed call was returned as sound, with no arguments](models/malformed-call-loses-its-arguments.md)
- [A malformed call raised in Anthropic's stream helper](models/malformed-call-raises-in-a-stream.md)
- [A mask could decide whether a model called a tool](models/mask-decides-whether-to-call.md)
- [Mask processes outlived their answers, and a killed one blamed the schema](models/mask-processes.md)
- [An answer that mentioned `<think>` lost its tool call](models/mention-of-think.md)
- [A repeated key counted towards minProperties](models/min-properties-repeats.md)
- [`multipleOf` let invalid numbers through](models/multiple-of-lets-invalid-numbers-through.md)
- [A stop token that a grammar needed was barred](models/needed-stop-token-was-barred.md)
- [A tokenizer's normalizer could make a control token of a user's text](models/normalizer-makes-a-token.md)
- [Parameters that may be null escaped a strict tool's schema](models/nullable-parameters.md)
- [A step or a bound led a model into zeros without end](models/number-led-into-endless-zeros.md)
- [A number near a bound gained a digit](models/number-near-a-bound-gains-a-digit.md)
- [A schema let a number run to `max_tokens`](models/number-ran-on.md)
- [A very intricate schema ended in `model_error`](models/intricate-schema-ends-in-an-error.md)
- [A continued message did not go on thinking](models/continued-thinking-stopped.md)
- [Half of a pair of calls passed for a sound answer](models/call-with-no-opening-marker.md)
- [A message that was continued after `<tool_call>` finished with `length`](models/continued-call-finished-with-length.md)
- [After a continued call, the next one passed for the whole answer](models/continued-call-dropped-from-a-pair.md)
- [A model that cannot think answered nothing after a `thinking` block](models/continued-thought-hid-the-answer.md)
- [A template that dropped a continued thought dropped its `<think>` too](models/dropped-thought-drops-the-tag.md)
- [A model whose tags are plain text starts a continued thought again](models/continued-thought-starts-again.md)
- [Numbers that a mask still mishandles (open)](models/numbers-that-a-mask-mishandles.md)
- [An overlapping oneOf was taken for anyOf in keys](models/one-of-in-keys.md)
- [A past `thought</think>answer` kept its thought in the prompt](models/past-thought-with-no-opening-tag.md)
- [A pattern's dot and white space were Python's](models/pattern-dot.md)
- [A pause of over 15 s made every stream under a schema replay](models/pause-replays-schema-streams.md)
- [A plug-in's 64-bit ids changed the prompt](models/plug-in-ids.md)
- [A plug-in's tokenizer passed its trial and then ended the gateway](models/plug-in-random-seed.md)
- [A plug-in with only load failed if it declared the protocol](models/plug-in-with-only-load.md)
- [A plug-in whose slice took no new attributes no longer loaded](models/plug-in-with-slots.md)
- [A prompt could depend on the gateway's random secret](models/prompt-depends-on-secret.md)
- [A quoted block lost a strict tool's call](models/quoted-block-loses-a-strict-call.md)
- [Reasoning did not reach templates that call it thinking](models/reasoning-as-thinking.md)
- [A chat gave tool results to the wrong calls](models/results-go-to-the-wrong-calls.md)
- [Logits drifted from transformers at long contexts](models/rotary-rates.md)
- [A number's bound above 2^53 was rounded outwards](models/rounded-bounds.md)
- [The search for impossible parts had a sound schema refused](models/schema-checks-pass-time-limit.md)
- [One schema could crash, block or exhaust a gateway](models/schema-takes-the-gateway.md)
- [Costly schemas held up every new schema in the last stage](models/schemas-block-the-last-stage.md)
- [Streams under a schema were silent for 25 s after a kill](models/slow-resumed-masks.md)
- [Four small slips in reading answers](models/small-slips-in-reading-answers.md)
- [A schema's mask steers some valid answers](models/steered-answers.md)
- [A stop string hid a waiting call](models/stop-string-hid-a-waiting-call.md)
- [A stop string within `min_tokens` was sent](models/stop-string-within-min-tokens.md)
- [A call's closing tag in `stop_token_ids` cut an `enum` that spelled it](models/stop-token-cut-an-enum.md)
- [A stop token cut JSON, with `stop`](models/stop-token-cuts-json.md)
- [A stop token made a call of a draft](models/stop-token-made-a-draft.md)
- [A template that edits text let a user forge a turn](models/template-joins-a-token.md)
- [Thinking that followed some text came back as content](models/thinking-after-text.md)
- [Thinking could not be turned off where the model opens it](models/thinking-off-ignored.md)
- [A panic in the tokenizer ended the gateway](models/tokenizer-panic.md)
- [Gateways with different versions of `tokenizers` gave different prompts](models/tokenizers-version.md)
- [A stop string that never matched put a special token in the answer](models/unmatched-stop-showed-a-special-token.md)
- [A result whose call was waiting got 400](models/waiting-result-was-refused.md)
- [A line break after a call forced another call](models/white-space-forces-another-call.md)
- [A long prompt overflowed a thread's stack](models/long-prompt-overflows-a-stack.md)
- [A thinking budget cut a character in two](models/thinking-budget-cuts-a-character.md)
- [A later block of thinking came back as content, even with thinking hidden](models/later-thinking-was-not-hidden.md)
- [`check` missed an unused head inside a spare copy](models/head-inside-a-spare-copy.md)

## Upgrades

- [After an upgrade, `check --hosts` predicted no goodput](upgrades/check-ignores-costs-after-an-upgrade.md)
- [A copy of a killed 0.6.0 loader's folder, put back in place, was not noticed](upgrades/copy-of-a-killed-loader-s-folder.md)
- [A gateway of 0.5.0 that never returned left no gap](upgrades/gateway-of-050-never-returns.md)
- [`load --keep-hosts` waited for ever for a loader of an earlier release](upgrades/keep-hosts-waits-for-an-older-loader.md)
- [A gateway of the last release answered a new generation with other prompts](upgrades/late-gateway-answers-new-generation.md)
- [An upgrade ended a canary whose host started late](upgrades/late-host-ends-a-renewed-canary.md)
- [A late resend that an earlier release left out was billed after the upgrade](upgrades/late-resend-billed-across-the-upgrade.md)
- [An upgrade was taken for a restore if the folder had once been moved](upgrades/moved-folder-taken-for-a-restore.md)
- [A new loader forgets an older gateway for a moment (open)](upgrades/new-loader-forgets-an-older-gateway-briefly.md)
- [A new loader forgot an older gateway that was restarting](upgrades/new-loader-forgets-an-older-gateway.md)
- [A late resend through a head of 0.6.0 was billed again](upgrades/older-head-bills-a-resend-again.md)
- [An older standby looked well to a gateway that dropped large packets](upgrades/older-standby-gets-no-probe.md)
- [A plain chat's completion id had two answers across an upgrade](upgrades/plain-resend-across-upgrade.md)
- [A rebuilt ledger dropped the tokens of a stream whose 0.5.0 gateway was killed](upgrades/rebuilt-ledger-drops-a-killed-050-stream.md)
- [A rebuilt ledger called 0.5.0's usage complete without a gateway's tokens](upgrades/rebuilt-ledger-ignored-050-gateways.md)
- [In an upgrade, an older gateway that had been restarting refused a true resend](upgrades/resend-to-a-restarting-older-gateway.md)
- [Across the upgrade, a resend with a name or several text parts got 422](upgrades/resent-chat-refused-across-the-upgrade.md)
- [After an upgrade, `rollback` kept the bad weights](upgrades/rollback-kept-the-old-default.md)
- [On an upgraded journal, a rollback loaded the current weights again](upgrades/rollback-on-upgraded-journal.md)
- [In a rolling upgrade, a sick gateway can get a sound head moved](upgrades/sick-gateway-moves-a-head.md)
- [After an upgrade, the same `up` brought back replaced weights](upgrades/up-after-an-upgrade.md)
- [`up` put the old weights back after the upgrade from 0.5.0](upgrades/up-reloads-after-upgrade.md)
- [An upgraded gateway changed a running generation's grammars](upgrades/upgrade-changed-grammars.md)
- [An upgraded gateway changed the grammars of a plug-in's running generation](upgrades/upgrade-changed-plug-in-grammars.md)
- [An upgraded gateway changed a running generation's prompts](upgrades/upgrade-changed-prompts.md)
- [An upgrade reopened periods if a backup had ever been restored](upgrades/upgrade-doubted-old-restores.md)
- [An upgrade could stop the ring that an unloaded rollback had left](upgrades/upgrade-drains-ring-after-unloaded-rollback.md)
- [The upgrade failed a plug-in's chats with strict tools](upgrades/upgrade-fails-plug-in-tool-chats.md)
- [`status` could not tell upgraded nodes from those of 0.6.0](upgrades/version-hides-an-upgrade.md)
- [Two tests ran copies of one stored cluster, and starved each other](upgrades/two-copies-of-a-stored-cluster.md)
- [The installers failed on a new Debian 12](upgrades/installer-needs-a-compiler.md)
- [An installer with `--only=agent` stopped its node](upgrades/installer-option-with-equals-sign.md)
- [After Ctrl-C, `deploy upgrade` could not go back](upgrades/interrupted-installer-cannot-go-back.md)
- [An upgrade from 0.10.0 fenced a long journal, and never converted it](upgrades/long-journal-is-never-converted.md)
- [A second upgrade from 0.10.0 preferred the first try's log](upgrades/second-upgrade-takes-a-stale-log.md)
- [With a slip in `url_file`, the installers stopped every loader and succeeded](upgrades/slip-in-the-url-stops-every-loader.md)
- [`deploy upgrade` stopped or restarted nodes with no drain](upgrades/upgrade-restarts-with-no-drain.md)
- [A stream that moved between the releases lost a log probability, or repeated its ids](upgrades/resumed-stream-changes-its-layout.md)
- [0.14.0's `batch` saved errors for lines that the new command had got answered](upgrades/older-batch-saves-errors.md)
- [The tests of stored clusters changed with the date](upgrades/tests-aged-with-their-stored-clusters.md)

## Commands

- [`export --any-name` kept the folder's old name](commands/any-name-stays-bound.md)
- [An argument that was not UTF-8 gave a traceback](commands/argument-not-utf-8.md)
- [`bench` ran Python files from a model's folder](commands/bench-imports-from-the-model.md)
- [`status` called a broken generation "serving"](commands/broken-generation-was-called-serving.md)
- [A canary's baseline included the traffic that it had slowed](commands/canary-baseline-included-its-harm.md)
- [A canary hid an outage from `status --check`](commands/canary-hides-an-outage.md)
- [`check` expected no outage from a swap that stopped all service](commands/check-misses-a-swaps-outage.md)
- [Ctrl-C during imports gave a traceback and no JSON](commands/ctrl-c-during-imports.md)
- [The hosts of a drained ring raised `RingserveNodeSilent`](commands/drained-rings-hosts-raise-an-alert.md)
- [A drill tested no tenant that has limits, and passed](commands/drill-and-table-keys.md)
- [`drill` takes a model's URL for a path (open)](commands/drill-makes-a-url-a-path.md)
- [Ctrl-C just after a save gave a traceback and no JSON](commands/early-ctrl-c.md)
- [Exit statuses, `--json` after Ctrl-C and `check` on a host departed from the manual](commands/exit-statuses-and-json.md)
- [An export by root left `cluster.json` unreadable to the nodes](commands/export-by-root-locked-out-nodes.md)
- [A swap that failed and was restored raised no alert](commands/failed-swap-raises-no-alert.md)
- [A web page or a proxy could read every tenant's metrics](commands/metrics-foreign-host.md)
- [A mistyped signed URL printed its signature](commands/mistyped-url-prints-its-signature.md)
- [An exported credential could be any node of its role](commands/nameless-credential-by-default.md)
- [A loader's restart showed a false outage on the page](commands/new-loader-showed-an-outage.md)
- [An amendment that another had overtaken exited 0](commands/overtaken-amendment-reports-success.md)
- [A `replace` that an unload overtook left no history](commands/overtaken-replace-is-not-in-the-history.md)
- [A `replace` that failed for one ring did not say that others had moved](commands/partial-replace-hides-what-moved.md)
- [A refused load replaced the source's password](commands/refused-load-replaces-the-password.md)
- [A repeated amendment did not wait for the old host's answers](commands/repeated-amendment-does-not-wait.md)
- [A repeated `undrain` failed](commands/repeated-undrain-fails.md)
- [A returned host was shown nowhere](commands/returned-host-was-not-shown.md)
- [Rings did not name their model](commands/rings-did-not-name-their-model.md)
- [Rotation left the monitor's token, HTTPS and some stores' certificates](commands/rotation-leaves-other-secrets.md)
- [Another model's load wiped a canary's comparison](commands/second-model-wiped-a-comparison.md)
- [`slow` refused `--reason`, though the manual lists it as a change](commands/slow-refuses-reason.md)
- [`status` called a new load retired](commands/status-calls-a-new-load-retired.md)
- [`status --check` exited 3 when no gateway could answer](commands/status-misses-no-service.md)
- [The time left rose in a rolling reload](commands/time-left-rose-in-a-rolling-reload.md)
- [Typos printed passwords and keys](commands/typos-print-secrets.md)
- [`up` after `recover` loaded its old plan over the weights that served](commands/up-after-recover-loads-the-old-plan.md)
- [`up PLAN` retired a model that the operator had loaded](commands/up-ends-another-model.md)
- [`up` never served again once its folder had moved](commands/up-in-a-moved-folder.md)
- [`up v7.toml` served v8 after an interrupted `up v8.toml`](commands/up-serves-interrupted-plan.md)
- [A failed `up` cut a running cluster off from its loader](commands/up-takes-foreign-folder.md)
- [`check --hosts` skipped memory for weights that the hosts had yet to fetch](commands/check-skips-unfetched-weights.md)
- [Running flex work was invisible on the live page](commands/flex-work-is-invisible-on-the-page.md)
- [The busiest tenants left out those with long or cancelled streams](commands/busiest-tenants-miss-long-answers.md)
- [A ring's use read over 100% while every answer was on time](commands/capacity-reads-over-100.md)
- [A canary's baseline had requests that an earlier canary had slowed](commands/baseline-has-an-earlier-canarys-requests.md)
- [One tenant's own limit read as an overload of the cluster](commands/own-limit-reads-as-overload.md)
- [Requests with several choices were missing from the token gap metric](commands/several-choices-have-no-token-gaps.md)
- [`history` failed for good once all loads added up to 16 MiB](commands/history-outgrows-its-message.md)
- [A repeated keyed `forget` acted again](commands/repeated-forget-acts-again.md)
- [A repeated `credentials rotate` skipped a step](commands/rotation-step-taken-in-silence.md)
- [The manual's `lm_eval` command got a 401](commands/scoring-snippet-sends-no-key.md)
- [A swap's time left ran out early, and then counted up](commands/swap-s-time-left-counts-up.md)
- [`bench` crashed if its meters started after a short window had ended](commands/bench-divides-by-an-empty-window.md)

## Weights and their sources

- [Any node's credential fetched all weights](weights/any-credential-fetches-any-weights.md)
- [A URL's expired credentials kept a model down](weights/expired-credentials-keep-a-model-down.md)
- [A bucket's settings were mixed up, or ended in a panic](weights/bucket-settings.md)
- [`check` deleted a running load's download](weights/check-deletes-a-download.md)
- [A `check` beside a `load` made it serve another source's model](weights/check-swapped-a-load-s-model.md)
- [Damage in the command's cache became the model](weights/damaged-cache-is-pinned.md)
- [Two releases with equal times and sizes passed for one](weights/equal-etags.md)
- [A power cut emptied the example's weights](weights/example-is-not-synced.md)
- [What a failed load had fetched was deleted](weights/failed-fetch-is-pruned.md)
- [A standby that was still fetching was chosen over a ready one](weights/fetching-standby-is-chosen.md)
- [A corrected netrc file was never read](weights/first-password.md)
- [A manifest that was published in a folder was ignored](weights/folder-ignores-its-manifest.md)
- [A manifest passed beside a new file that answered 403](weights/forbidden-file-passes.md)
- [A gateway could not get a file that no host had fetched](weights/gateway-could-not-get-a-template.md)
- [A grown file or a stray index was never mended](weights/grown-file.md)
- [A model that was republished during `load` served half old and half new](weights/half-old-half-new.md)
- [A source that sat half uploaded was loaded as it was](weights/half-uploaded-source.md)
- [Behind two equal mirrors, a half upload was loaded](weights/half-upload-behind-mirrors.md)
- [Bytes that were damaged on their way from a bucket were pinned](weights/damage-on-the-way-from-a-bucket.md)
- [Damage that is the same in both reads is pinned (open)](weights/same-damage-in-both-reads.md)
- [A file that one mirror lacked was left out of the model](weights/file-that-one-mirror-lacks.md)
- [The loader's hung disk stalled `load --manifest`](weights/hung-disk-stalls-a-manifest.md)
- [A folder that was put back was never offered](weights/late-folder.md)
- [A supplier that had not heard of a load denied having its weights](weights/leader-offers-an-older-generation.md)
- [`--manifest` missed that the model's link had been switched](weights/manifest-behind-a-link.md)
- [A right manifest was refused beside Git LFS pointers](weights/manifest-beside-pointers.md)
- [A manifest served a file that had been deleted](weights/manifest-missed-a-deleted-file.md)
- [`--manifest` waited 44 s in silence for a source behind a firewall](weights/manifest-waits-for-a-firewall.md)
- [Mirrors with different releases were served as one model](weights/mirrors-gave-a-mixed-model.md)
- [Mirrors with one ETag and time were mixed](weights/mirrors-with-one-etag.md)
- [A bucket that answers 403 for missing keys failed a load](weights/missing-key-is-refused.md)
- [A source with no hashes is read again by every command](weights/model-is-read-again.md)
- [An offline load took another tool's partial fetch](weights/offline-follows-another-tool.md)
- [A manifest of 0.8.0 missed files that had been added](weights/old-manifest-missed-new-files.md)
- [A source's short outage failed `load`, and the file started over](weights/outage-ends-a-download.md)
- [One host's outdated copy vouched for a stale manifest](weights/outdated-copy-vouches.md)
- [A power cut after a load lost the fetched weights](weights/power-cut-lost-fetched-weights.md)
- [A switched relative link passed a stale manifest](weights/relative-link-is-switched.md)
- [A load failed in 3 s while the host with the folder restarted](weights/restarting-holder.md)
- [After `check`, a `load` during an upload served half of each release](weights/second-try-mixes-releases.md)
- [A whole prefix was downloaded, a token's newline failed hosts, and a 405 was a missing file](weights/small-faults-of-sources.md)
- [A stale manifest served the old weights](weights/stale-manifest.md)
- [A damaged config or index stayed in the cache (open)](weights/damaged-config-stays-cached.md)
- [Standbys that could not reach the source failed a reload](weights/standby-without-access.md)
- [Two fetches filled one disk](weights/two-fetches-fill-a-disk.md)
- [A standby's full disk or bad link failed a load](weights/unfit-standby-fails-a-load.md)
- [Zeros that were stored as a hole counted as missing](weights/zeros-as-holes.md)
- [A plan whose source had gone could hardly be amended](weights/amendment-needs-its-source.md)
- [Three fetches failed though the weights could be had](weights/fetch-fails-while-it-could-go-on.md)
- [The weights for a rollback were lost with a replaced host](weights/rollback-lost-with-a-replaced-host.md)
- [A load failed if only a standby loader had the model's folder](weights/folder-on-a-standby-loader.md)
- [A host whose source hung did not ask its peers again](weights/hung-source-hides-the-peers.md)
- [New weights under an old manifest and the same validator were not noticed](weights/same-validator-kept-old-weights.md)
- [A standby with a slow link set the pace of every load](weights/slow-standby-sets-the-pace.md)
- [A starved host set the pace of its chain](weights/starved-host-sets-the-pace.md)

## Clients and transports

- [A cancelled async request ran on, and was billed](clients/cancelled-request-runs-on.md)
- [A stream that its caller closed was resumed and billed to its end](clients/closed-stream-is-resumed.md)
- [Behind two proxies, a cut stream looked complete](clients/cut-looks-whole-behind-two-proxies.md)
- [Node's `fetch` took a cut stream for whole](clients/fetch-takes-a-cut-for-whole.md)
- [A body that a Node caller cancelled ran on, and was billed](clients/node-cancelled-body-is-billed.md)
- [OpenAI's stream helper for Node kept only the last piece of the thinking](clients/node-helper-keeps-last-thought.md)
- [Event ids break clients that take every line for data](clients/event-ids-break-data-readers.md)
- [A forked worker's request hung](clients/forked-worker-hangs.md)
- [The headers named one generation, and another answered](clients/headers-name-another-generation.md)
- [The transport gave up without trying a healthy gateway](clients/no-second-failover.md)
- [The Node example ended a stream early with no error](clients/node-example-ends-early.md)
- [The transports hung up on a gateway that was stopping in good order](clients/stopping-gateway-is-abandoned.md)
- [A stream that loses its ring and its gateway is silent for minutes](clients/stream-that-loses-ring-and-gateway.md)
- [With `max_connections`, the transport took healthy gateways for dead](clients/full-pool-passes-for-a-dead-gateway.md)
- [The transports gave a stream up if `stream_resumed` came as a 409](clients/transport-gives-up-on-409.md)
- [After one 429, the transports waited for a hung gateway until the caller's timeout](clients/429-beside-a-hung-stopping-gateway.md)
- [Behind one proxy, a cut stream looked whole to OpenAI's Node client](clients/a-proxy-s-close-hides-a-cut-from-node.md)
- [An answer did not state its tier](clients/answer-does-not-state-its-tier.md)
- [`batch` changed model, or gave up most of a file, during a short outage](clients/batch-saves-errors-that-are-not-the-lines.md)
- [`batch` mixed two inputs, deleted a saved answer, and lost a line's id](clients/batch-spoils-its-files.md)
- [A `Control` stayed with a bad loader, and sent NaN as null](clients/control-stays-with-a-bad-loader.md)
- [A request that had its early 200 was not tried again](clients/early-200-ends-the-tries.md)
- [Flex work that could never fit got a 429, so `batch` never ended](clients/flex-work-that-never-fits-gets-429.md)
- [A trainer could not pair `logprobs` with `token_ids`](clients/logprobs-do-not-pair-with-ids.md)
- [`reference` broke a response over several lines](clients/reference-breaks-a-response-over-lines.md)
- [Streams died on a gateway that had lost the cluster, beside a sound one](clients/stream-stays-on-a-cut-off-gateway.md)
- [`batch` locked itself up at about 4,000 requests, and blamed a healthy gateway](clients/thousands-of-requests-starve-the-transport.md)
- [A cut within a write looked whole behind a proxy that hides cuts](clients/cut-within-a-write.md)
- [A keyed stream that had waited 40 s ended for good with `store_unavailable`](clients/keyed-stream-ends-after-its-200.md)
- [A `Control` kept the authority that it was made with](clients/control-reads-ca-once.md)
- [The example for Node took its own pause for a gateway's silence](clients/node-takes-its-own-pause-for-silence.md)

## Security

- [One malformed copy stopped every stream of its gateway](security/bad-copy-stops-every-stream.md)
- [A token of spaces opened the control API](security/blank-token-opens-the-control-api.md)
- [An edited completion id chose a held generation](security/edited-id-names-a-held-generation.md)
- [A leaked loader's key outlived every rotation](security/leaked-key-outlives-rotations.md)
- [A valid plan with many rings hung the loader, and could not be unloaded](security/many-rings-hang-the-loader.md)
- [A key with `models` saw other models' generations in `/metrics`](security/metrics-show-a-forbidden-model.md)
- [Small slips in a model's URL printed its secret](security/mistyped-url-prints-its-secret.md)
- [`deploy write` gave Prometheus another tenant's key](security/prometheus-gets-another-tenants-key.md)
- [A `release` token could end its model and serve another](security/release-token-swaps-the-model.md)
- [Waiting requests started long after their key was revoked](security/revoked-key-starts-waiting-work.md)
- [A 32 KB plan took a gigabyte of the loader's memory](security/small-plan-fills-the-loader.md)
- [Waiting calls of one token shut the loader's port](security/waiting-calls-shut-the-port.md)
