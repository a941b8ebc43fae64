# The independent check of 0.12.0

A model that wrote none of the changes since `7d8235ae` used them from the docs, on running clusters. It compared the
answers with `ringserve reference`, and the bills with `ringserve usage`. **It found no wrong answer, no wrong bill and
no lost data.** It also read the changed fault tests. Each case ran once, on one or two crowded cores, so none shows speed.

The scripts here share `rig.py`. Each makes a folder `run-NAME` where it is run, and prints `BROKEN` for a miss.

## In use

| Script | What it did | Result |
|---|---|---|
| `copies.py` | 64 streams of the stand-in and 16 of SmolLM2, on all four APIs, lost their ring and both gateways. They resumed in 16 ways, with a copy that was whole, cut, edited, shuffled, repeated or another request's | Every answer and bill was right |
| `load.py` | Two tenants with choices, shared prefixes, cancellation and an overfull cache, through reloads, kills and pauses. Two runs had two stand-in rings, and one had SmolLM2 going from BF16 to float32 | 653 answers were right, with the bills of the finished ones. No stream was lost |
| `drains.py` | A gateway was paused for 20 or 50 s, or killed, in mid-answer. A load then drained the ring, and the loader was killed | Every answer was whole and billed once |
| `operating.py` | Good, damaged, short, missing and stale deltas, `--next`, `--until`, `--label`, `--force`, `plan show` and a shared standby | As documented. A good delta took 1,995 bytes for 148,157 |
| `control.py` | 57 bad or forbidden calls, and keyed repeats after a lost leader or a later change | Rights held. Four finds, below |
| `upgrade.py` | A folder of 0.11.0 with SmolLM2, a second model, a replaced host and keys | The same bills, history and answers. A stream of the old release resumed |
| `training.py` | Two steps of the training guide, beside a client, with the loader killed | The job ended well, and 33 answers and their token ids were right |
| `tests/record`, `storm` | 1,115 requests through 30 faults, of which 28 resumed with a copy | No promise was broken. Its comparison with `transformers` failed: see below |
| `test_record.py`, on one saturated core | 4,395 requests, with clients that now keep copies | The answers and 2,424 bills were right. **The test failed** on a stale `stage_slow`, and was not run again |

It did not try deltas from a bucket, a GPU, PostgreSQL or the control API over HTTPS.
It later ran `rollback 1` on the folder of 0.11.0, which gave the old answers.
`control.py` and `upgrade.py` also print `BROKEN` for documented behaviour, such as the `unload` of an unknown generation.

## Finds

| Find | Outcome |
|---|---|
| A keyed `load` or `rollback` that had only joined a load was made anew by its repeat. So a repeat could restart an aborted canary, or roll a later load back | Fixed in `75d6e3e8` |
| A keyed `slow` was made twice | Fixed there too. `keep_details` and `forget` still act again, as the docs now say |
| The repeat of a saved `load` got a 400 once its folder was deleted | Fixed in `519575f8` |
| The docs allowed the control API 8 MiB of body, and it takes 4 | The docs are mended |
| `check` advised `--amend` for a change of arithmetic, which an amendment does not make | Fixed in `bd5079b4` |
| `plan show` gives no `precision` for a generation of 0.11.0, so loading that plan turns float32 into BF16 | Open. The changelog says that a new load does so |
| After a spell of overload, `status` called a stage of an idle ring slow for 30 s, until its unload | Open. The head's learnt cost is the likely cause, since an idle ring relearns it slowly |
| In one run of `load.py`, four long prompts waited 60 s after a reload and a lost host, and were then refused | That is the stated limit, and the cache was far too small. A model ring showed no regression, but the cause was not found |

The record's model with experts is saved in BF16, so it now computed in BF16, and missed the rig's bound of 0.002 against
`transformers` in float32. The rig now asks for float32, and keeps its bound, but has not been run so. These are the errors in log probability:

| Largest and mean error | Qwen3-MoE | Mixtral |
|---|---|---|
| ringserve, float32 | 2.4e-6, 3.9e-7 | 3.3e-6, 6.1e-7 |
| ringserve, BF16 | 0.15, 0.005 | 0.87, 0.012 |
| `transformers`, BF16 | 0.28, 0.008 | 0.95, 0.052 |

## The changed fault tests

Doubtful changes were judged by running the old scene on the new code. The rigs `tests/head/ring.py` and
`tests/schedule/model_ring.py` were not read, and the deleted tests of gateways were judged by their names.
[A second reading](second-reading.md) covers `model_ring.py` and the later changes.

| Change | Verdict |
|---|---|
| `05111f9d` pairs the loader's old disk with an empty copy only if the loader is no holder | **Sound.** Its seed destroyed two holders, and within 6 s put the loader's disk back and emptied the third. That is every copy, where the promise is for one. The loader waited for an operator. Each fault alone still strikes small clusters |
| `b0f13196` and `d78a9859` move the xfail of reused numbers to `test_marks.py` | As strict. The scene now tells the core of the cold start. A test on real etcd plays it with no such help, and another puts folders back under running members |
| The simulator runs the handover, pauses and copies, audits more reviews, and has two more ambushes | Stricter |
| `test_a_weaker_rule_is_caught` stopped catching a loader that confirms from its own disk | Only one of its 30 seeds had caught that in 0.11.0, and new timing lost it, with or without `05111f9d`. The aim `holders` has a new fault for it. Four of the same seeds now catch it, and 40 pass with the real rule. [The second reading](second-reading.md) confirms the change |
| The checker lets a returned host stand by for rings that share a standby, and a superseded load is not complete | Looser by just the changelog's new rules |
| `27efd912` deletes the tests of waiting for a gateway that was busy | Their mechanism has gone. `drains.py` plays their scenes under `overlap`. A swap no longer waits, as the changelog says |
| Five xfails of drains and two of standbys | Five pass with the same scene, and `e0529882` put one back. The seventh, a takeover during a swap, became a stated limit with its own test |
| The xfail of a long resend in a swap's last drain | Deleted, and **not fixed**. It is a stated limit |
| `tests/schedule/conftest.py` excused five scenes, and three failed | The head was mended, and the file deleted |
| `5b23eeba` let urgent prompts stand still for 120 s in place of 5, and replays run at 80% of full speed in place of 85% | Both hid regressions. The head was mended, and the limits are back |
| It also moved one window, widened one tolerance and lengthened one run | Needless, and put back |
| `test_what_leads_in_one_generation_leaves_the_other_its_tokens` gives its short prompt another tenant | **Weaker by design.** A prompt behind its own tenant's replay in another generation had a token within 15 s, and now gets a 429 at once |
| `test_a_ring_that_has_paused_serves_the_streams_that_have_had_their_200` pauses earlier | As strict. At the old time, only its precondition fails |
| A stalled stage, the knee's trips, the flood of choices and the losses of choices | As strict. The last two are heavier |
| The tests of the planner's rounds | Deleted with the planner. The checks of what clients get remain |
