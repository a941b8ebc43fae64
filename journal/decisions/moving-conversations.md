# Moving conversations to a new generation

**Since 0.13.0** no history is read ahead: see [smaller-serving-path.md](smaller-serving-path.md). **Since 0.15.0** most turns may not prolong a drain: see [the-reload-s-tail.md](the-reload-s-tail.md).

The problem: on a busy ring, later turns stayed on the old generation for 120 s, and then all met a cold
cache. Scoring the whole reload showed it: the worst 10 s were about 80% good at 3,800 tokens/s and 18% at 4,500,
some 130 s after the command.

Few conversations are left by then, so we had thought the step small. But those that are left are the long
ones. At 4,600 tokens/s, by arithmetic, 2 turns a second with 2,400 rows each add half again to all prefill.

## The rule

A turn moves if the ring's spare time can read its history in half of its time to the first token. Otherwise it stays,
if it will **end** by the drain's deadline. Histories of 2,048 rows or more are read ahead in their pauses.
While both caches are nearly full, the deadline is the end of the longest running answer, as in a swap.

Each gateway decides from the heads' reports alone, so gateways share no budget. A move uses up the spare
time that the next report shows, and a short history fits where a long one does not, so the cheapest move first with no queue.

## How it was measured

- **Cores:** `bench/simulated_reload.py` runs the real gateway, head and agent cores. A run takes two minutes.
  Its figures here are means of 3 seeds, under the admission modes that came before the single rule.
- **Rounds:** `experiments/moves_rounds.py` puts the real gateway over a ring that is modelled round by round, in
  which late prompts get only what is left. It is kinder than a real ring, so read only the differences. 6 seeds.

A cell has the good share, that of the worst 10 s, and the reload's length with 19 s of loading. Rows were taken
as the constants changed, with deadlines of 265 to 280 s.

## Chat, with room for two

| Rounds, 4,550 tokens/s | Good; worst; length | Refused |
|---|---|---|
| No reload | 99.8; 96.6 | 1 |
| All move at once | 96.6; 82.4; 185 s | 136 |
| Stay for 120 s, as before | 99.0; 93.4; 276 s | 43 |
| Stay if the turn ends by the deadline, and nothing else | 99.5; 95.9; 295 s | 12 |
| That, and moves into all spare time | 99.5; 95.1; 295 s | 14 |
| That, and reading ahead from 2,048 rows | 99.4; 94.2; 296 s | 15 |
| The same from 1,000 rows | 99.3; 94.3; 295 s | 16 |
| From 2,048, and a turn that moves gets only what others leave | 99.3; 94.3; 296 s | 15 |
| **Moves and reading ahead, with half of the time held back** | 99.4; 95.4; 306 s | 15 |
| The same, for clients with no `max_tokens` | 99.1; 94.1; 294 s | 41 |

| Cores, hops of 0.8 ms, 4,080 tokens/s | With `max_tokens` | Without |
|---|---|---|
| No reload | 100.0; 99.2 | |
| Stay for 120 s | 97.2; 86.7; 262 s | |
| The rule, holding back 20% of the time | 98.1; 79.8; 290 s | 97.4; 79.8; 260 s |
| 35% | 98.2; 82.9; 295 s | 97.7; 83.1; 274 s |
| **50%** | 98.0; 86.1; 297 s | 97.3; 85.4; 274 s |

**Near the knee, the whole gain comes from judging a turn by its end.** Long answers then leave from 120 s on, and short
ones last, so the step becomes a ramp. We had expected early moves and reading ahead to help, and both cost a little:
most conversations end by themselves before they must move, and 59% of the histories that are read ahead are never used.
With 20% held back, the worst 10 s were worse than under the old rule. So we hold back half, and chat near the
knee hardly moves early at all. The deadline went from 280 to 270 s, since some of these reloads passed 5 minutes.

**Two generations' fixed costs do not make haste pay.** Answers that run at the switch keep the old generation's
microbatch in every round for 150 s in any case. Moving all at once saves only the last 110 s of that, and was far
worse. What is left between a reload and none is probably that cost, and the old generation's small prefill steps. We did not separate the two.

## Agents

| Rounds, 40 agents, no cost for attention | Good; worst; length | First token, p99 | Rows read while a client waited |
|---|---|---|---|
| No reload | 100; 100 | 2.6 s | 473,000 in 330 s |
| Stay for 120 s | 96.6; 65.8; 196 s | 10.8 s | 1,163,000 |
| All move at once | 98.2; 86.3; 88 s | 11.0 s | 1,064,000 |
| The deadline alone | 99.6; 86.0; 295 s | 8.8 s | 1,156,000 |
| That, and moves by room | 100; 100; 250 s | 4.5 s | 1,316,000 |
| **That, and reading ahead** | 100; 100; 151 s | 4.6 s | 699,000 |

