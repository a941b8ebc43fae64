# Warming a new generation's cache

**Since 0.13.0** nothing is warmed: see [smaller-serving-path.md](smaller-serving-path.md).

The problem: a reload's new cache is empty, just when two generations share the devices. A block can
be found only once it has gone round the ring, so every chat that arrives meanwhile computes its system
prompt again.

## What could be warmed

At 4,300 tokens/s of the chat mix, by arithmetic:

| Candidate | Rows | Verdict |
|---|---|---|
| The histories of running conversations | About 700,000, of which 59% would never have another turn | Not built here (see [moving-conversations.md](moving-conversations.md)). It is 28 s of the whole ring, and those conversations can stay on the draining ring |
| **Popular system prompts and tools** | 36,000, which is 1.5 s of the ring | Little for this mix, but much for an agent's long prompt |

The gateway counts the openings of new conversations by tenant and salt, and keeps up to 256 that it
has seen twice, with none of a user's own words. It sends them to a ring that is on trial, as sessions
that the head takes only when idle, and holds back its verdict until they are done, for 9 s at most by
default. Warming after the switch would come too late for the burst.

## Figures

One pair of runs each: the same seed, side by side on a busy machine. Only the second row is a result.

| Workload, through a reload | Cold | Warmed |
|---|---|---|
| One prompt of 1,500 tokens, 2,400 tokens/s, the earlier schedule | 98.7% good; first token p99 1.3 s | 98.5%; 1.5 s |
| Three prompts of 10,000 tokens, 780 tokens/s | 97.9% good; 7 refused; p99 4.4 s; 8,080 rows/s | **100%; none; 1.9 s; 6,360 rows/s** |
| chat at 3,450 tokens/s on 10 Gbit/s, with too few cores | 60.5% good; 50.2% of prompt tokens cached | 70.9%; 52.8% |

The last row does not show a gain. Both rings were overloaded, and the warmed one switched later, so
less of its window had two generations. We had hoped that warming would move the chat mix's knee, but
the arithmetic leaves it under a point. What a reload costs there is the second generation's fixed
cost of a step, for as long as its longest answer runs.

With the earlier schedule, the three long prompts collapsed both runs alike, to 17% good: the new
generation answered 4 requests of the window. We did not find why, and the planner does not do it.
