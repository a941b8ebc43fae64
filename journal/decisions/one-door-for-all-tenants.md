# One door and one line for all tenants

The problem: an overload from eight tenants gave 3,572 good tokens/s a ring, where one tenant had 4,329. With a thousand tenants, a cell of 84 rings collapsed.
A late prompt also waited for up to 38 s. This entry overturns the doors and turns of [admission.md](admission.md) and [self-clocked-head.md](self-clocked-head.md).

Figures are **simulated**, unless they say real: one ring behind a gateway core, from [`door_cases.py`](../experiments/door_cases.py). A cell has one seed, or several with slashes.
Seeds differ by about 5%, and they are the seeds that the tuning used. The schedule changed a little meanwhile. A thousand tenants share no system prompts, so the ring carries fewer of their tokens.

## The rule

1. The ring has one door, which watches the queue of all tenants.
2. Prompts that can be on time go by deadline, whoever sent them. Late ones get what is left, by weight.
3. The tenants that have had least prefill in 10 s, up to half of the ring, go ahead of that line. They are not shed unless their refused prompts make them large.
4. A tenant's streams keep up to a third of the ring, however many others have prompts.

| | `47f41815` | Now |
|---|---|---|
| Overload, 1 tenant: good tokens/s; later turns good | 4,079; 91% | 4,052; 92% |
| 8 tenants | 3,314; 43% | 4,106/4,275; 89/86% |
| 1,000 tenants | 597; 10% | 4,344; 92% |
| ... seconds until 90% are good again, while refused clients retry for 10 s | 25 | 15 |
| A crowd of 1,000 tenants: good tokens/s; seconds until well | 1,975; 35 | 3,941; 10 |
| A small tenant beside those overloads: good; refused | Not run | 93 to 100%; 0 |
| `streams`: p99 first token; good; refused | 38 s; 88%; 0 | 19 s; 82%; 0 |

The rows for 1 and 1,000 tenants and for `streams` predate the last small changes. The 88% is of this design with the old wait. These pairs differ only in this change, and have one tenant:

| Good, % | Without | With |
|---|---|---|
| A reload at about 4,200 | 95/86 | 94/86 |
| A stalled reload at about 3,700 | 88/82 | 87/81 |
| 200 agents, overloaded | 41.6 of 391 tokens/s | 39.2 of 428 |
| The Mooncake trace | 99.1 | 99.1 |

## On real processes

These are `bench cell --rings 1 --scene overload`, with `47f41815` and main side by side on one seed. So main also has that day's other changes.
Each had 3 cores, in time slowed twice, and they swapped cores. Under 0.1% was stolen, and no answer was wrong.

| Before; after | Good tokens/s | Later turns good | Late first tokens | p99 first token | A small tenant: good; none refused |
|---|---|---|---|---|---|
| 8 tenants, seed 8902 | 2,629; 3,969 | 30; 84% | 611; 218 | 46; 21 s | 99; 98% |
| 8 tenants, seed 8904 | 3,383; 3,591 | 48; 79% | 456; 423 | 37; 20 s | 99; 97% |
| 200 tenants, seed 8903 | 3,556; 4,051 | 42; 86% | 395; 246 | 15; 22 s | 94; 95% |
| 8 tenants, in turn at full speed on 4 cores that were 90 to 95% busy | 860; 2,418 | 12; 66% | 732; 286 | 52; 21 s | |

**The targets of 4,200 and 90% are missed.** Of the admitted prompts, 14 to 25% were still late. In simulation nearly all such prompts come in while the door is open.
One run of `streams` on 6 cores had a p99 first token of 19.5 s, with none refused. It was 71% good, where [earlier runs](../measurements/final-release.md) had 77 to 83%.

## One rule on the backlog loses

We hoped to replace the door's states by one limit on the queue.

| | Shed above 0.25 s | Above 3 s | The door |
|---|---|---|---|
| Overload, 8 tenants: good tokens/s | 4,294 | 3,672 | 4,106 |
| `streams`: refused; good tokens/s | 6,709; 1,884 | 1,412; 2,674 | 0; 2,641 |

