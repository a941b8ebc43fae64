# How long streams pause when a cell loses machines

Figures are simulated unless they are called real. The real ones are from [a run of 84 rings](../measurements/the-cell-at-its-limits.md) before these changes, with 1 to 2% stolen on the median machine.

## One lost host

The target is 95% of its streams within 2 s. An earlier run had 50 to 68%, and this one 84, 84 and 57%. The third loss was of a head.

### Where the pause went

We fitted each real pause as a part for its gateway, a part for its new ring, and a part for the rows ahead of it there. That leaves 0.1 to 0.2 s unexplained.
The fit cannot tell noticing from the quickest ring's trip, so that trip is taken as 0.3 s, from the simulation.

| Mean, s | Real: a middle host | Real: a head | Light rings: a middle host; a head | Least |
|---|---|---|---|---|
| Noticing, from the stream's last token | 0.75 | 1.2 | 0.27 to 0.32; 0.53 to 0.56 | 0.3; 0.45: a missed heartbeat, or two missed reports |
| Choosing a ring | In the above | In the above | 0 | 0 |
| The head's queue, and sending the rows | 0.3 | 0.2 | 0.13 to 0.17; 0.11 | 0.1: half of an even share of 5,000 rows, at 25,000 a second |
| Going round, to the first new token | 0.55 | 0.5 | 0.22 to 0.27 | 0.2: a step of 200 rows |
| The whole pause | 1.6 | 1.9 | 0.7; 0.9 | 0.6; 0.75 |

`experiments/lost_host_parts.py` made the light rings' column, with 7 rings that each get as many replays as one of 84 would. It ran at 3,200 and 4,300 tokens/s, and at 3,300 with 9% stalls,
and all of 1,245 streams were within 2 s. So neither the head's order nor its steps are at fault. The real cell had what light rings lack: slow machines, and gateways that run late.

### Noticing

A gateway left a ring only after 1.5 times its longest recent pause, which it took from the gaps between reports. Those include the gateway's own delays, and even a gap of 0.35 s
put the limit past the first report of a missing heartbeat. So nearly every gateway was one or two reports late, while in 15 minutes hardly any ring was left in error.

- A gap now counts only if the head's own clock shows it too, and only if it would have been a false alarm.
- No earlier pause excuses more than 0.9 s, since a replay could then hide nothing.
- A gateway looks for silent heads whenever another head reports, and not only at its ticks. With 83 heads that report at random moments, a gateway's core left one after 0.42 s in place of 0.52,
  and 0.44 at most in place of 0.64, in each of three seeds. Seven light rings showed no gain, probably since they all report at the same moment.

`experiments/false_alarms.py` runs the rule on made-up reports, for three seeds of three hours. Noticing counts from the last heartbeat that came back.

| The ring's pauses | Before: false alarms an hour; noticing, s | After |
|---|---|---|
| None, or 15 ms for 9% of the time | 0; 0.81 to 0.87 | 0; 0.49 |
| A mean of 0.1 s, every 10 s | 0.3 to 0.7; 0.85 to 0.88 | 3.3 to 4.3; 0.64 to 0.70 |
| A mean of 0.3 s, every 10 s | 4.3 to 5.3; 1.61 to 1.69 | 19 to 21; 0.99 |
| 0.3 s of each second, as in `sick` | 0 to 0.3; 0.82 to 0.90 | 0.3; 0.74 |

**That is a trade.** A false alarm on a full ring costs the cell about 25 s of one ring's time. So the second kind of ring costs 3% of itself, and the third up to 14%, though routing keeps it far from full.
At most 3% of the rings are left early in 3 s, as before. `false-alarm` and `sick` were 100% good on five light rings, but so few have no room to leave one early.

If every real gateway had noticed at the first report, the three losses would have had 93, 94.5 and 99% within 2 s, by the fit.

**The next real run had 98.3, 98.3 and 98.0%,** with medians of 0.96, 1.00 and 1.17 s and about 1% stolen. Its gateways left the lost rings after 0.51, 0.50 and 0.43 s.
The cell was also far less strained by then, through other changes, so not all of that gain is from these. In the whole run, gateways took about 6,400 sessions off rings that were not lost,
which is as much as ten false alarms. It lost no tenth of the cell, and no gateway.

### Choosing a ring

`experiments/replay_herds.py` has the real rule, on rings as starved as those of [the earlier run](../measurements/where-the-time-goes-cell.md). Each figure is a mean of five seeds.

| Rule | One lost: most on a ring; within 2 s; median, p99 | Nine lost: most on a ring; p99 |
|---|---|---|
| Best of all rings, as in that run | 126; 52%; 1.9, 5.4 s | 251; 9.3 s |
| Best of three | 32; 96%; 1.3, 2.3 s | 169; 6.8 s |
| **And the two thirds with least strain count as equal** | 22; 97%; 1.3, 2.3 s | 107; 6.3 s |
| Best of three, and a gateway counts its own replays as if all had sent them | 30; 97%; 1.3, 2.3 s | 99; 7.3 s |
| Both of those | 21; 96%; 1.3, 2.3 s | 89; 7.5 s |
| Both, but best of two | 19; 94%; 1.3, 2.7 s | 86; 9.0 s |
| At random | 18; 81%; 1.4, 4.1 s | 85; 12.9 s |

The first row matches that run, so herds explain its figures. In the next real run, with best of three, no ring got over 32 after one loss, or 108 after nine.
The chosen rule hardly shortens a pause. It spares the rings that would get most: 20 replays left a ring's other requests 94 to 99% good, 66 left 67 to 85%, and 200 left 32 to 37%.

