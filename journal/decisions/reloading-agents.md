# Reloading under agents on a full device

The problem: 60 agents were 37% good through a reload at `device_gb = 73`, and 81 to 89% with the host tier. The two generations share
812,000 rows, and the 20 agents that are being answered hold about 750,000. So memory was always "short". Nothing was read ahead, and
all moved together to a cold cache when the old ring's longest answer ended.

That rule suits chat, where a move is cheap and ends the shortage. An agent's turn needs the same memory on either generation.

All figures are simulated, as the share of good requests on each seed. One seed's figure can move by several points with any small change.

| Change | Seeds 1 to 3 | Seeds from 720304302 | Mean length |
|---|---|---|---|
| The tier alone | 88.6, 80.6 | | 84 s |
| Long histories stay until there is time to read them, and may be read ahead into the reserve | 99.4, 98.0, 96.3 | 89.4 | 300 s |
| A: prompts that wait for room do not lengthen rounds | | 98.1, 86.4, 100 | 300 s |
| A and C: a long history moves with no reserve of time | | 96.6, 86.5, 99.7, 99.6, 99.7, 99.3 | 242 s |
| A and D: a long context waits for room until its own deadline | | 98.1, 85.3, 100, 99.5 | 292 s |
| **A, C and D** | | 96.6, 94.7, 99.7, 99.6, 99.7, 99.3 | 241 s |
| Those and B: on a full cache, the round with most prefill for its length | | 98.0, 91.6, 100, 100, 100, 99.4 | 253 s |
| Those and E: on a full cache, the quickest round | | 96.1, 89.6, 100, 100 | 247 s |

B and E were the best guess, since quicker tokens hold memory for less time. They also slow the moves, and gained nothing.
`experiments/agents_reload_levers.patch` has them. Keeping a history after its next turn had begun read no more rows ahead, and was dropped too.

Real processes on seed 720304302 had 85.5% before A, C and D, and 88.8% after. Both shared four cores with other work, and the second had a median
gap of 165 ms, where simulated rounds are mostly near 135. That matters: the memory in use grows with the gap, and 60 agents are at the device's limit.
What is left is waiting for room, and it grows through a reload, as the contexts do.
