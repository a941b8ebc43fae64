# Late prompts behind a shut door

The problem: at three times capacity, one ring gave about 4,000 good tokens/s against a target of 4,600. Its p99 first token was 11 to 17 s,
where `c4cf386d` had [7 to 10](../measurements/ring-0.14.0.md). In a real cell, [42% of the admitted prompts were late](../measurements/where-the-time-goes-cell.md).

**The p99 is mended for one tenant, at 7.5 to 7.9 s. Goodput is unchanged, and the cell's case is not mended.**

Figures are **simulated**, with one run a cell, unless they say otherwise. Two runs that differ slightly can end 3% apart.
[`door_why.py`](../experiments/door_why.py) notes what the head knew of each prompt. [The options](../experiments/door_switches.patch) apply to `5f66272b`.

## Which prompts are late

| Before the change | Late | Known to be late when admitted | The door then |
|---|---|---|---|
| Three times capacity, 240 s | 115 of 5,810 | 107 | 112 came in one timed lift, and 3 behind the shut door |
| A quiet reload at 4,470 | 196 | 186 | 165 came before it first shut |
| A stalled reload at 3,820 | 262 | 152 | 219 came before it first shut |
| The first 120 s of three times capacity, three tenants | 728 | 607 | 344 before it shut, 335 in lifts, and 49 behind it |

We guessed that the head misjudged its prompts. It seldom does. It admits late ones on purpose while the door is open, since a fixed pool of clients
[must not be refused](overloads-end.md). A lift lets in 2% of all that an overload admits, so those prompts are the p99. They were 5 s of work, but waited up to 21 s.
New conversations kept passing them, and left them a quarter of the prefill.

## The change

Behind a shut door, a new conversation passes no late prompt of its tenant. Later turns still do. After a lift, the door shuts on any growth of the queue, where it waited for a fifth.
Neither changes when the door first shuts, so a load that it never shut on is served as before.

These are **real processes**, on an idle machine with 32 AMD EPYC cores. [The script](../experiments/door_pairs.py) ran `5f66272b` and the change side by side on one seed,
and they swapped cores for each of three turns. That stood in for alternating runs, which would have taken twice as long. Each cluster had 7 or 8 cores.
The seeds were 481920001 to 481920003, and at most 0.0, 0.6 and 0.0% was stolen. None of 77,585 answers was wrong.

| | Before | After |
|---|---|---|
| **Three times capacity:** p99 first token, s | 12.5, 15.4, 14.6 | **7.9, 7.5, 7.7** |
| The longest, s | 23.9, 27.4, 26.7 | 12.1, 11.7, 12.3 |
| Good tokens/s | 3,810, 3,962, 4,007 | 3,830, 3,944, 3,983 |
| All tokens/s | 3,968, 4,074, 4,094 | 4,009, 4,037, 4,123 |
| Late first tokens | 116, 143, 117 | 146, 120, 123 |
| Good in the longest class of prompts, % | 55, 53, 60 | 57, 42, 55 |
| Good in the worst 10 s, % | 23, 21, 19 | **12, 12, 13** |
| **A stalled reload at about 3,760:** good, % | 69.4, 77.8, 79.5 | 73.0, 77.9, 82.2 |
| p99 first token, s | 31.2, 13.9, 27.2 | 17.6, 8.9, 27.2 |
| Refused | 951, 819, 719 | 926, 789, 624 |
| Good in the worst 10 s, % | 23, 33, 42 | 42, 39, 40 |

The price is that the same refusals come closer together, while the late prompts are read. The reload's gain is within the spread of its runs.

| Simulated: before; after | Offered | Good, % | Worst 10 s | Refused | p99 first token, s |
|---|---|---|---|---|---|
| A quiet reload | 4,470 | 93.2; 92.4 | 57; 38 | 167; 230 | 16.6; 14.5 |
| | 4,550 | 86.7; 87.7 | 39; 32 | 460; 428 | 23.5; 22.9 |
| A stalled reload | 3,820 | 86.9; 87.8 | 42; 33 | 368; 350 | 31.2; 28.8 |
| | 3,850 | 85.9; 86.6 | 44; 38 | 377; 348 | 21.3; 18.7 |
| | 4,030 | 85.0; 83.7 | 47; 27 | 468; 410 | 19.2; 29.6 |
| Three times capacity, three tenants | 14,700 | 23.8; 23.2 | 19; 13 | 14,355; 14,517 | 31.9; 28.6 |
| 200 agents, overloaded | 409 | 36.2; 36.2 | 16; 16 | 362; 362 | 28.2; 28.2 |

