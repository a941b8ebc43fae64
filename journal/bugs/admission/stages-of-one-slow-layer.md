# A ring with one slow layer a stage missed its gap for nearly every stream

Found by a model, as tester, in [a release's measurements](../../measurements/final-release.md#the-cause-stages-of-one-layer). At 2,700 tokens/s the ring was 5% good, where 0.10.0 had 99.

**Invariant.** Prefill delays a microbatch's trip by little, however the layers are split.

**Cause.** Prefill pauses only between layers. A microbatch waited for a step of 24 ms, which then reached the next stage first. So it trailed that step round the ring.

**Fix.** On such a ring, each microbatch carries the least time until it is back, and how many go round. A stage starts no prefill from then until it has come, or for one more lap.
That time leaves the measured overhead out. Stages fill all the time before it, so a forecast that included their delay could never fall.

| Design (real cores, simulated time) | Offered tokens/s | Good, % |
|---|---|---|
| Before | 2,470 | 9 |
| [Prefill steps no longer than a microbatch's](../../experiments/prefill_in_lockstep.patch), so that trailing is harmless | 2,500; 2,700 to 3,150 | 95; 35 to 98. Steps of 140 rows carry only 6,300 rows/s |
| Await a microbatch, and start no step of which three quarters do not fit before it; 0.3; any | 2,670; 3,120; 3,120 | 85; 97.8; 98.7 |
| Guess which microbatch has come, and wait for a quarter of a lap; a half; a whole one | 3,100 | 98.7, but 60 under more prefill; 99.6; 60, since stale forecasts piled up |
| **Microbatches say how many there are, and are awaited for a whole lap** | 3,120; 3,490 | **99.7**; 97.9 |
| The same, with hosts stalled for 9% | 2,610 | 97.5 |

On real processes, `bench cell --rings 1 --rate 2900 --layers 12 --batch-ms 8 --row-us 40` ran side by side on four cores each. At most 0.1% was stolen, and no answer was wrong.

| Seed | `47f41815`: offered; good, % | `6cd64fe2` | Median gap, ms |
|---|---|---|---|
| 76271 | 2,618; 0.2 | 2,676; **99.8** | 246; 180 |
| 308182 | 2,628; 0.0 | 2,848; **100** | 245; 170 |
| 119183 | 3,213; 1.8 | 3,056; **100** | 228; 180 |

An earlier run of this fix alone, on disturbed cores with 2.4% stolen, was 94.4% good at 2,967, against 0.2%.

**A fault in the first fix.** It judged a ring by the trip of its least full prefill step. Quick stages whose rows look free have steps of thousands of rows, so `saturate` passed for
a slow ring, and its median first token went from 0.25 s to about 1. A benchmark against 0.14.0 showed that. A ring is now judged by its fixed costs, and one run gave 0.30 s for 0.71.

**Tests.** `test_a_ring_of_one_slow_layer_a_stage_is_on_time_as_one_of_eight_quick_ones_is` and `test_quick_stages_whose_rows_look_free_keep_no_prefill_waiting`.

**Cost.** When such a ring's last stream ends, the next prompt may wait for one lap. Other rings send no forecast, and are unchanged.