A short limit gains 5% in an overload, and refuses a fixed pool for ever. A limit that suits the pool loses the overload. The two differ only once their clients are let in, so the guess stays.
Two of its constants went: late prompts no longer go first behind a shut door, and any growth of a standing queue shuts it.

## What else lost

| Design | 8 tenants: good tokens/s; later turns | 1,000 tenants | Why |
|---|---|---|---|
| One door, with turns as before, and late tenants 1,024 rows behind | 3,578; 47% | 2,373; 30% | A prompt is judged at an eighth of the ring, so few can be on time |
| ... and a prompt keeps its turn for 0.2 s ([patch](../experiments/door_lagging_tenants.patch)) | 3,184; 51% | 2,182; 27% | The small tenant waited for every turn, and was 53 to 75% good |
| One line, with the shorter period that protected small tenants' gaps | 3,757; 88% | 3,618; 71% | |
| ... without that period | 4,244; 89% | 3,832; 73% | It now applies only beside slowed streams and replays |
| Any tenant below the large ones' mean goes ahead ([patch](../experiments/door_behind_by_use.patch)) | 3,823/4,005; 55/64% | 3,462/3,555; 35/30% | New conversations passed later turns |
| Small tenants have up to 0.15 of the ring | | 3,853; 84% | The small tenant was refused 27 times in 60 |

A memory of 20 s, with the ring's highest recent room, made a whole crowd small at first: 3,018 good tokens/s. The present room gave 3,572, and 10 s gave 3,941.

## How long a late prompt waits

A standing queue of B seconds makes B / W of the prompts late, if each may wait W. So a shorter wait always costs good requests.

| W, in times `queue_s` | `streams`: p99; good | A stalled reload: good |
|---|---|---|
| 3.5 | 38 s; 88% | 83 to 88% |
| 1.6 | 19 s; 71% | 79% |
| Until 2.7 after the first late prompt, and at least 1.6 | 19 s; 72% | 80%, and 86% once any growth shuts the door |
| **The same with 3.5, counted anew after a replay** | 19 s; 82% | 87% |

With 2.7, two tests of recovery after a loss failed. So the first late prompts of a passing overload can still wait over 3 times `queue_s`, and that known issue stays.

## Modest tenants

The rule above [shed tenants that were well within their shares](../bugs/admission/one-door-sheds-the-wrong-tenants.md). Now the door is not for a tenant that has asked for under 80%
of its share of prefill in about 30 s. Shares are by weight among those that ask, less the smallest tenth. With one tenant nothing changes.

[`door_neighbours.py`](../experiments/door_neighbours.py) puts five such tenants beside each of three floods, on two seeds. These are their refusals, of about 800 prompts in each row. The tuning used these cases:

| The flood is of | 0.14.0 | `668cb575` | Now |
|---|---|---|---|
| Prefill | 0 | 18 | 0 |
| Cache | 0 | 124 | 0 |
| Streams | 0 | 123 | 0 |

These are two seeds that the tuning did not use, with `668cb575` first:

| Case | Good tokens/s | Later turns good, % |
|---|---|---|
| Overload, 8 tenants | 4,068/4,170; 3,996/4,102 | 86/88; 89/86 |
| Overload, 1,000 tenants | 4,053/4,123; 3,948/3,965 | 93/87; 93/85 |
| A crowd of 8 tenants | 4,672/4,491; 4,503/4,490 | 91/94; 91/95 |
| A crowd of 1,000 | 4,201/4,199; 4,245/4,032 | 94/96; 95/96 |
| 8 tenants, a slow stage and stalls: all tokens/s, since none is good | 1,507/1,592; 1,532/1,611 | |
| 8 tenants, short of CPU | The same: 1,245/2,033 | 74/85 |
| 8 tenants beside a pool of 300 clients | The same: all good, none refused | 100 |

| What lost, on one seed | Why |
|---|---|
| A second door for refusals of cache | It left a flood of streams as it was, and spared only half of the bursts |
| Streams count in a tenant's demand, and the smallest half dilute no share | No neighbour was refused, but the overloads fell to 3,395 and 2,984. Most tenants were modest |
| Modest up to 90% of the share | The small tenant beside 8 others fell from 97% good to 88 |