Here room and reading ahead both earn their place. The newest history goes first, and not the cheapest: a row that is
read ahead saves a row later with the chance that the conversation returns, whatever its size, and that chance falls as the pause goes on.

A gateway keeps the old generation's tokens, and not the text. They take 4 bytes each and need no tokenizing. The price is
that a reload which changes the tokenizer or the chat template reads no history ahead.

## Under a shortage of memory

| Rounds, 790,000 rows for both, 3,650 tokens/s | Good; worst; length | Refused |
|---|---|---|
| Stay until the usual deadline | 98.1; 89.7; 305 s | 70 |
| That, with no cache held back from moves and reading ahead | 98.1; 90.2; 314 s | 82 |
| Stay for 120 s | 98.4; 91.8; 272 s | 58 |
| All move at once | 98.9; 92.6; 181 s | 24 |
| **Stay only if that does not prolong the drain** | 98.9; 92.6; 181 s | 24 |

Our first guess was that no room should mean staying here too. It was the worst: an idle history is soon evicted, so
staying saves little, and the shortage lasts until the old weights go. No turn waits at the gateway. The cores gave
99.6; 94.6; 190 s at 3,600 tokens/s, on 2 seeds.

## With the single rule for admission

| Cores, the final constants, an early version of that rule | Good; worst; length | Good, by seed |
|---|---|---|
| Chat at 4,680 tokens/s, hops of 0.4 ms | 96.6; 83.0; 295 s | 96.8, 94.4, 98.5 |
| The same with no `max_tokens` | 95.8; 77.8; 285 s | 96.4, 93.1, 97.9 |
| Chat at 4,080, hops of 0.8 ms | 97.9; 79.6; 292 s | 99.4, 96.5, 97.9 |
| 40 agents | 100; 100; 130 s | 100, 100, 100 |

Under the earlier modes those agents had 99.3; 88.4; 143 s. A head then took warming only when it was idle, so 84,000 rows were read ahead, against 715,000.

## Answers of unknown length

The benchmark's `max_tokens` is each answer's exact length. Clients that send none, or thousands, were all taken to need
150 s, and so still moved together at 120 s. The tables above have that rule. Any other one length only shifts the step.

So a gateway notes the lengths of each generation's last 1,024 later turns. A turn stays while its chance of passing the
deadline is small, and a history that costs more to move may take a larger chance. An answer that its limit cut counts
as endless, so the benchmark's clients are judged as before, and so is everyone on a gateway that has seen few answers.

| Rounds, 4,550 tokens/s, no `max_tokens` | Good; worst; length | Refused | Longest reload |
|---|---|---|---|
| All need 150 s | 99.3; 93.8; 277 s | 21 | 301 s |
| All need 70 s, with earlier constants | 99.4; 94.0 | | 377 s |
| A chance of 1% for 1,000 rows, up to 10% | 99.4; 94.8; 299 s | 18 | 326 s |
| **2%, up to 10%** | 99.5; 95.6; 302 s | 13 | 326 s |
| 5%, up to 50% | 99.6; 96.2; 316 s | 10 | 378 s |
| With exact lengths, for comparison | 99.6; 96.1; 296 s | 10 | 301 s |

| Cores, the single rule, 3 seeds, no `max_tokens` | Good; worst; length | Misses from 140 to 200 s |
|---|---|---|
| 4,200 tokens/s, all need 150 s | 99.6; 95.6; 258 s | 11 |
| **By observed lengths** | 99.7; 95.3; 268 s | 0, but 11 more from 220 s |
| 4,600, all need 150 s | 97.3; 81.1; 270 s | 106 |
| **By observed lengths** | 98.1; 81.5; 289 s | 40 |

The step is gone, but on the cores the worst 10 s are no better: other moments are as bad. The price is a reload that is
10 to 25 s longer, and now and then passes 5 minutes. No rule avoids that price. An answer cannot change weights, so only one
that begins a longest answer's time before the deadline is sure to meet it.

## Real processes

One run each, on 8 cores and shaped hosts at 10 Gbit/s, after a warm-up of 60 or 70 s. At most 0.5% was stolen. None was refused, and no answer was wrong.

| Offered | Devices | Held back | Good; worst; length |
|---|---|---|---|
| 4,077 | Room for two | 20% | 99.0; 87.1; 277 s |
| 4,053, the same seed with quicker hops | Room for two | 20% | 99.5; 94.1; 264 s |
| 3,544 | 73 GB | 20% | 99.8; 97; 200 s |

The second run's worst 10 s began 44 s after the command, when early moves are at their peak. None of these runs had the final 50%.

Two later runs had it, at 3,960 tokens/s on one seed, while tests loaded the whole machine. They gave 99.1; 85; 284 s
before the single rule for admission, and 98.0; 74; 284 s with it. Both had their worst 10 s at 192 s. The cores gave
99.9; 96.7; 284 s at 4,080, with worst spells of 94, 96 and 100. So 95% in every 10 s at 4,000 tokens/s is not reached.
