# The independent check of 0.8.0

A model that wrote none of the product listed its promises, recorded what clients and operators sent and got while
nodes failed, and judged the records. The scripts are in `tests/record/`.

## How

Each node has a network namespace of its own, and the recorder and the judge import nothing from ringserve. There are
two uses of the product on the checking side. OpenAI's and Anthropic's clients run in a separate process with the
shipped transport, which is itself under test. The model with experts is judged by `ringserve reference`, and its
prompts' scores also by `transformers`, which wrote its random weights. The stand-in's reference is written from the manual.

**Mixed runs** serve two models. One is a stand-in on three hosts with two standbys, or on two rings with none. It has
`device_gb = 73` and 12 layers a stage, so two sets of weights leave only 69,000 rows, and light traffic fills what is
lent. The other alternates between Qwen3-MoE and Mixtral. Hosts fetch all weights, from the loader or from an HTTPS
server that cuts transfers short. Three uneven tenants send bursts to all four APIs, with `n`, lists, `echo`, keys,
races, resends and resumes after any event. Agents with contexts of about 6,000 tokens overflow into the host tier.
Operators load, hold, promote, abort, replace and roll back throughout. Hosts, racks, second hosts, gateways, loaders
and the store's primary are killed, paused or cut off. Stages, their helpers and the ledger's process are killed or
paused, fetched weights are damaged, and nodes restart with no loader. A `storm` has three such faults at a time.

**The brief's runs** have the example's 12 stages on 6 hosts, at `device_gb = 73`. In `paused`, a host sleeps for 20 s in a
reload. In `stale`, it wakes only after its generation is unloaded. In `crash`, the loader is killed three times in one
load. In `slow`, one stage is five times slower for two minutes, under a flood.

## The promises

| | The brief or the manual promises | The judge requires |
|---|---|---|
| 1 | An answer equals the reference | Each choice's text, scores, finish and token counts are equal. A cut answer is a prefix |
| 2 | No answer mixes generations or models | One id and generation in all headers and events, across resumes |
| 3 | After a load or rollback, no request gets older weights | A generation at least that of each command that had returned |
| 4 | A canary with no share answers only by name, and not after `abort` | Just that, and `Ringserve-Generation` is obeyed |
| 5 | A real model is what `transformers` runs | Prompts' log probabilities agree within 0.002 |
| 6 | Choice `i` is the answer with the seed plus `i`; Responses and Messages equal the chat | As 1 |
| 7 | The host tier, mirrors, borrowing and fetched weights change no answer | As 1, with `status` showing the tier and borrowing in use |
| 8 | A device stays within `device_gb` | Every `status` shows so |
| 9 | A stale stage is stopped | Its process is gone within 10 s of waking |
| 10 | A saved load survives, and no number is reused | `history` agrees with every command's result |
| 11 | Placement converges, with no duplicate, on named hosts | The process list, four times a second, against the plans and `status` |
| 12 | `unload` always succeeds | No stage is left, also after one with a host asleep |
| 13 | A request gets one answer or a refusal | No hang, no end without an error, no refusal without a cause, and `Retry-After` |
| 14 | An answer that has begun survives reloads and faults | It finishes, unless its client left, its generation was unloaded, or it had to be resumed after a rollback |
| 15 | A resume gets exactly the rest, with stock clients too | No event is repeated or skipped, and no cut answer looks whole |
| 16 | Only its tenant and body can resume a stream, and tenants share no cache | Other tenants and changed bodies are refused. A copied prompt has no cached tokens |
| 17 | A key has one answer | One id for each key, in races too |
| 18 | A slow stage does not exhaust memory | The nodes' memory grows by under a tenth in the second minute |
| 19 | Each row counts once | Exact for one attempt, bounded for more, and each stage's total fits the requests' |
| 20 | A request is billed once, to its tenant and model | Each line against the clients' record. No gap, and no bill without an answer or a lost connection |
| 21 | A complete period is final | It is equal when exported again, and the periods add up to the total |
| 22 | Serving needs no loader or store, and a replicated store loses nothing | All of the above through their faults |

`doctor.py` plants one lie in a real record for each of the 36 rules of `verdict.py`, and every one was caught.

## Runs

The mixed runs had three shared cores, so they say nothing about speed. The last runs were on `f2dad392`.
Four later changes of the source were not checked: `bfd40f50`, `99aa7b4d`, `e98a5d53` and `f22c3f17`.

