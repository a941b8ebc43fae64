# Two recoveries that miss their aims

## The problem

A second lost host gave a p99 gap of 27 to 31 s and trouble of 30 to 90 s, against aims of 25 and 40. A host under 60 long contexts gave 25 to 35 s and
75 to 90 s, against 20 and 40. `bench/simulated_loss.py` (last in 7d8235ae) runs the real gateway, head and mirror through such losses, and its gaps match
[the real runs](../measurements/lost-hosts.md). Its takeover times are taken from those runs. Its first version mirrored nothing, and none of its figures are used here.

## Where the seconds go

A standby's device must compute each row that was not mirrored, at 25,000 a second or, with long contexts, about 20,000.

| Simulated | A second host | 60 long contexts |
|---|---|---|
| The takeover | 12 s, of which 10 load the stages | 2 s |
| The streams' rows | 417,000 to 507,000 | 615,000 to 828,000 |
| Of those, mirrored | 124,000 to 137,000 | 159,000 to 289,000 |
| The rest, at top speed | 11.4 to 15.3 s | 20.2 to 30.6 s |
| **The floor for the last stream** | **23.4 to 27.3 s** | **22.2 to 32.6 s** |
| The p99 gap | 25.4 to 29.2 s | 25.7 to 36.9 s |
| Seeds | 6, with noisy hosts | 4 |

A shared prefix counts once for each stream. The 2 to 4 s above the floor are about what filling the pipeline and the steps' fixed costs come to.
So no order of replays meets the aims, and both gaps stay missed.

- **The load.** In 30 s a returned host reads six of twelve slices, and the second victim's are not among them. More readers would only
  flatter the stand-in, whose disk has no limit. Staging half of every slice would cost any victim 5 s, and meet the aim on paper. It was not built, since weights are held by the slice.
- **The long contexts' mirror.** Agents wake with about 11,000 rows a second, and the standby's link carries 2,800. Only 284,000 to 389,000 of its rows were still on the other
  hosts' devices, as they must be. Keeping the rest there would save about 2 s, by calculation.
- **Their trouble.** Resting agents have lost 1.5 million rows more, and bring them back over the next minutes. The ring works at its limit for about 80 s, and a span of 5 s has
  under ten requests, so one miss in that time sets the figure. It was 45 to 60 s in simulation.

Only more devices for the replay, as in [split replay](mirror.md#split-replay), or a quicker link to the standby would lower the second floor much.

## Shedding new work lost

After the second host's replay, about 390 prompts wait. Reading them takes 30 s, and raises the streams from 520 to 830, which is the ring's knee. In a real run with 70 s
of trouble, new requests were good from 30 s on, until all streams paused for a quarter of a second at 61 s. That spoilt the mean gaps of answers begun since 35 s, and first tokens took 3 to 4 s for the next 10 s.

[`shed-during-replays.patch`](../experiments/shed-during-replays.patch) refuses new prompts during a replay that follows an outage of over `queue_s`.

| 14 simulated seeds, noisy hosts | Mean trouble | Over 40 s | Good | Refused |
|---|---|---|---|---|
| As built | 40 s | 6 | 76% | 0 to 48 |
| Shedding | 40 s | 7 | 73% | 162 to 301 |

One real pair had 30 s of trouble both ways, with 0 and 236 refusals. A refused conversation sends its next turn sooner, and with nothing cached, which probably cancels the gain.
Real clients that give up would favour shedding more. It was left out. A tenant whose replays are 30 s behind is still refused.

## What did gain

Prefill that replays overtake waits behind them all, for 7 to 16 s. The planner learnt that as prefill's usual delay, so for 5 s after the replay every new prompt was taken for late, and
queued behind the backlog. Such steps are no longer timed. Six simulated seeds went from 35, 55, 35, 35, 60 and 45 s of trouble to 30, 30, 25, 30, 60 and 45, and gained 2 to 5 points of good requests.
The real run with 70 s did not have this fault, so its seed's later 30 s is no proof of the fix.
