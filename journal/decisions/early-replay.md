# A silent ring's streams are replayed before its lease ends

## The problem

Gateways waited about 2.1 s for a ring's lease to end before they moved its streams. So a lost host was never hidden, however many rings had room.
Answers are deterministic, and a gateway takes tokens only from a request's newest session, by index. So leaving a ring needs no verdict on it. Only the cost of a false alarm needs a bound.

## The rule

A head reports how long its heartbeats have been missing. A gateway leaves a ring when that time, or the head's own silence, passes 0.4 s. Three things hold it back:

| Limit | Why |
|---|---|
| The silence is 1.5 times the longest recent pause that the ring came back from | See the first wrong guess |
| The other rings can read its cached rows in 4 s, at their rate for prompts | On four busy rings a replay takes 7 s, so 1.7 s is a small gain, and a false alarm a large loss |
| At most 3% of the rings, or one, are left in 3 s | In an earlier model, half of 32 rings paused for 1 s. With no such limit, 20 million rows were replayed and gaps reached 9 s |

A stream that has had no token from its new ring returns to its cache if the old one wakes. Replays take the ring with the fewest rows of other replays, and ties fall by the request's nonce.

[The first limit was later narrowed](pauses-in-a-cell.md#noticing), since real gateways learnt their own delays as pauses.

## Figures

`bench/light_cell.py`, 32 rings and 16 gateways at 3,200 tokens/s offered, one run each. The head was an early version of the self-clocked one.
That version of the benchmark listed only the streams that paused for over 2 s. The ring had about 455.

| Scene | Streams with a gap over 2 s | New requests good, in the next 5 s |
|---|---|---|
| A middle host is lost, with early replay off and all else the same | 455: median 2.6 s, longest 3.3 s | 78.1% |
| A middle host is lost | 0 | 97.1% |
| The head's host is lost | 2: longest 2.14 s | 97.6% |
| Half of all rings pause for 1 s | 0 | 98.8%, over 10 s |

On four rings the second limit holds, and the lease decides as before: median 3.9 s, p99 7.2 s. On two lightly loaded real rings, a killed host's longest gap was 0.8 s.

## Wrong guesses

- **That a ring could be left once a minute.** Take six hosts that each stall for 0.2 s, 9% of the time. By arithmetic, a heartbeat is overdue every 8 s. Every ring would then be left every minute,
  and replays would take over a quarter of the cell's prefill. So the gateway learns each ring's pauses, also those for which it did not leave. That variant was not run.
- **That the rule could be judged afresh at each report.** Once its sessions are cancelled, a dead ring holds no rows and looks idle. A ring that was left therefore stays left while it is silent.

## Fewer messages from a head

With many gateways, a microbatch has about one token for each. A head now joins them for up to half a round. With 96 gateways that gives two messages a round, in place of one for each of about 12 microbatches.
One a round would make some gaps twice as long. First and last tokens leave at once, and with eight gateways or fewer nothing waits. The gain in CPU time was not measured alone.

From 0.13.0 a head joins them for a whole round, since [starved gateways refused requests](../measurements/where-the-time-goes-cell.md). On three light rings with 96 gateways, a gateway
got 29 messages a second in place of 40, reports included, and 99.7% were good either way (one run each). A single gap may now double, but an answer's mean gap cannot change.

## A test that assumed too quick a verdict

The fault test of a waking ring paused a head for 0.8 s, and then demanded that a gateway had left it. It failed once in CI.
The pause began about 0.1 s after the first request, so the head's last report was probably still idle. An idle head gets 0.25 s more,
and gateways look every 0.25 s, so the core leaves it after 0.65 to 0.9 s. A busy one is left after 0.4 to 0.65 s.

Dropping the allowance once anything is heard would raise false alarms between short answers, and was not tried.
The fault test now ends its pause only once a gateway has left the ring, with one second to spare.
A test of the core holds both bounds, at seven phases of the tick.
