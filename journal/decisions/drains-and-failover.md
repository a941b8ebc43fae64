# What a gateway does while rings drain or are broken

All figures are single runs on a shared 32-core machine.

## How long an old generation takes requests

The problem: later turns stayed on a draining generation until `drain_s` was nearly up. That cut long
answers, since the limit had to exist, and after a rollback it sent 974 requests to the bad weights.

A rollback now closes all older generations at once, whatever that costs in cache. Otherwise the
intake has a time of its own, and answers have none. On the modelled rings of
[the routing entry](routing-across-gateways.md), with 32 gateways and 8 rings, these shares of later turns
lost their cache in the 180 s after a reload:

| Intake ends after | 30 s | 60 s | **120 s** |
|---|---|---|---|
| Lost | 12.7% | 7.7% | 2.9% |

On real processes, with 8 gateways and 4 rings at 11,400 tokens/s, it was 1.6% in the first 65 s of a
reload, and 0.1% with none. A later turn no longer leaves its ring for having more sessions than another:
first turns even that out at no cost. We did not measure that change by itself.

## Leaving a broken ring

A crashed stage or agent is now back in seconds with its cache, so a replay elsewhere may be wasted.
But a dead host looks the same at first. `bench failover` at 8,800 tokens/s, one seed, load average 11 to 17:

| Rule | p99 of the longest gap | Trouble |
|---|---|---|
| 0.5.0: all leave at once | 4.1 s | 5 s |
| Stay 1.5 s, then leave only for rings that can start them within 1 s | 6.9 s | 10 s |
| The same, staying 0.4 s | 4.9 s | 10 s |
| All leave at once | 4.1 s | 5 s |

We expected pacing to be free, since the other rings' prefill is the limit either way. It cost 0.8 s,
probably because new prompts got in between the replays. `experiments/paced-failover.patch` has it.

The first row of ours also showed that a head called its ring recovering for the whole lease of a dead host.
It now does so only while heartbeats come back. So streams stay while it says that, and otherwise all leave at
once. If the ring returns, those that have had no token since go back to it. That wastes some prefill
on the other rings, and costs a dead host's streams nothing.

As built, a killed host gave 4.3 s, and an agent that was back after 1 s gave 2.2 s, with none refused. The
load average was 30 to 45, and in the first run answers missed their mean gap throughout. An earlier run on
a starved machine gave 7.5 s. Going back was not measured by itself.

## Requests that wait for a ring

The problem: they waited without a bound on their number, and the new ring then refused most of them.

Now the gateway decides at arrival, by the rows that wait, and what it lets wait is never refused for load.
With one bound of `queue_s`, a swap at 2,800 tokens/s filled it with early arrivals. About 200 waited up to 132 s,
and those who came in the last seconds were refused. So the bound is small until the drain is nearly over.
The wait also had the time limit of a load, and in a drain of 167 s it failed 19 requests just before their
ring came. That limit now starts when the drain ends.

A swap is 68% good either way, with 2.4 s of silence and none cut, against aims of 75% and 2 s. The small
bound refuses more (485 against 392), and brings the p99 of first tokens from 98 s to 59 s. Nearly every miss
is a request that would have spanned the switch, so their number follows the gap between tokens late in the
drain. The head keeps that at about 170 ms even as its load falls. Decoding flat out then is not tried.

## The status line

| Option | Verdict |
|---|---|
| Send it at once | Every refusal becomes an event in a 200, which balancers and clients do not retry |
| Send 1xx responses meanwhile | Not built: proxies speak HTTP/1.0 upstream by default, which has none |
| **Send it after 40 s** | Well past `queue_s`, and short of HAProxy's 50 s and nginx's 60 s |

For HAProxy, a new endpoint that passes while a ring is coming would also have worked. Falling back from
`/health` to `/live` needs none, and still avoids a gateway that alone is cut off.

## Not cut

Trials and warming each track their own sessions. Passing them through `Answers` would put a branch for them
in every step that bills, counts, routes or replays. One shared class for both was built and dropped: it
saved 57 lines and took 95.
