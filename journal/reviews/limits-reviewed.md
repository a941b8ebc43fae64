# The limits, reviewed

The reviewer is a model that wrote none of ringserve. It read each limit's entry and the promises as they stood at 0c798839, and the code
or tests of the doubtful ones. It ran about 30 tests that concern them, and each passed or failed as marked. It built no fix and ran no fault on real processes.
K numbers are from the round's list of known bugs, and ids such as S1 from its list of promises. Neither list is kept here.

"Impossible" means that two worlds look the same and need opposite acts. "Price" names the stronger promise that a fix would break.

## A fix is left to try

| Limit | The fix, and why the limit's argument does not rule it out |
|---|---|
| K1: an old snapshot of the store goes unnoticed | [The two worlds](../bugs/store/snapshot-that-no-node-in-reach-outdates.md) hold for an `unload`, which must succeed with any hosts down (B5). They do not hold for an export, which was final once the nodes in touch had its mark, even a minority: **always demanding half** would close that, and [has since been built](../bugs/usage/export-ahead-of-its-mark.md). Nor is a repeated number impossible to prevent: [that fix worked, and was undone](../bugs/store/checksum-restore-goes-unnoticed.md) for its ten-digit numbers |
| K24: a stream that loses its ring and its gateway is silent | **A third node could keep each transcript.** Nothing was built. It is a delay, and the answer and bill are right |
| K33: a stolen gateway credential plants keys | Binding a free key is a gateway's job, but overruling a binding after `recover` is not. **Signed logs, whose unsigned entries only refuse,** would end that. Its entry says "impossible", and also that these were not built |
| K76: a gateway whose disk fails refuses keyed requests | One attempt failed, since it allowed a second answer. **A second gateway's confirmed copy** is sound by the entry's own account. The gain is small, as that gateway could answer instead |
| K99: lost power or dropped writes lose rows | A destroyed disk is impossible to read. With the disk intact, **syncing each step's record** would keep a stage's rows, at [about 0.2 ms a stage and token](../bugs/usage/storage-dropped-writes-in-silence.md) on a quick disk. The other objection, that a stalled disk would stop every answer, lapsed when records began to spill to memory |

## Tried and failed

| Limit | Reason |
|---|---|
| K29: late thinking, or a second block, is content | After text, a block and an example of one are the same tokens. The review proposed the first block's rule for a block right after it. [That patch](../bugs/models/thinking-after-text.md) was built later, and lost the text of answers that begin by showing the tags |
| `loader` 7: a source with no hashes for ETags is read again | [The patch](../bugs/weights/model-is-read-again.md) let a stale manifest pass, and a load that leaves a tensor unread cannot know that it changed. So one read for each command is the price of refusing wrong weights, and "about one copy" (W4) stays broken. The further copy for new weights is not forced, and sparing it was not tried |

## The price of a stronger promise

| Limit | Promise | Reason |
|---|---|---|
| K13: `load` fails if a gateway and a whole old ring are lost | No older generation answers after a completed load (G1) | A lost pair and one that serves behind a cut look the same. The promises themselves describe this failure (G2) |
| K32: a refused keyed request has rows | Each executed row counts (B7) | The usual case is fixed, since a key is looked up before any row runs: `test_with_no_store_a_key_is_never_bound_and_its_request_is_refused_in_time`. If the store goes after that, the rows did run, and no token is billed |
| K44: a swap's ring waits for a drain on its standby | A drain finishes answers that progress (G20), and no device overfills (W10) | Only ending the drain or loading a second generation there would end the wait. The other half, a drained load that stayed wanted, is fixed: `test_a_load_that_fails_since_its_hosts_were_drained_takes_no_traffic_later` |
| K48: event ids break readers of only `data:` lines | Any stream resumes by `Last-Event-ID` (F14) | Both kinds of client send the same request, and four layouts were tried. Node's half is fixed: the case `close` of `test_node_sees_a_cut_behind_two_nginx_and_on_a_connection_that_closes` |
| K69: a gateway that restarts with no loader refuses after 60 s | A load completes 66 s after `forget`, and no older generation then answers (G1, G2) | It cannot know whether it was rightly forgotten while it was off |
| K74: a halted loader, or one that awaits marks, moves nothing | Such a loader starts nothing (S6, S7), so that unloaded weights stay unloaded (G13) | The absent nodes may know of an `unload`. Recovery from hosts' memories is back, if a gateway is known: `test_a_load_that_only_hosts_have_heard_survives_a_recovery` |
| K77: nothing moves with too few standbys, or if no host stands out | Only named hosts get stages (F8), and a wholly slow ring spends no standby (F10) | Moving only some stages lets no row through. The comparison that had been left untried is built: `test_two_hosts_leave_whose_ports_slow_most_of_the_links` |
| K90: a gateway and ring that are cut off serve old weights | Serving needs no loader (S1) | To them the cut is a loader's outage. No load completes meanwhile |
| K91: a hardware fault in mid-computation changes an answer | 12 stages on 6 hosts carry about 3,000 tokens/s (B13) | Only computing each step twice would show it. That halves a ring's 4,000, and a lasting fault would repeat itself |
| K93: two processes while a new machine has a cut-off one's name | A replacement needs nothing from the old machine (O10) | A dead machine never confirms, so waiting for it would keep every replacement out |
| K95: a rebooted node, and a move, wait for a loader | A node with an old disk catches up first (S9), and no command precedes its record (B3) | A rebooted node's disk may be an old copy, and a move is a command |
| K100: a ledger from 0.5.0 may lack a gap, or have a needless one | Closed periods keep their bytes through an upgrade (S13) | The account of a gateway that lost its log's end equals that of one which was only killed. A gap for both would reopen sound bills |
| K102: a trial proves little, and a swap's comes late | No device overfills (W10) | A swap's devices hold one generation, so nothing can be tried before the old one stops. Judging answers needs the operator's own standard, which is what a canary is for |

