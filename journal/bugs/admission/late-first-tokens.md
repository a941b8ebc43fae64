# Some first tokens are later than they were in 0.7.0

Tried. A reviewer, a model, [put three bounds back](../../reviews/loosened-and-flaky-tests.md), and K16 was a known issue.
All four stay as expected failures. The figures are simulated, and no change below was kept.

| Bug | Change | Gain | Why it was undone |
|---|---|---|---|
| K57: a wait of 1.5 times `queue_s` | While the queue is under `first_token_s`, late prompts take turns after 8 s, for 40 | 15.1 s became 9.8 to 10.7 s, on three seeds | Late prompts went from 8% to 12% there, and doubled in the scene of K16 |
| K21: over 3% late in an overload | A lift allows half of `queue_s` | 95.2 to 96.8% on time became 97.2 to 97.4% | It only tunes a constant, and a pool within `queue_s` could never end its overload. All the late prompts come in the first lift's 3 s |
| K58: a cost over 5% off | An attention term that has not shown is not added to the other terms | 4.4 to 5.2% became 3.0 to 3.6% | A stage whose rows cost 55 us, against its probes' 40, was still taken as 15% too quick after 2,000 steps |
| K16: late beside a flood | A light tenant's prompts use both lanes | 39 late of 240 became 16 | Those of the first 7 s still wait for 30 s, and [it charges the flood twice](../../decisions/shares-of-a-microbatch.md) |
