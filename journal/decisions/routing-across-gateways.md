# Finding a conversation's cache from any gateway

The problem: a gateway remembered only its own requests, and otherwise hashed a chat's first 4,096
bytes. Under one long system prompt all conversations have the same hash, nearly all spill to other
rings, and no other gateway can find them. With 8 gateways, 75% of second turns were computed again.

## Options

| Option | Cost of a choice | Why not, or why |
|---|---|---|
| Hash the whole opening, so that conversations spread by themselves | Constant | Not built. It loses the shared prompt's cache on every ring, and still forgets a spill |
| Ask two hashed candidates | A round trip on every request | Not built. A conversation that spilled twice is on neither |
| A shared table in the loader | A round trip | Not built. It puts the loader on the data path |
| **Heads list new conversations in the reports that every gateway gets already** | One dictionary look-up | A gateway reads two entries for each request of the whole cluster, and nothing waits |

## Figures

`experiments/routing_gateways.py` runs the real gateway cores over modelled rings: 32 gateways, 16
rings at about 4,000 tokens/s each, and a random gateway for each turn. One seed. A cell is the share
of later turns that went to a ring without their cache, steady and then in the 100 s after a reload.

| | 200 short system prompts | One of 5 KB |
|---|---|---|
| **As built** | 0.2%; 3.2% | 0.0%; 3.1% |
| Heads report no conversations | 4.3%; 47% | 92%; 94% |
| A gateway gives a draining ring up as soon as it has no session there | 0.2%; 4.7% | 0.0%; 4.8% |

On real processes, with 8 gateways, 4 rings and one system prompt of 1,500 tokens, no later turn lost
its cache among 701 requests, in one short run at 2,400 tokens/s. On [83 uneven machines](../measurements/83-rings-again.md)
near their knee, 6.4% did.

What is left in a reload are turns whose `max_tokens` might outlast the drain. They must move.

A gateway used to report a ring as drained once it had no session there. With many gateways that is
soon true of each, while the ring is still full of conversations. So a busy ring is now kept until its
head has no session left, or no turn could end in time.

## A burst onto one home

All gateways agree on a popular prompt's home, and each sees only its own requests until the next
report. With 83 rings, 32 gateways and one prompt of 4 KB:

| Rule for first turns | Longest wait, steady | After a reload |
|---|---|---|
| Only the comparison of sessions | 0.8 s | 5.9 s |
| Each gateway gives a busy home at most its share of recent first turns | 0.7 s | 7.2 s |
| **Between two reports, a home gets at most two more than its rival** | 0.8 s | 1.2 s |

We expected the bursts in steady traffic, and built the second rule for that. There are none: rivals
differ, so a full home loses to more and more of them, and regulates itself. The burst comes when all
rings are equal, which is when they are new and empty, and the second rule took those for idle.