## Impossible

| Limit | The two worlds |
|---|---|
| K4: a fleet's usage lacked one request after 11 machines were lost | A lost machine had logged a last request, or had not, and the report must bill it in only one case. It named those machines as gaps. **That this was the cause is an inference:** the request was never traced |
| K22: a gateway that is forgotten while it runs serves old weights | To the gateway, the cut is a loader's outage, and it must serve (S1). To the loader, the pair is destroyed and forgotten, and the load must complete (G2) |
| K30: `thought</think>answer` keeps its thought | A thought that ends in mid-sentence has the bytes of an answer that mentions the tag, whose text must all reach the prompt (A11). After a sentence's end it is fixed: `test_past_thinking_with_no_opening_tag_is_the_template_s_to_drop` |
| K36: half of a keys file is obeyed | A writer has paused, or has revoked the rest and keeps the file open. The second must apply within a second. That an empty or broken file revokes nothing is itself promised (X7) |
| K70: a key that was never answered gets 410 | Its gateway died just before the first token left, or just after, when freeing the key would give a second answer. Where the gateway lives it is fixed: `test_a_key_that_was_bound_only_after_its_refusal_is_free_after_a_reload` |
| K92: a paused stage finishes its batch, and an isolated host keeps its stages | A pause can follow any check. An isolated host's stages are retired, or are still wanted and promised no replay (F6). No such row reaches an answer |
| K94: a lost store takes what no node heard | The loader was destroyed, or first took an `unload` that reached nobody. What is left is the same, and the first must serve on (S10). Usage that is on no disk cannot be read again |
| K96: a paused gateway tells its clients nothing | The pause is about to end, or is not. Nothing on a paused machine can act in either case, so only the client can leave |
| K97: a very slow reader is cut | It reads 2 KB/s, or nothing: TCP acknowledges nothing for over a minute in both. A longer wait only moves the threshold, and smaller segments were tried |
| K98: tokens lost in transit are billed | The connection broke before the client read them, or after. So with a kill beside the last write, though that write's 16 KiB is a choice |
| K101: a quoted `</think>` ends the thinking | The model closes its thought, or mentions the tag, with the same token |

None of these limits is wholly fixed.

## What the guarantees say now

The promises are frozen at 0c798839, so a limit that is new since then is an open bug. These are all the changes to
[the guarantees](../../docs/reference/guarantees.md), other than the names of tests. The five promises' own sentences are unchanged.

| Change | Verdict |
|---|---|
| A stalled network file system can lose a killed stage's rows with no gap | **A new limit,** against "counts survive the death of any process" (U2). It has since been [fixed](../bugs/hosts/spilled-rows-lost-with-no-gap.md), and the sentence is gone. A narrower loss remains, with its row, README line and expected failure |
| A stage waits for a stalled disk if `/dev/shm` is full, or if the disk takes no change and is neither ext4 nor XFS | **A new limit,** against "no stalled disk holds the others up" (F20). It now has its row, README line and expected failure, and this review took it out of the limits |
| A resend that outlives its details adds nothing to its bill | **A new limit,** against "a resent request gets the most tokens of its attempts" (U4). The old one counted rows twice. It had its row, README line and expected failure, and this review took it out of the limits |
| An export that a rebuilt ledger cannot repeat stays incomplete | Not weaker. It used to give other figures. Finality (U7) and "complete after `--accept`" (U8) collide here, and the refusal wins |
| A stop string may cut an answer under a schema | Not new: the promise had that limit (A13), on another page |
| A request with its own key gets 503 with no store | Not new: the promise had that limit (S1), on another page |
| Old copies of the store, lost keys, a key's 410, and a swap's last drain | Narrower than before |
| Three limits of schemas, and the restart on a full btrfs | Gone. What is left of the first three is in the known issues |

These two were open with no row. This review gave each a row and a README line. Each now has an expected failure too, and the first has been [narrowed](../bugs/store/primary-lacks-its-last-second.md).

| Bug | Promise |
|---|---|
| The replicated store's last primary is judged by a note that is up to a second old (`replicated/old_primary.py`). After a blackout, a disk that lacks only that second can lead. This is from reading, and is the rest of K26 | A member with an old disk catches up before it serves (S9) |
| In an `overlap` reload, a stream that is resumed [over 5 s after its connection broke](../bugs/loads/cut-stream-is-lost-in-a-reload.md) can get 410 | A resumed stream gets exactly the rest (F14) |

Other pages have changed too. The guide to weights now describes the further reads, which have a row, and W4's sentence stands.
`usage.md` now lets a list's prompts count each other's rows as cached, which has no row since that count stopped depending on timing.
The other changes to the guides were only skimmed.