A replay also avoids a ring whose cache is full, where it waited for up to 30 s. And a lost ring's prompts now compare three rings, where all gateways used to pick the same one. Only tests show these two.

## A tenth of the cell

In the real run a tenth of the streams paused for over 61 s, nearly all of the draining generation. `experiments/replay_burst.py` gives one overloaded ring with 1,200 tenants 66 such replays, 30 s after a switch.

| Their waits: median, p90, longest, s; the others' good share | 5,500 tokens/s, seed 1 | 6,500, seed 2 | The same, with one line for all tenants |
|---|---|---|---|
| Before | 6.5, 18, 23; 51% | 4.1, 6.2, 7.2; 17% | 7.7, 15, 18.5; 37% |
| [A barred prompt wins no turn](../bugs/loads/barred-prompt-starves-a-generation.md) | 4.2, 12, 18; 41% | 5.5, 14, over 30; 15% | 7.7, 15, 18.5; 37% |
| **And [replays lead while some tenant's are few](../bugs/admission/replays-wait-behind-many-tenants.md)** | 2.2, 3.1, 3.5; 31% | 2.5, 3.5, 4.0; 10% | 2.5, 3.4, 4.0; 26% |

With all changes, a third seed at 6,500 gave 2.6, 3.8 and 4.2 s. The least is 2.6 s for the last one, at 25,000 rows a second. The second seed was lucky before, since the barred prompt was of the replays' own generation.
Begun answers now go first, and new prompts pay for it: 5 to 11 points of good share, over the next 22 s. In the first two columns, 37 and 23 other streams paused for over 2 s.

## A ring and a gateway together

`experiments/lost_gateways.py` loses a host and two of four gateways, on four light rings at 3,200 tokens/s. About 200 streams lose both. The target is 15 s at p99, and 20 s at most.

| Median, p99, longest, s | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| A middle host, before | 13.1, 21.4, 21.6 | 13.9, 21.1, 21.4 | 12.9, 22.0, 23.9 |
| The client leaves after 3 s, and its resend is as urgent as a replay | | 7.5, 8.6, 8.7 | 7.0, 7.9, 8.0 |
| **And the broken ring's head hands the stream over** | 4.8, 7.4, 7.9 | 3.8, 7.2, 7.7 | 4.8, 6.4, 6.8 |
| The last two, with no copy | | Over 35 at p99; 3.8, 7.2, 7.7 | Over 35 at p99; 4.8, 6.4, 6.8 |
| A head, before | | 13.8, 21.0, 21.4 | 12.9, 20.9, 21.2 |
| The client leaves after 3 s | 8.5, 14.2, 35 | 10.6, 14.8, 15.3 | 8.8, 11.9, 12.2 |
| **And its resend is as urgent as a replay** | 6.4, 8.2, 12.6 | 6.4, 7.7, 15.6 | 6.2, 7.3, 14.0 |
| **And [no copy is dropped](../bugs/resends/copy-dropped-while-the-link-was-full.md),** on a later head | 6.8, 7.6, 7.9 | 6.7, 7.8, 8.0 | 6.3, 7.0, 7.2 |

Three rings need about 6 s to read the lost one's rows, which is the least for the last stream.
Streams that lost only their ring now share that time, and their p99 rose from 4 to 5 s to 6 to 6.5.

On real processes, `bench cell --rings 4 --slowed 4 --scene ring-and-gateway --seed 501` gave 3.6, 6.7 and 7.1 s for the 338 streams that lost both. None was lost, 4,281 answers were right,
and the bills agreed. That was one run, on 3 cores that were fully busy, with nothing stolen. 0.14.0 had 11.7, 17.5 and 30.7 s on a whole machine.
The same command before these changes gave 10.8, 36.7 and 39.2 s, but its stages then had one layer each, and tests shared its cores.

- **The client** waited 10 s for a keep-alive, and 8 s more if it then picked another lost gateway. Now a stream that has been quiet for 1 s asks its gateway's `/live`.
  It leaves if that is silent for 2 s while another gateway's `/health` is good. A false alarm costs one resend, which the head serves from its transcript.
- **A broken ring's head** still has every transcript, unless it is the lost host or the ring has moved. So in five losses of six a node does have a copy, and gateways simply never asked.
- **A resend is as urgent as a replay** only where it was already spared refusal: for 60 s after its own ring broke, and if its tenant has no limits. It still opens with its prompt alone.
  Opening it as a replay would save a trip, but would pass the head's check for rolled-back weights, and would not know its cached count.
- **Log probabilities** now get a copy. The gateway keeps only the part that the client lacks, so their size no longer matters to it.

A stream with no copy whose head is lost or has moved is still decoded again. Only a client that resumes by code of its own, and does not send `Ringserve-Copy`, meets that.
[The places for a third copy](a-copy-at-the-client.md#where-the-copy-could-be) cost every token of every stream, so none was built.

## Wrong guesses

- **That a head reads replays too slowly.** On light rings they took 0.4 s.
- **That the draining generation's replays lacked room.** [`replays_ask_for_room_first.patch`](../experiments/replays_ask_for_room_first.patch) has them ask the devices for it ahead of another
  generation's prompts. With 200 on one ring it cut the longest wait from 22 to 17 s, and with 30 or 400 it changed nothing. The real rings' status then showed half-empty caches.
- **That one tenant would do for a model.** With one, 30 replays took 2.5 s even at 7,000 tokens/s.
