# Flex work rides in the prefill lane

## The problem

A bulk job either lost half of its prompts to 429s or made chat late. A low weight did not help, since its streams still
sat in every microbatch. The design proposed a regulator: admit bulk streams below a gap of 180 ms, and drop them above 186.

## The choice

We did not build that regulator. A flex answer is not a stream at all. After each token it waits in the state `SPARE`, and
its next row rides in a prefill step that leaves only while no other prompt waits. Stages already pause prefill for decode,
so the priority is strict, and the pace, the shares and the door never see flex work. The price is a gap of about 0.7 s.

| Mechanism | What flex work adds to it |
|---|---|
| The queue's classes | Its own class, with fair queueing between flex tenants |
| The one rule to preempt | The weakest right. It also keeps one block free for each other session |
| Eviction | Blocks that only flex work has used go first. Alone, it would turn the whole cache over in 100 s |
| Replay and starting over | A refusal becomes a wait. A request that nothing ties leaves a draining ring |
| Tenants' shares | In a drain, starved sessions become an ordinary tenant of weight 0.1, 64 at a time |
| Usage | Tokens and results are booked under the ring name `flex`, so every older sum is unchanged |

## Figures

One ring on loopback, commit 92f17876, three runs each with fresh seeds, five clusters side by side on 32 cores, steal
under 0.1% (`experiments/flex_table.sh`, then with shorter windows). Every answer and bill was right, and no flex request failed.

| Case | Chat good | Flex tokens/s | Target |
|---|---|---|---|
| Steady, 50 s, at 2,590 to 2,860 offered | 100, 99.9, 100% | 1,259, 1,079, 1,106 | 99%; 1,000 beside 3,000 |
| A whole reload, at 2,950 to 3,080 | 99.5, 99.9, 100% | 473, 511, 464 | 97% |
| The first 10 s of a jump to 2,260 to 3,230 offered | 100% each | 1,092, 1,540, 1,264 | 95% |
| Alone, 20 s | | 4,232, 4,138, 4,183 | 90% of the next row |
| The same loops as ordinary work | | 4,612, 4,692, 4,907 | |

- The steady window opened before chat had reached 3,000, so the 1,000 tokens/s are not shown at the full rate.
- A host was lost in three runs of the first version, a6ea7ed9, with 2% steal. No flex request failed, and no stream was lost.
  Chat was 33 to 46% good in the 60 s around the loss, on a crowded machine and with no control run.

## Why two targets are missed

[At 0.14.0](../measurements/ring-0.14.0.md), flex work gets 85 to 88% of ordinary work alone, and 830 to 1,050 tokens/s beside chat.
[A script](../experiments/flex_steps.py) adds up a stage's time from the steps that return. Each row is one run on three shared cores with
`--slowed 4`, which also shrinks the runtime's own delays, so the rates are 5 to 12% higher than in real time. No answer was wrong.
The one try in real time had 17 to 48% steal, and says nothing.

| Case | Tokens/s | Rows in a prefill step | Prefill: fixed costs, rows | Decode: fixed costs, rows | Idle |
|---|---|---|---|---|---|
| The loops as ordinary work | 4,902 | 821 | 9.3, 38.1% | 28.1, 19.5% | 5.0% |
| As flex work | 4,442, or 91% | 544 | 13.1, 35.5% | 25.5, 17.6% | 8.3% |
| The same with `STEP_TRIP = 0.3` | 4,679, or 95% | 840 | 8.7, 36.7% | 26.8, 18.5% | 9.3% |
| Chat, with 3,002 offered | 2,711 | 287 | 19.6, 28.1% | 17.1, 10.8% | |
| Flex work beside that chat | 1,147 | 450 | 5.8, 13.1% | | 5.5% |

- **Alone, half of the loss is the size of flex steps.** `STEP_TRIP` keeps them small, since a chat prompt that arrives goes round behind them.
  Steps of the ordinary size gave back 5 of the 9 points, and the rest is idle time. They also took 1.0 s to go round instead of 0.6 s, of the 2 s that
  chat has for a first token. No jump was timed with them, so the setting stays. We had blamed the size of microbatches, but that is 138 rows either way.
- **Beside chat, the ring is full.** Chat took 76% of a stage's time, flex work 19%, and 5.5% was idle. A hundred flex tokens a second cost 1.6%,
  so the range of the three runs is only a change of 4 points in what chat takes. That run did not itself miss, since chat delivered less than was offered.
  The largest overhead is the fixed cost of chat's small prefill steps, which leave at once for the sake of first tokens.

## A lost host

Three runs of 0.14.0 lost a host beside chat, on three cores that were starved of CPU and also ran tests, with no steal. None of the 1,000 flex loops had a request
refused or lost, no stream was lost, and all 8,019 answers were right. No bill was wrong, though the report says that it is incomplete.
Chat, at 2,350 to 2,480 offered, had 0, 347 and 322 refusals, and flex work got 1 to 21 tokens/s. So these runs show only that flex work waits.

## What failed

"Model" is `tests/schedule/model_ring.py`, one or two seeds.

| Option | Result |
|---|---|
| The prefill lane only, even when alone | Model: 3,820 to 4,130 tokens/s against 4,990 as ordinary work. With the decode lane when alone, 4,920 to 5,010 |
| A window of rows that counted chat's rows too | Model: 1,750 beside chat. **Real: 165 to 437.** Real prefill goes round more slowly, so chat alone filled that window |
| A window three times as wide | Model: 1,050 against 1,130. Steps got smaller, and paid more fixed costs |
| **A limit on the number of flex steps** | The table above |
| More steps beside light chat | Model: 3,240 against 2,630 beside 100 tokens/s. Not timed on real processes, so it is only `experiments/flex_more_steps_beside_light_chat.patch` |
| Letting chat's decode take up to 60% of the ring, as it does with no flex work | Model: 720 to 894. With 25% while flex work waits, 1,144 to 1,215. Both came after the table above |

The first version's reloads were only 82 to 86% good. Those runs shared the machine with seven clusters and their answer
checks. We then changed three things at once, so their parts are unknown: fewer clusters, no flex step while streams miss
their gap, and no promotion in a drain's first 20 s.

A test of several choices found that a prefix which only flex sessions shared was counted against a new chat prompt, once
the session that had read it was gone. What others hold is now also bounded by their own blocks.

## Limits

- A later turn of flex work does not follow its cache, and a flex request does not move from a busy ring to an idle one.
- Promoted sessions at first escaped their tenant's limits. They now count, so a tenant with a low `sessions` and a long queue of keyed requests prolongs a drain.
- Keyed requests at first all finished in the drain. In a swap, 1,500 that had not started kept chat down for 157 s, so those now move.