**`streams` is not won back.** It has one tenant, and lost its 12 points to the shorter wait of late prompts, as the table above shows. A pool of clients keeps a queue of fixed length,
so either few wait long or more wait less. The old wait was K45. With `LATE_QUEUES` at 2.4 in place of 1.6, one simulated seed was 87% good with a p99 first token of 27 s, where it is 81% and 19 s.
That was not taken, since it lengthens a wait that the manual states.

## Greedy tenants

A shut door [gave its room to whoever asked most often](../bugs/admission/a-flood-takes-the-shares-of-many.md). Now the head divides all that it has let in by max-min fairness, on what the tenants asked for.
A tenant that has had over 1.25 times its part, and 5% of the whole beyond it, gets a prompt in only when no other waits. That holds only behind a shut door, while the ring reads at least 75% of what it could.

These are from [`door_shares.py`](../experiments/door_shares.py), before and after, on one seed that the tuning did not use:

| Beside a flood | Their prompts refused, % | The flood's part, %; its fair part | Prompts read a second | ... on time |
|---|---|---|---|---|
| 40 tenants, in pairs | 33; 13 | 36; 13; 2 to 5 | 3.13; 2.96 | 2.72; 2.69 |
| 40, at random | 28; 18 | 30; 14; 2 | 3.05; 2.84 | 1.96; 1.98 |
| 40, at 0.7 of their shares | 10; 9 | 40; 38; 33 | 3.12; 3.07 | 2.42; 2.32 |
| 8, at random | 23; 14 | 35; 20; 11 to 15 | 3.02; 2.77 | 2.23; 2.15 |

The door's own cases follow, at a load of 3,200. The 5% was chosen after seeds 21 and 22. Runs with a star predate counting later turns apart, which changed nothing in three cases that were repeated.

| Good tokens/s, before; after | Seeds 21/22 | Seeds 31/32, not used in tuning |
|---|---|---|
| Overload, 1,000 tenants | 4,141/4,248; 4,084/4,333* | 4,333; 4,445 |
| Overload, 8 tenants | | 4,266; 4,251 |
| A crowd of 1,000 | 4,066/3,757; 4,006/3,755* | |
| Overload, 8 tenants beside a pool of 300 | 3,863/3,776; **3,071**/3,985* | 3,867/3,682; 4,022/3,699* |
| 8 steady tenants beside that pool | | The same: 2,860/2,854 |
| 8 tenants, a slow stage and stalls: all tokens/s, since none is good | | 1,997/1,967; **1,877/1,878** |

So the slow ring serves 5% less. In the run with 3,071 the door opened a second time, and it is not known whether this rule makes that likelier.
`door_neighbours.py` still has no refusal, on one seed. With one tenant nothing changes.

| What lost ([patch](../experiments/door_greedy_variants.patch)) | Why |
|---|---|
| One rule in place of the 80%: no tenant below the fair level is shed | The forty had 1 to 3% refused, but the prompts on time fell from 2.47 a second to 1.12 |
| A greedy tenant may find a short queue | The flood kept 20 to 23% of the ring |
| It is held back at an open door too | The overloads took over 20 s to end, where they take 15 |
| Its later turns are held back like its new conversations | Among 1,000 tenants, later turns were 33% good |
| No 5% beyond its part | The forty did better, but 1,000 tenants had 8% fewer good tokens |

## What stands in the way

- **The door needs 10 s to tell a pool from an overload, and tries again after 30 s.** Both let in late prompts, which are most of the late ones that remain. Later turns are refused while those are read.
- **Among a thousand tenants, short prompts are favoured,** since a long one makes its sender large. In the overload, 8% of new conversations over 2,000 tokens were good, and 17% of all. Before, it was 0 and 3%.
- **The room for prefill is still a forecast.** In simulation it is mostly within 5% of the rows that are read while a queue stands. Correcting it by that measurement was not tried.