The run at 4,030 lost in a second busy spell, when the door was slower to shut. It never shut in three quiet reloads at 4,150 to 4,240, a stalled one at 3,520, or one of 60 agents.

## Each option

The small ring is that of `test_lasting_overload_takes_nearly_as_many_rows_as_the_ring_can_read`, over eight seeds. Its 20 s hold a lift.

| Option | Result | Kept |
|---|---|---|
| New conversations pass no late prompt (`BACKLOG`) | p99 6.6 s for 11.6, and 4,180 good tokens/s for 4,194. Alone it failed the small ring's test, with a mean of 379 on time for 386 | Yes |
| ... and any growth ends a lift (`AGAIN`) | 387 on the small ring, whose longest wait halves. Nothing at three times capacity | Yes |
| ... or growth by a tenth shuts the door at any time | 397 on the small ring. It changes when the door first shuts, and was not tried on the full ring | No |
| ... or any growth does (`GROWN=1`) | One reload had 89 late for 174. Two had about 30 more, and two were as before | No |
| ... and half the wander counts (`WANDER=0.25`) | No further change in the one reload tried | No |
| Late prompts get a half or 0.6, in place of `BACKLOG` | The small ring's test failed or barely passed, and later turns would pay | No |
| No `clears`, with `BACKLOG` | In an overload's first 120 s, 4,267 good tokens/s for 4,356 | No |
| A lift marks the lower of two rates as too much (`LEAST`), with `BACKLOG` | Three tenants: p99 9.4 s for 31.9, and 488 late for 691. But refusals outlasted a small crowd, which failed that test | No |
| ... and three tenants aim at the period of one | 3,616 good tokens/s for 3,529. The short period protects a small tenant's gaps | No |
| A long new conversation loses 0.65 of its extra time (`LENGTH`) | **4,964 good tokens/s for 4,180.** But it admits 3% of those over 2,048 tokens, for 23% | No |

## The roofline, and what stands in the way

A stage's step costs 8 ms and 40 µs a row. A microbatch that goes round in 200 ms has 189 rows with free hops, and had about 140. A full prefill step costs about 47 µs a row.
So a token with *r* rows of prefill takes 82 + 47*r* µs of each stage at best, and 97 + 47*r* with these hops.

| Rows of prefill a token | Free hops | These hops, never idle | Simulated: all; good | Real: all; good |
|---|---|---|---|---|
| 2.1, as below capacity | 5,520 | 5,110 | | |
| 2.64, as in the overload | 4,850 | 4,520 | 4,285; 4,180 | 4,010 to 4,120; 3,830 to 3,980 |
| 1.89, with `LENGTH` | 5,850 | 5,380 | 5,087; 4,964 | |

1. **No rule that ignores length reaches 4,600.** Late answers and long gaps cost only 2 to 5%. The clients go on after a refusal, so their next prompt carries history that was never cached.
   An admitted new conversation then has 537 rows to read, for 378. The door takes 17 to 23% of every size. Only starving long prompts passes the target, and we would not pay that.
2. **Each tenant's door learns alone.** Three tenants get about 3,400 to 3,500 good tokens/s, with six times as many late prompts. The real cell had several too, so this may explain part of its 42%.
   A smaller rate is noisier. One door marked 512 requests in 20 s as too many, where the usual demand was 410. It took that for a fall, and opened for 13 s.
   `LEAST` cures this, but then misses a true fall of a third. Sharing one door would let a flood get another tenant refused.
3. **Near capacity, open traffic looks like a fixed pool for about 25 s.** In a stalled reload, the queue stood at 3 to 5 s while the sessions stayed within 15 of 814.
   Prompts admitted then can still wait 39 s, so the known issue about `queue_s` stays.