| Commit | Run | Seed | Requests | Whole answers | Bills checked | Flagged |
|---|---|---|---|---|---|---|
| `b905b26e` | `run.py replicated`, with swaps and amendments | 81101 | 2,048 | 1,249 | 1,066 | |
| `b905b26e` | `calm` | 81201 | 483 | 423 | 349 | The judge's own mistakes, below |
| `b905b26e` | `serial` | 81301 | 1,979 | 1,641 | 1,392 | Finding 3 |
| `82b4c787` | The brief's four, 60 sessions | 81401 | 1,052 | 964 | 964 | |
| `82b4c787` | `storm --replicated` | 81501 | 1,590 | 1,099 | 926 | |
| `088ffb52` | `storm --two-rings` | 81601 | 1,177 | 866 | 748 | The recorder started a loader twice |
| `088ffb52` | `gateways` | 81701 | 2,379 | 1,823 | 1,525 | |
| `088ffb52` | `storm` | 81801 | | | | The recorder crashed, so there is no verdict |
| `f2dad392` | `storm`, that seed again | 81801 | 1,215 | 958 | 820 | |
| `f2dad392` | `storm --replicated` | 82101 | 1,049 | 835 | 697 | |
| `f2dad392` | `storm --two-rings` | 82201 | 1,002 | 846 | 690 | One 409, below |
| `f2dad392` | The brief's four, 800 sessions | 82001 | 44,137 | 14,023 | 14,023 | 36 late refusals, below |
| `f2dad392` | `crash`, 800 sessions | 82301 | 3,821 | 3,821 | 3,821 | |

No run had a wrong answer or a wrong bill. In 82001, 29,300 requests got a 429, and the `unload` in `stale` ended 778
streams with an error, as it should. The woken host's stages were gone in 0.1 s. The nodes' memory peaked at 4,745 MB in
the slow stage's first 70 s, and at 4,328 MB after that.

## Findings

**1. A loader's crash during a fetch can fail a saved load. This breaks the brief's third promise.**
`e98a5d53` is meant to mend it, and came after the last run.
In 82001 the loader was killed 0.1 s after it saved generation 3, whose only source was a folder on its machine. It led again
3.6 s later. Seven seconds after that, it ended the load: "neither the leading loader nor a host has it, as pinned". The
folder was intact. The old generation served on, and the same plan then loaded as generation 4. It happened in one of three
tries. The message has no cause, so the loader seems to have answered that it lacked the tensor, which `Choices.round_failed`
makes final after 3 s. Why it would answer so was not found. **The judge missed this:** it requires a saved load to be in
`history`, but not to serve. It was seen in the run's timeline, so other runs could hide one in a load that nobody waited for.
That run's crashes therefore met no placement. Those of 82301 did, with 12 and 10 stages running.

**2. A load that goes round a lost host waited for the broken ring's cache.** With `device_gb` and no standby, the model
was down for 58 s if the host hung, and 30 s if it died, against 7 s with no `device_gb`. The first guess, that the load
waited for the old ring's retirement, was wrong: a longer `stall_s` changed nothing. Hosts ahead of the hung one still saw
heartbeats. `b36017aa` mended that, and the case now takes 33 s. The remaining wait is `hung_s`, which the manual now states.

**3. A loader exits when its ledger's process is killed.** That is by design and lost no usage. The manual now says so.

The judge still flags two things that the manual allows. Its rules were left as they are, since nobody could review a change.

- 36 streams got their 200 after 40 s with no token, and then the error `overloaded`. None had an event, so they are refusals.
- Of two requests that raced with one key, one got 409 `stream_resumed` when the other resumed. The other finished.

In its first run the judge expected one row too many for `max_tokens: 0`, and no `nothing_loaded` after the last
`unload`. Both were corrected to what the manual says.

## Not covered

- On `f2dad392`: swaps, amendments, models that share hosts, and the scenes `calm`, `serial` and `gateways`.
- Lost power, wiped or old state folders, a lost store and `recover`, flipped bits, wrong clocks and upgrades.
- S3, GCS and the hub as sources; tools, schemas, thinking and FP8; the synchronous and Node transports.
- Fair shares, latency, sick but living hosts, contexts over 16,384 tokens, and more than one machine.
- A loader's crash between two commands of one placement. Stages start almost together, so no kill from outside fell there.
- Whether a stale stage computes a batch. From outside one sees only that it ends, and that no answer is wrong.
