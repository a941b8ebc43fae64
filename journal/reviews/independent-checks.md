# Independent checks

The project's tests and its history checker share their authors' assumptions. So a model that wrote
none of the system checked it from the documents alone. A second one, which also wrote none of it,
[checked again](#the-second-check) once the code was finished, and [a third](#the-third-check) after the
last fixes. [A fourth](#the-fourth-check) checked release 0.2.0. [A fifth](#the-fifth-check) and
[a sixth](#the-sixth-check) also used separate machines, and the sixth was
[repeated](#the-sixth-check-repeated) on the final code of 0.3.0. [A seventh](#the-seventh-check) covered much of
what that left out, and [an eighth](#the-eighth-check) checked release 0.4.0 on one machine and on several.
These are model-run checks, not human audits.

## Method

The first four checks had their own recorder and judge, kept outside the repository, which import nothing
from ringserve:

- A stand-in written from its definition. It matches the 8 test vectors, and was compared with
  `ringserve reference` on edge cases. The check also writes the weights files itself.
- An HTTP and SSE client, beside the stock `openai` client.
- The process list from `/proc`, about every 100 ms, with `nodes.json` and the commands' `--json`.

Traffic was uneven: three tenants at 6:2:1, log-normal lengths, some prompts of thousands of tokens,
up to five turns, streamed and whole answers, stop strings that span tokens, `min_tokens`, seeds
beyond 64 bits, keys raced through gateways, resends by key and by id, and 10% hang-ups.

A random run draws its plans (one stage, one host, a host visited twice, 1-layer stages, tiny caches).
Two operators then load, hold, promote, abort, roll back, drain, slow and unload at once, while up to
three nodes are killed, paused, wiped or given an old state folder. Directed cases cover the rest.

## The promises, and how each was judged

| Promise | Judged by |
|---|---|
| 1. An answer equals the reference, and a cut one is a prefix of it | Every stand-in text, finish reason and token count recomputed |
| One generation an answer, named in the header and every chunk | Every response |
| Any split, cache hit or failover | Random splits; 61 layers in 1, 2, 7, 12 and 30 stages; SmolLM2 through two agents' deaths, against `ringserve reference` |
| Weights are pinned by content | A host with other, cut or missing bytes, under both strategies; a file overwritten with its time kept |
| No older generation after a complete `load` | Every request's send time, also with gateways and rings frozen across the load, and a machine replaced under its name |
| An old cache never meets new weights | No cached tokens after a reload across a frozen host |
| 2. A woken host runs no waiting batch | Its usage stays at 0, with the host, the agent alone or the stage alone frozen |
| A retired stage dies on a peer's word | The process list, with the loader dead |
| 3. No command before the journal | A loader whose writes fail starts no stage |
| No generation twice | Six loads at once; old, lost and recovered journals; unloads of unknown numbers up to 2^53 |
| Processes converge, and none is doubled | The process list against the plan and `status`, also after `up` was killed in mid-swap |
| A crashing load fails by name | A stage killed at every start |
| `unload` always succeeds, and names silent hosts | Repeated, with every host and the loader down |
| A node with an old or empty disk catches up | Old, wiped, truncated and zeroed state folders |
| Serving needs no loader or store | The loader frozen for 30 s; PostgreSQL frozen and killed under two loaders |
| 4. Every request ends, and errors have OpenAI's shape and `Retry-After` | Every request; all nodes frozen for 70 s; clients that read nothing for up to 85 s |
| A cut stream never looks whole | The stock client, while the ring, the generation, the gateway or `up` ends |
| A resend gets the same answer and id, or a refusal | Every key and id; 422 for six changed fields; an unseeded SmolLM2 answer |
| Overload is refused, `/live` holds, and `/health` fails with the last ring | 150 clients on a stage 5 times slower; a killed and a frozen host |
| Work stops for clients that left | Row counts stand still after a burst of 200 requests that hang up |
| 5. Each row counts once | Each request's rows between the promised bounds, and exact where no fault ran; each layer's total; every layer of a sample |
| Counts survive deaths, and a short report says so | A lost ledger or disk must give `complete: false`; deaths alone must not |
| The interface's names, shapes, exit statuses and clean `--json` | Every command run; 12 bad plans; about 100 request variants |
| The manual: HTTP limits, key files, metrics' names, canaries, amendments, drains, rollback, rotation, tenants' separate caches, no prompt or key in a log | Directed cases |
| The README's and the manual's commands, links, options and test names | A fresh clone: 26 commands, `scripts/start` and `scripts/chat`; the deployment guide's nodes on loopback |
| Memory and descriptors level off | 30 reloads in a minute: at most 7 MiB and 3 descriptors more at the 30th than at the 10th |

## What was run

All of it ran on one busy 32-core machine, at load averages of about 25 to 100. The counts are of runs
that finished.

| | First, `cff016c` to `4de50e8` | Second, `ab0ce8d` | Third, `d250c67` |
|---|---|---|---|
| Runs (random ones) | 32 (5) | 33 (4) | 7 (4) |
| Requests | 18,250 | 13,689 | 7,604 |
| Complete answers checked | 12,840 | 10,609 | 5,700 |
| Requests whose rows were checked | 11,757 | 9,682 | 5,290 |
| Loads, unloads | 144, 23 | 140, 18 | 47, 9 |
| Nodes killed, nodes paused | 132, 76 | 109, 60 | 53, 34 |
| Stages killed or paused, in random runs and storms | 81 | 85 | 11 |
| Wiped or old disks | 46 | 32 | 30 |
| Wrong answers, doubled stages, rows out of bounds | 0 | 0 | 0 |
| Runs with an answer from a retired generation | 2 (finding 1) | 0, outside the stated limit | 0 |

## Findings

| | Finding | State at `54e27b8` |
|---|---|---|
| 1 | **A retired generation answered again, after one old disk.** Generation 1's host was down while generation 2 completed on another. That one was then paused, the gateway restarted, and the loader came back with an old folder. The gateway had kept nothing on disk, so generation 1 was placed again and answered, and `status` listed no problem. | Fixed and checked again: gateways store their tombstones. A limit remains, now in the guarantees: with an old journal, while every node that heard of the load is out of reach or has an old disk too, the older generation answers. The check does see that. |
| 2 | The manual said that a request waits at most `queue_s`. Admitted ones got their 429 after twice that: 19.9 s by default. | Fixed and checked again: with `queue_s = 3` and a full cache, the latest of 99 refusals took 3.03 s. See also finding 15. |
| 3 | A canary under another model name was listed, but 10 of 16 requests for it waited 10 s for a 503. With the older generation unloaded, requests outside a canary's share got 503 while `status` listed no problem. | Such a canary is refused, and `status` names the outage. Checked again. Requests outside the share still get 503 until `promote`. |
| 4 | `usage --by request` showed a hash in place of the id for requests whose gateway was killed, which no page said. | Documented. |
| 5 | `"logprobs": 0` was ignored. With a cache smaller than the context, a request that could never fit got a 200 and failed midway, and `/v1/models` overstated the context. | Fixed and checked again. |
| 6 | A load whose only ring is drained waits for its whole deadline before it fails. | Left as it is. |
| 7 | A killed agent's stage sometimes printed a traceback into the JSON log. | Fixed, and not seen since. |
| 8 | The README had a placeholder for its figures, and linked to a performance page that did not exist yet. | The page exists, and the placeholder is gone at `4154764`. |
| 9 | After an amendment that failed and then a new load, `rollback` loads the failed amendment, not the rings that had served. It fails, and the current load serves on. | Fixed and checked again, also across loader restarts and with `--no-wait`. |
| 10 | `slow --factor` had two limits that disagreed. | Fixed. |
| 11 | With the new generation unloaded while the old one drains, `status` says that no ring "has started to serve yet". | Fixed and checked again. |

## The check's own mistakes

- It first convicted the hashed ids of finding 4 as missing rows. The rows were there.
- Its first test of a woken host could not tell a waiting batch from the one under way. It now freezes
  an idle host, and requires 0 rows.
- It expected a gateway with no model folder to fail a load, but the stand-in's tokenizer needs no file.
- It expected `"max_tokens": 8.0` to be accepted, and `forget` of an unknown node to fail. No document
  promises either, so both expectations were dropped.

## The second check

It listed the promises afresh. The table above lacked only what the manual had added since, and the
rule that a stale node never disturbs a current stage. It kept the recorder, and made the judge stricter
in three places: a key may be forgotten only if it was sent before the store's loss, a refused
connection needs a killed gateway, and the overload cases limit the time of each 429.

| Added | Judged by |
|---|---|
| Refusals come within `queue_s`, and spare other tenants, an idle ring and prompts held by a pause | A flood beside a small tenant, a full cache, `queue_s = 0.05`, an 8 s pause |
| Rollback takes the last complete plan | Failed, complete and unawaited amendments, loader restarts and `recover` |
| A gateway's stored tombstones stop an old journal | The gateway as the only witness of a load, of an unload, and after a full disk |
| A name may move to another address | Heads and middle hosts, two hosts that trade addresses, in mid-load, with no loader and with an old journal |
| A replaced machine that returns harms nothing | Its answers, its usage, `unload`, and the ring of its successor |
| Drains outlast an old or lost journal | Which rings' rows grow |
| The promises hold through network cuts | Seven nodes in network namespaces behind a router: one-way and two-way cuts, and an island of a gateway and a whole ring, during reloads |
| They hold under heavy load | Tessaly with the chat mix, through a reload, two pauses, and the deaths of a stage, the loader, a gateway and an agent |

Every run had fresh seeds, on the same busy machine, at load averages of about 20 to 60.

| | `e8eaaeb` to `e677a9e` | The whole check, `54e27b8` |
|---|---|---|
| Runs (random ones) | 33 (5) | 48 (4) |
| Requests | 18,620 | 18,035 |
| Complete answers checked | 12,758 | 12,446 |
| Requests whose rows were checked | 12,712 | 11,919 |
| Loads, unloads | 111, 11 | 173, 20 |
| Nodes killed, nodes paused | 117, 52 | 138, 70 |
| Stages killed or paused | 16 | 92 |
| Wiped or old disks, network cuts | 52, 29 | 40, 14 |
| Wrong tokens, doubled stages, rows counted twice | 0 | 0 |
| Other broken promises | Findings 12 to 17 | 0 |

At `54e27b8`, `scripts/start --port 0` and the README's commands after it worked as written in a fresh
clone, and so did the manual's. One product change followed, in `a18bcf4`, to how the table of keys is
created. Four cases ran again there with no violation: PostgreSQL, a resumed cluster, a lost journal,
and Tessaly without faults.

**Tessaly never reached the 3,000 tokens/s that were aimed at.** It carried 2,700 at `f55e925`, at a
load average of 27. In the two last runs, at 48 to 59, it carried at most 1,700. The busier machine is
the likely cause, but the check did not show that.

### Its findings

| | Finding | State at `54e27b8` |
|---|---|---|
| 12 | **A report with no rows called itself complete.** A frozen machine was replaced under its name, woke, and answered through a stale gateway. The loader refuses it, so its rows were never booked. | `usage --request` now says so; checked again. **Totals still do not**, which the guarantees state. |
| 13 | **A generation answered after an `unload` that named no host**, from the same pair: 10 of 10 requests. | Fixed and checked again: the host is named. |
| 14 | A gateway whose disk was full never stored a tombstone. With its restart, an old journal and the other witness down, the older generation answered 26 requests. | It retries the write; checked again. While the disk stays full the gap remains, which the guarantees state. |
| 15 | With a Tessaly host down for about 11 s, 429s came after up to 26.8 s, where the manual allowed 20. | The manual now says that the ring's outage counts only towards `stall_s`. |
| 16 | **A replaced machine that came back stopped its successor's ring**, for as long as both ran. Each evicted the other's links for rows. On one kernel a lock hides this, so it took namespaces to see. | Fixed and checked again, for the head, a middle host and the last. |
| 17 | After that the ring stayed down for another 52 s. `ss` showed a sender blocked on a closed window, which missed the end of its link. | Fixed and checked again. |
| 18 | `load`, run again within a second of a healed cut, can repeat its earlier failure at once. After a failed amendment and then a lost journal, `rollback` no longer finds that generation. | Left as they are. Both fail with a message. |

### Expectations that were changed after they failed

It read every change to the history checker, the simulator's excuses and `tests/faults/` up to `a18bcf4`,
and the full-disk test between namespaces.

| Change | Verdict |
|---|---|
| A doubled host counted as named by `unload` | **Hid finding 13.** It switched off the rule against later answers, while the guarantees admitted only leftover stages. 1,200 fresh simulated runs used the excuse 32 times and never reached the answer. It now excuses stages alone. |
| An empty origin in the stale-frames test, after finding 16 | **Weakened it**: that origin is refused by itself. Mended in `a18bcf4`. |
| A key forgotten with the store's disk | A stated limit. A little wide: it also excuses a key that the restored copy had. |
| A host, ring, unload, fence or undrain lost with the journal | Stated limits. A little wide: an unload counts as lost if a running agent has heard but not stored it, and an undrain although a gateway has it. |
| Rows after an unconfirmed unload; lower bounds after a lost disk | They match the guarantees. The checker never convicts a needless `complete: false`; this check does, and saw none. |
| A reload on a full disk fails by name | Matches the manual, and allows no failed request. |
| The test of a lost journal waits for the first loader to exit | As strict as before. |
| The other edits in `tests/faults/` | None loosens an assertion. One drops three of six pairs of store and strategy, for time. |

### Its own mistakes

- It first replaced a frozen host on the same kernel, and convicted the successor for not serving. That
  was the lock against doubled stages at work.
- It blamed finding 17 on `hung_s`, until it timed the outage.

## The third check

Another model, which wrote none of the system, ran the second check's recorder and judge unchanged,
with fresh seeds, on the same busy machine. It chose random faults, and the cases on old and lost
journals, overlapping loads, canaries and rollback. This was a part of the check, not the whole.

| | `9450850` | `4154764` |
|---|---|---|
| Runs (random ones) | 18 (4) | 5 (2) |
| Requests | 10,556 | 3,150 |
| Complete answers checked | 8,543 | 2,568 |
| Loads, unloads | 76, 15 | 28, 6 |
| Nodes killed, nodes paused | 88, 53 | 25, 9 |
| Wiped or old disks | 45 | 15 |
| Requests that the judge convicted | 1, wrongly | 0 |

**The conviction was the judge's mistake.** It guesses a rollback's weights from the first text that
fits, and this answer, cut by a stop string, was one space, which fits any. With the weights of the
generation that `rollback` named, that answer, its token count and all 62 complete answers of its
generation equal the reference. The fourth check mended the judge.

**Finding 19: `d6f2520` could retire the only serving load.** Reading the change found it; no run above
did. The journal is put back from a copy taken while a load was placing. That load has since completed,
and a newer one is placing on other hosts. If the serving hosts and the gateway rejoined 3 s late, the
loader superseded their load for good. On real processes a request then got 503, and no wrong answer.
`4154764` first waits for those hosts, and the same case now answers from the undisturbed load. By the
code, a load whose superseding was forgotten still keeps its command waiting while one of its hosts is
silent and the newer load is stuck.

It also read the changed expectations, and counted their use in 2,299 fresh simulated runs at
`9450850`, with 1,275 unloads. No run failed.

| Change | Verdict |
|---|---|
| The upper bound on rows after an unconfirmed unload | A stated limit, but wider: it does not ask for a cut-off gateway. It widened the bound for 174 generations. One unload was followed by an answer, and it had named a host. |
| "Settled" waits for retired stages | Sound. The deadline of 150 s and the rule on stages left by `unload` stand. It waited 3 times, each under a second. |
| Two machines of one name; a host that the journal never knew | Stated limits, used for 103 and 3 unloads. The first excuses no answer. |
| An unload or undrain lost with the journal | Still a little wide, as the second check found. Neither was used, nor was a lost ring or fence. |
| The operator retries a refused undrain | **Wider than its reason**: it retries any refusal, for ever, even with no journal lost. Only the 30% of runs that end with a fresh load would notice. All 13 refusals followed an old or lost journal and named an unknown host, so it hid nothing here. The guarantees do not state that refusal. |

## The fourth check

Another model, which wrote none of the system, listed the promises of release 0.2.0. It kept the
earlier cases, and added 32 runs for what had changed since `abe6c8b`. It read the new code first, to
aim them, but judged only from client records, commands, `/proc` and socket counters. Twelve of the 32
put each node in a network namespace behind a router, where rows travel in TLS.

| Added | Judged by |
|---|---|
| Handing a turn on early costs no token and no row | Heavy chat with turns of 4 ms and more. Stages, agents and hosts were paused about 15 times a second and past their leases, and killed in mid-turn, with `slow`, reset links, and canaries on the same places |
| A pause costs only its own length | Under those pauses alone: the same processes, no closed epoch, exact rows for every request |
| No row leaves without a lease | A lease lapses inside a 1.8 s turn. The next host's sockets receive less than one row, and the next stage on the same host counts none, until it is back |
| Two generations at a place give no more capacity than one | Their rows times the delay, over the time taken: 81% to 95% at the first, a middle and the last place. Likewise by turns |
| A stuck canary stops no other generation | Its stage frozen, killed or unloaded in mid-turn. A lone stream at the same places had no replay, and gaps of about 1 s at most |
| Lent pages stay as they are | Long prompts, while readers are paused, their links reset and credentials rotated |
| Rotation breaks nothing, and ends the old credentials | Two rotations, copied host by host under load: no failure or replay, and no connection outlives them. An old operator's and an old gateway's folder are refused. Rotation without end, through pauses, deaths and loads |
| Signed news rebuilds a journal | Old and lost journals at every step of a rotation; a peer's word with no loader; an edited state file |
| An upgrade from 0.1.0 loses nothing | Machine by machine under traffic, with loads on mixed releases; and all nodes killed in mid-load. History, usage and keys equal what 0.1.0 reported |
| A key outlives the store | The store lost, old, lost twice, or only its keys; gateways restarted; thousands of keys; a death during their return |
| Totals beside a replaced machine | Incomplete while it serves a cut-off gateway, and exact again once it has gone |
| A full disk | Reloads and restarts on full file systems, with usage complete |
| The ledger's bound | With `--keep 1000`, 1,274 details became 999 within 12 minutes. Totals stood, and the list of requests said that it was short |
| Three times the capacity | 99% of refusals within 0.1 s, no stream silent for over 1.3 s, and a small tenant never refused |
| Shared memory goes back | Up to 242 MiB an agent under load, and under 1 MiB 28 s after it |

All of it ran on one busy machine, at load averages of about 20 to 60, with fresh seeds. The whole
check is 81 runs, two of which are the README's and the manual's commands. The 12-minute case for the
ledger's bound ran apart, at `583914e` and `7d2381d`.

| | While cases were added, `4234004` to `efdf10f` | Whole, `efdf10f` | Whole, `cefa05c` | Whole, `7d2381d` | Whole, `0078de5` |
|---|---|---|---|---|---|
| Requests | 89,639 | 58,618 | 57,561 | 56,002 | 54,325 |
| Complete answers checked | 67,648 | 43,881 | 41,444 | 40,923 | 38,289 |
| Requests whose rows were checked | 39,544 | 31,429 | 29,343 | 28,830 | 26,485 |
| Loads, unloads | 365, 46 | 278, 37 | 286, 39 | 277, 36 | 283, 39 |
| Nodes killed, nodes paused | 242, 166 | 206, 141 | 207, 126 | 212, 142 | 213, 137 |
| Stages killed or frozen | 393 | 303 | 294 | 273 | 287 |
| Short pauses | 14,012 | 8,945 | 8,445 | 8,377 | 8,589 |
| Wiped or old disks, network cuts | 72, 16 | 64, 17 | 62, 19 | 62, 16 | 64, 16 |
| Links reset, steps of rotation | 60, 137 | 46, 76 | 49, 72 | 50, 60 | 53, 72 |
| Wrong tokens, hangs, doubled stages, rows out of bounds | 0 | 0 | 0 | 0 | 0 |
| Other broken promises | Findings 20 and 21 | 0 | Finding 22 | 0 | 0 |
| Runs that failed only on an expectation of the check's own | 4 | 1 | 2 | 0 | 0 |

### What it found

| | Finding | State at `0078de5` |
|---|---|---|
| 20 | **A resend got another answer after a lost store, with every gateway up.** A gateway stopped giving its keys back at the first page of 500 that the store had whole. With those 500 requests sent to both gateways, the other one had just restored that page, and 600 of 1,200 older keys were lost. Reading suggested it; two milder workloads did not show it. | Fixed in `efdf10f`, and checked again. |
| 21 | The same, when a gateway restarted while it gave its keys back: 981 of 5,000 returned. | The same fix; checked again. |
| 22 | **A benchmark could leave its last answers unchecked.** Its clients were killed before they had flushed them. `bench single` once answered 5 requests, checked none and failed. A long run would have said nothing, and 0.1.0 has the same code. | Fixed in `7d2381d`. A run now fails unless it checks every answer. |
| 23 | Under overload with a small cache, some refusals come only after the whole `queue_s`: 10% in one run, and between 1% and 10% in four more. | Within the stated time. Left as it is. |
| 24 | After the loader's upgrade a request waited 5.1 s, where the guide said that serving is not affected. | The guide now says that keyed requests wait. |
| 25 | Twice an idle agent held 2 to 5 descriptors more than at first. The second time they were listed: deleted usage records of the previous generation. | Not seen to grow. Left as it is. |

### Its own expectations that failed

- It expects no `stalled` error under faults, which nothing promises. One ring with 500 Mbit/s links,
  broken about every 3 s, gave 1, 7, 14, 0 and 0 of them in five runs. Those that were traced were unstarted
  prompts, refused at `stall_s`. The expectation stands, so the last two passes there are chance.
- It expects no problem in `status` after `recover`. Once a stage of 1 ms was called slow, on the busy
  machine. The journal had been rebuilt. That expectation stands too.
- It expected no 503 while it paused a gateway or the loader for 12 s, which is longer than `queue_s`. It
  now excuses a 503 that overlaps such a pause, and no other.
- It asked for `--keep 10`, and the least is 1,000.
- The case for finding 21 once passed without striking, because a log line had been reworded. It now
  fails unless the death falls within the keys' return.

It also read a change to the simulator in `7d2381d`, where the operator aborts a canary that a lost
journal had hidden. That is sound for the seed that needed it, and 832 fresh seeds did not use it. As
written there it was **wider than its reason**: it aborted whatever was unsettled, so it could hide a
canary's ring that was stuck. Since `06cba6b` every other ring must be healthy, and each use is counted.

## The fifth check

Its recorder and records were not kept, so this is only what it reported. A last pass on separate
machines has no result, and is not counted.

| Commit | Where | Result |
|---|---|---|
| `4c47777` (0.2.0) | | Finding 26 |
| `5a82388` | 8 virtual machines, 39,000 requests | Finding 27 |
| `8d63d35` | One machine, 37 runs, 120,000 requests | No violation |

It also read the changes to judges and tests, and found each at least as strict as before.

| | Finding | State at `8d63d35` |
|---|---|---|
| 26 | After a reload, a resend by key has rows counted on the newer generation, which no page said. | Documented. |
| 27 | **Setting the loader's clock forward expired idempotency keys**, so a resend got another answer. | Fixed in `e7508d6`. |

## The sixth check

Another model, which wrote none of the system, wrote a new recorder and judge:
[`experiments/outside_check`](../experiments/outside_check). They import nothing from ringserve, and cover
the five promises under random faults, with none of the earlier directed cases. `local.sh` makes a run on
one machine, and `judge.py` judges it. On separate machines, `node.py` runs each node.

Three tenants sent bursts of chat, with hang-ups, raced keys, and resends by key and by id. An operator
loaded random plans by overlap and swap, held canaries, rolled back and unloaded. The code was that of
`8d63d35`, and later of `3abd16c`, which changes only when a ring keeps its convoy. One run on 8
machines and four on one had only the later code. Nodes that restarted in three more picked it up.

| | 8 virtual machines | One machine | Reloads in overload |
|---|---|---|---|
| Runs (with no fault) | 5 (1) | 6 (1) | 8 (8) |
| Requests | 39,968 | 55,421 | 190,273 |
| Complete answers checked | 24,439 | 40,458 | 102,801 |
| Requests whose rows were checked | 21,791 | 34,533 | |
| Loads, unloads | 65, 12 | 89, 13 | 16, 0 |
| Nodes killed, nodes paused | 19, 31 | 88, 105 | |
| Stages killed or paused | 7 | 28 | |
| Power losses, wiped disks | 23, 2 | | |
| Network cuts, resets of links | 21, 16 | | |
| Clocks stepped by 2 to 6 days | 9 | | |
| Broken promises | 0 | 0 | 0 |

Sealed rows met 1% and 8% loss, duplicates, reordering, caps of 50 Mbit/s, one-way cuts, and resets of
one or all of a host's outgoing connections. The judge convicts seven kinds of doctored record. With the
code from before `e7508d6`, a step of the loader's clock gave it 26 resends with another answer. With
the fix it gave none.

### Reloads in overload

The suspicion was that a conversation kept on a draining ring, with only 1.3 times its gap in hand, would
be cut at `drain_s`. `drain.sh` overloads a ring with Tessaly's timing for 120 s, and then reloads it
under the same load. **None of 8,148 kept turns was cut.** While the old ring's gaps were long it kept few
turns, or none. The cut answers all began before the drain, which is a stated limit.

| Seed, mix, conversations/s | `drain_s` | `cache_rows` | Kept turns | The last ended at | Earlier answers cut |
|---|---|---|---|---|---|
| 6101, chat, 45 | 180 | default | 804 | 167 s | 0 |
| 6102, talk, 25 | 180 | default | 2,110 | 164 s | 0 |
| 6103, talk, 25 | 60 | default | 196 | 51 s | 486 |
| 6104, talk, 60 | 180 | default | 2,121 | 165 s | 0 |
| 6105, chat, 45 | 180 | 6,000,000 | 561 | 167 s | 1 |
| 6106, brief, 110 | 180 | default | 1,135 | 172 s | 0 |
| 6107, talk, 60 | 180 | 8,000,000 | 885 | 172 s | 0 |
| 6108, brief, 110 | 90 | default | 336 | 86 s | 75 |

### What it found

None breaks a promise. All were open at `3abd16c`, and have since been [fixed](#the-eighth-check).

| | Finding |
|---|---|
| 28 | **After a long overload, a prompt that has started can wait until `stall_s`, with no fault.** At the start of a drain, first tokens took 39 and 41 s with the default cache (6106, 6108) and 57 s with a larger one (6105). Two requests got `stalled` (6107). When the traffic stopped, some took up to 37 s. By the code, streams then fill every car, and `queue_s` no longer applies to a prompt that has started. |
| 29 | In 6105 a stream was silent for 13.8 s. The manual allows about seven periods, which is 8.4 s at the longest stretch. |
| 30 | After cuts of 8 s and 4 s on a lossy link, two rings stayed down for about 12 s and over 18 s more. A `load` gave up on them, although `history` called it complete. TCP's backoff is the likely cause. |

### Its own expectations that failed

- It took a request with no `repeated_rows` for one attempt, and wanted its exact rows. Two requests had
  more. The ledger showed two attempts each, the second with a cache hit beyond the rows of the first,
  and both were within the promised bounds. The judge now prints such cases, and requires exact rows
  only where no fault ran.
- It wanted every answer's rows after all machines lost power at once, 6 s into a pause of the loader.
  37 answers of the last 9 s lacked rows, and the reports said that they were incomplete, as the manual
  states. `--blackout` excuses the last 10 s before that moment, in an incomplete report alone.

### What it left out

PostgreSQL, real models, old or lost journals, replaced machines, rotation, upgrades, amendments, drains
of hosts, full disks, frozen clocks, altered bytes on a sealed link, a 1,500-byte MTU and the stock
client. Promise 2 was judged only by answers and the process list. A hang meant 120 s of silence in a
stream, or 400 s for a whole answer. Nothing confirmed that a ring ran a convoy on separate machines.

## The sixth check, repeated

Yet another model, which wrote neither the system nor the judge, repeated the check on `9739bc2`, the
fix of finding 28. The seeds were 7101 to 7104 on separate machines, and 7001 and 7002 on one. Every machine
showed the same hash of the source. **One run failed the judge: see finding 31.** No answer was wrong.

| | 8 virtual machines, MTU 1,500 | One machine |
|---|---|---|
| Runs | 4 | 2 |
| Requests | 26,350 | 22,684 |
| Complete answers checked | 10,227 | 16,519 |
| Requests whose rows were checked | 8,903 | 14,127 |
| Of these, exactly | 5,398 | 9,568 |
| Loads, unloads | 35, 8 | 29, 4 |
| Nodes killed, nodes paused | 27, 31 | 30, 31 |
| Stages killed or paused | 8 | 13 |
| Machines that lost power | 14 | |
| Machines replaced | 1 | |
| Network cuts | 11 | |

Twice, all four hosts lost power at once. One run had 0.5% loss, duplicates and reordering. Between a
sixth and a half of the requests on separate machines were refused as overload.

| Reload in overload | Slowest first token | `stalled` | Longest silence | Kept turns cut |
|---|---|---|---|---|
| 6106, before the fix | 39.1 s | 0 | 2.6 s | 0 of 1,135 |
| 6106, after | 21.9 s | 0 | 1.8 s | 0 of 1,401 |
| 6107, before | 37.2 s | 2 | 2.9 s | 0 of 885 |
| 6107, after | 23.4 s | 0 | 2.6 s | 0 of 1,838 |

Each is one run. The later ones had six cores, and an eighth of their answers were judged: none was wrong.
The two new tests of the schedule fail on the code from before their fixes, and no old test
was changed.

| | State at `9739bc2`. For 29 to 31, see [the eighth check](#the-eighth-check). |
|---|---|
| 28 | Fixed. First tokens still take over 20 s at worst in such a reload. |
| 29 | Stated in the manual. Its run, 6105, was not repeated. |
| 30 | Open, and not tried again. |
| 31 | Open, and then stated in the guarantees. **If one host has both the first and the last stage of a ring, and loses power or its disk, the unreported rows of its last stages are lost**, although the ring's other hosts survive. In 7103, nine answers of the last 4 s showed no rows at layers 9 to 11. The report says that it is incomplete, as promise 5 requires. But the manual named only the loss of every host of a ring, and the other host's records prove all but the last of those rows. `lost_ends.sh DIR PORT h1 h2 h1` showed 22, 22 and 0 rows. With `h2 h2 h1` or `h1 h2 h2`, it showed 22 at each stage. |

### The two loosened rules

- **Exact rows: too loose.** Under faults, a count that was too high by up to the cached tokens could no
  longer fail. The judge now reads the number of attempts from the ledger, and requires exact rows after
  one attempt, with a key or without.
- **The blackout: sound.** Promise 5 allows a report to lack rows if it says so. But the judge asked only
  the whole report, and never objected to a needless gap. Now a short report of one request must say so
  too, and every gap must name a host that lost power or was replaced.

Both new rules failed once, and were corrected. A blackout erased one attempt of 12 requests, so the
ledger took the other for the only one. Requests that ran in the 10 s before a blackout are now held
to the bounds alone. And a host that lost power while its agent was dead was not recognised as lost.
The rule that found 31 is unchanged, so that record of 7103 still fails.

### What it left out

All that the sixth check did, but for the MTU and the replaced machine, and also stepped clocks and
resets of links. The judge sees promise 2 only in answers and the process list, and tests promise 4's
stated times only against 120 s or 400 s of silence. It reads the rows of every layer for at most 60
requests a run, and otherwise only each generation's totals.

## The seventh check

Another model, which wrote none of the system, added directed cases to the sixth check's recorder and
judge. [Their README](../experiments/outside_check/README.md) has the commands. Each run sent the same uneven
traffic on one machine, with a fresh seed, and all but five also killed and paused nodes at random.

| Case | Judged by, beside the earlier rules |
|---|---|
| PostgreSQL with two loaders | The earlier rules, while the leader and the database were killed and paused for up to 18 s |
| An old store, and a lost store, ledger, journal and keys | Only a request from before a lost ledger may lack rows, and its generation's report must say so. Later generations and later times are complete |
| Old and wiped folders of agents and gateways | No answer lacks a row at any layer |
| Rotation, copied node by node | With no faults, no request fails. An old operator's folder gets no answer |
| Amendments and drains | The processes equal the amended plan. A drained host runs no row, also across a reload and restarts |
| The stock client | Whatever ends with no exception equals the whole reference. 292 answers were cut, and all raised one |
| Upgrades from 0.2.0 and 0.3.0, loaders first | With no faults, no request fails and rows are exact. The rings end on their heads' hosts, which three runs then wiped |
| SmolLM2 on two rings with different splits | `ringserve reference`: 510 answers, of which 48 had replayed rows, and none wrong |

| With the stand-in | `15f2dd9` (0.3.0) | `618cf58` | `207d7c2` |
|---|---|---|---|
| Seeds | 8101 to 8111 | 8201 to 8212 | 8301 to 8307, and 8109 again |
| Runs | 11 | 12 | 7 |
| Requests | 27,086 | 34,725 | 26,324 |
| Complete answers checked | 19,683 | 28,577 | 21,725 |
| Requests whose rows were checked (exactly) | 14,519 (8,890) | 22,548 (14,745) | 16,201 (10,675) |
| Loads, unloads, amendments, drains | 53, 12, 3, 11 | 78, 19, 14, 22 | 51, 14, 0, 12 |
| Nodes killed, nodes paused | 102, 63 | 117, 60 | 78, 51 |
| Old or lost stores and their parts | 10 | 10 | 10 |
| Old or wiped folders | 13 | 21 | 14 |
| Steps of rotation, nodes upgraded | 15, 15 | 9, 21 | 0, 22 |
| Wrong tokens, hangs, doubled stages, rows counted twice | 0 | 0 | 0 |
| Findings | 31 (twice), 32 | None | None |

The judge's new rules convicted each of six kinds of doctored record.

| | Finding | State at `207d7c2` |
|---|---|---|
| 31 | Seen again in 8103 and 8111. | Fixed in `7d85d35`. No answer lacked a row after 27 more losses of a host's folder. |
| 32 | **After a lost journal, no report by time was complete again**, if a host had unreported rows of a load that had just ended (8109). No count was wrong, but `--require-complete` failed for good. `lost_load.sh` shows it. | Fixed in `89f0f55`. That script passes, and so does 8302, which met the same gap. |

### Its own mistakes

- It first made seven runs at once on eight cores. A gateway then took 5.3 s to listen, where the judge
  allows 5 (8103), and an upgrade outlasted its traffic (8107). Both rules stand, and both runs fail them.
- In 8104 a paused gateway died of SIGHUP as the shell that had started the run ended, and so did a paused
  agent of another run. The run fails the rule against crashes.
- It did not expect the gap of finding 32, which the manual lists. The judge now allows it after a lost
  journal, and every directed run requires a later report to be complete.

### What it left out

Separate machines, network cuts, power loss, a PostgreSQL replica and its promotion, the stock client's own
retries, and two hosts' folders lost at once. Gateways had no random faults while the store was lost, since
a key may then be forgotten. The old operator refused the loader's certificate, so nothing showed that the
loader refuses the old operator's. Rotation, amendments and the stock client did not run at `207d7c2`.

## The eighth check

Another model, which wrote neither the system nor the judge, checked release 0.4.0 at `7aed861`. **Every
run passed the judge, and no promise was broken.** One stated limit was too narrow: see finding 33.

| With the stand-in | One machine | 8 virtual machines, MTU 1,500 |
|---|---|---|
| Seeds | 9101 to 9109, 9112 to 9118 | 7103 again, 9202 to 9207 |
| Runs (with random faults) | 16 (15) | 7 (4) |
| Requests | 55,805 | 18,890 |
| Complete answers checked | 43,352 | 10,146 |
| Requests whose rows were checked (exactly) | 32,768 (21,131) | 9,203 (5,220) |
| Loads, unloads | 128, 25 | 41, 13 |
| Nodes killed, nodes paused | 189, 89 | 23, 33 |
| Stages killed or paused | 48 | 12 |
| Old or lost stores and their parts, and folders | 25, 18 | |
| Machines that lost power, machines replaced | | 29, 1 |
| Network cuts | | 24 |

On one machine it ran every directed case, with upgrades from 0.3.0. SmolLM2 gave 134 answers, of which
23 had replayed rows, and none wrong. Two reloads in overload (6105 again, and 9111) gave 18,765 more,
all right and none cut. In 7103 all four hosts lost power at once, and 20 requests lacked rows, which is a
stated limit. The report said that it was incomplete.

| | State at `7aed861` |
|---|---|
| 29 | Fixed in `b11d0f5`. The longest silence was 1.9 s in 6105, where it had been 13.8 s, and 2.0 s in 9111. The slowest first tokens took 18.5 and 20.3 s. |
| 30 | Fixed in `7d85d35`, on a recent kernel. After 12 cuts of 4 to 15 s, at 1% to 8% loss, `/health` passed within 0.5 to 3.4 s, and some request had its first token within 4.4 s. |
| 31 | Fixed in `7d85d35`. A host with both ends of a busy ring lost power 15 times, and was replaced once. None of 201 answers from the 4 s before lacked a row at any layer. |
| 32 | Fixed in `89f0f55` and `7aed861`. `lost_load.sh` passes, and a later report was complete in all five runs that lost their journals. |
| 33 | **Two hosts can lose a ring's rows, where the guarantees named only the loss of all.** They are the last stage's and the one with its second record. `lost_ends.sh DIR PORT h1 h2 h3 h1 h3` shows 22, 22 and 0 rows, in a report that says it is incomplete. Stated since `8e570b4`. |

To show that the check can see 30 and 31, seed 9207 also ran on 0.3.0, with the same faults on the ring
`h1 h2 h3 h1`. That run fails the judge, and is not counted above.

| One run each | 0.3.0 | 0.4.0 |
|---|---|---|
| Answers that lack rows, after three losses of `h1`'s power | 30 | 0 |
| Seconds until `/health` passed, after cuts of 4, 8 and 15 s at 4% loss | 3.0, 6.4, 12.1 | 1.3, 1.7, 0.5 |

### The seventh check's excuses

Each rests on a stated limit, and each was wider than it. The tightened judge convicts four doctored records
that the earlier one let pass. No test was weakened between `15f2dd9` and `7aed861`.

| Excuse | It also excused | Now |
|---|---|---|
| Rows lost with the ledger | Requests that an old copy held, or that ran while no loader did. Any gap would do as the admission. | Only what the lost ledger alone may have booked, and a gap must name the ledger. |
| A gap after a lost folder or ledger | Any gap that named that host or the ledger, even "did not report". | Each kind of gap needs a loss of its kind, in each generation's report too. |
| Usage that the journal does not place | Generations that were loaded after the journal's last loss. | Only earlier ones. |

The judge met finding 31 by chance, since it reads every layer of only a sample. `last_answers.py` now adds
the last 20 answers before each loss of power.

### Its own mistakes, and what it left out

Its first doctored record for the lost ledger proved nothing, because the earlier judge convicted it too.
The faults of 7103 had not been kept, so they were rebuilt from its records, and its cuts are guesses.

It left out older kernels, stepped or frozen clocks, full disks, a PostgreSQL replica, and a link that
carries enough to take a new key. The directed cases and the real model ran on one machine only. The judge
still sees promise 2 only in answers and the process list, and a hang only as 120 s or 400 s of silence.

## Not covered by the first four

Separate machines, power loss, skewed or frozen clocks, HTTPS, systemd and HAProxy; forged
messages between nodes; `scripts/test`; speed, large fleets and a long soak. A doubled stage that lived
under 100 ms could be missed. Where a request was retried and had cached tokens, its rows are checked
only between bounds. No command shows which schedule a ring runs, so the convoy was inferred from a lap
time just under the gap aim. The fourth check did not confirm which schedule its heavy loads ran.
