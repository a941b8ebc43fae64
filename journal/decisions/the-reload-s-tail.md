# The reload's tail

## The problem

At 84 rings a reload took 357 s, and 346 s in a second run. The limit is 89 s, and the target 200. At the target gap, one answer of 800 tokens takes 160 s,
so with the switch at about 25 s the target leaves no room for anything else. Three things took the rest:

| Cause | Seconds | Now |
|---|---|---|
| Later turns stayed on the old generation until 270 s, unless memory was short | About 100 | They no longer prolong the drain |
| Trials waited behind the old generation's prompts | Up to 20 | [A bug](../bugs/loads/barred-prompt-starves-a-generation.md), now fixed |
| The last answer ran on a slow machine | 30 to 45 | Still so |

Waiting for the last ring's staging costs the median ring 3 s, and the reload nothing, since the switch needs that ring too.
Rings still switch together, or a load that fails one trial would have served.

## The rule

Staying saves the prefill of a history. Prolonging a drain costs every device a second generation's step in each period, which is about a tenth of a busy ring's
time for prompts. So **a turn stays only if the steps that it would add cost less than its history does.** For 2,000 rows that is 10 tokens beyond the ring's longest answer.
The older rules still apply. There are three exceptions, each from a measurement below:

- A history that takes over `first_token_s` to read, even on the quickest ring.
- Any turn on a lone ring that uses over 80% of its capacity.
- Clients with no `max_tokens` gain nothing, since nobody knows when the longest answer will end.

## How it was measured

**Every figure is simulated, except under [At full size](#at-full-size).** `experiments/whole_reloads.py` runs the real gateway, head and agent cores with trials, drains and starved machines, and 19 s for loading.
Four rings of 12 stages took over 10 minutes a run, so the cell has five rings of 4 stages, each with a third of a real ring's capacity. They lose 1 to 50% of their time, and 30 to 60% in spells.
It has 1,200 tenants, room for two generations, and about as much load as it can carry. Five rings understate the slowest of 84.

| Seed | Length, s: before | After | Good in the reload, %: before | After | In its first 200 s: before | After |
|---|---|---|---|---|---|---|
| 31 | 293 | 179 | 74.3 | 72.3 | 77.4 | 72.9 |
| 32 | 279 | 175 | 76.0 | 75.7 | 74.0 | 75.2 |
| 33 | 298 | 228 | 59.3 | 57.8 | 55.2 | 54.8 |

These seeds also showed two of the faults below, so they are not fresh. An earlier form of the rule, with one tenant, gave 277 to 169, 289 to 195 and 289 to 234 s on three others.
Their good shares went from 86.6 to 86.2, from 79.9 to 81.4, and from 75.4 to 71.1, the last in an overload. **So the rule saves about 95 s, and costs a cell at its capacity about one point.**

| Other cases | Good, %; length: before | After |
|---|---|---|
| 60 agents, 3 seeds | 98.4; 272 s | 98.3; 288 s |
| One ring with room for two, at 3,780 and 4,420 tokens/s | 100; 282 s, and 96.6; 292 s | The same |
| One ring on 73 GB at 4,100: a reload, and a second as soon as it has ended | | 98.7; 174 s, and 97.6; 174 s |
| The same, with the second given as soon as the first serves | | 98.8; 174 s, and 98.5; 311 s, of which it waits 134 |

## At full size

One run of 84 rings at `ed7b779c`, with about 1% stolen on the median machine, was 90.3% good through a reload of 263 s. It had the other changes of this release too. **So the target of 200 s is missed.**
The median drain took 155 s, which is one longest answer, and had taken 234. The rest:

| Cause | Seconds |
|---|---|
| A host with 64% stolen had its weights after 12 s, and the next in its chain after 33. Only a standby is ever sent to a chain's end | 20 |
| Five rings' trials ended up to 10 s after their stages had started. We did not trace why | About 7 |
| A slow ring gave answers of 800 tokens at 230 ms | 25 |
| Three rings each took a turn of about 200 tokens as their last answer ended. The rule took a count of 0 tokens left as unknown. That was mended after the run, and not timed | 20 |

## Wrong guesses

| Form of the rule | What went wrong |
|---|---|
| For every ring | One ring with room for two fell from 98.4 to 95.3% good at 4,370, and from 96.5 to 90.2 at 4,530. The longest histories all moved within a minute, with no other ring to go to |
| For every history | 60 agents fell from 95.3 to 94.4% good, and their worst 10 s from 53 to 32 |
| Exempt a history that takes a second to read | Chat has a few of those, and one is enough: 251 and 260 s on two of six rings |
| Judge its cost on the ring that would read it | A starved ring made 3,700 rows look long, and an answer of 800 tokens stayed at 105 s: 264 s |
| Trust the head's count of tokens left | Each turn that waited in its queue kept the count up for the next: 247 s |

## Designs that lost

**Replaying a slow ring's long answers on a quicker one** (`experiments/answers_leave_slow_rings.patch`). It moved an answer that was already late, would end after 150 s, and would gain 10 s.

| Case | Length, s: without | With | Good, %: without | With |
|---|---|---|---|---|
| Two seeds as above, with one tenant | 169, 195 | 171, 195 | 86.2, 81.4 | 84.0, 81.4 |
| A sound ring loses 55% for two minutes, in an overload | 234 | 231 | 71.1 | 67.1 |
| The same at three quarters of that load, two seeds | 173, 204 | 183, 183 | 85.4, 72.0 | 85.1, 68.7 |

Routing had already emptied the slow rings, and a cell at its capacity has few quick ones. It may pay with 84 rings and much theft, which we could not simulate.

**A quicker pace for the last streams** was not built. It would cost no more steps in all. But a small microbatch cannot pass the new generation's large ones, since decode steps do not pause.
By arithmetic it catches up with them within two trips, and then keeps their period.

**A larger weight for the trials' tenant** saved 0 to 0.5 s of 3.7, at four moments of an overload.

## One ring on 80 GB devices

The rule changes nothing there, since memory is short already. At `ac52046b` three seeds were 94.4, 97.7 and 99.8% good at 4,250 tokens/s, in 172 s. Real rings have done worse than this model.
Memory is the next limit. At 4,450 tokens/s the running answers held 790,000 of the 811,000 shared rows from 120 s on, and nearly all misses came then.

## Evicting and warming

Conversations that return in a fixed order still miss a full cache, and a reload still warms none. Real traffic shows too little to win back.
`experiments/second_chances.py` plays the host tier's own index. A figure is the rows computed, as a percentage of those that no cache could save.

| Traffic | Rows in the tier | As it is | A later turn gets a second chance | Up to three |
|---|---|---|---|---|
| Mooncake's trace | 3 million | 134.7 | 133.8 | 133.6 |
| | 6 million | 121.0 | 119.5 | 119.1 |
| 100 agents | 6 million | 195.1 | 211.9 | 212.7 |
| A fixed order that does not fit | 6 million | 740.4 | 740.4 | 740.4 |

[The learnt policy](eviction.md) saves Mooncake 2% at 6 million rows, for 196 lines. Azure's trace names no shared blocks. Warming was not measured again:
[it had gained](smaller-serving-path.md) 0.1 point for chat, and a cell at its capacity has no time for it.
