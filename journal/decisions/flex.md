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

- Alone, flex work got 88%. Its microbatches are sized from the stages' costs, without the hops that the pace learns.
  Teaching the pace from flex trips would let a saturated flex lane distort the sizes for chat, so we did not.
- The steady window opened before chat had reached 3,000, so the 1,000 tokens/s are not shown at the full rate.
- A host was lost in three runs of the first version, a6ea7ed9, with 2% steal. No flex request failed, and no stream was lost.
  Chat was 33 to 46% good in the 60 s around the loss, on a crowded machine and with no control run.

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
- `status` shows flex sessions apart, but nothing by tenant. The metrics and `usage` do.
- Keyed requests at first all finished in the drain. In a swap, 1,500 that had not started kept chat down for 157 s, so those now move.
