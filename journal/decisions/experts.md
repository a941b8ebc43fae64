# Mixtures of experts

## The problem

Most open models of 140 billion parameters are mixtures of experts, and all were refused. Experts bring three new
troubles: rows are regrouped by the batch, a step's time depends on what its rows hold, and tensors are very many.

## A row's bits

The native kernel copies each row once for each expert that it chose, so that an expert's weights are read once a step.
The products are the dense ones, whose bits depend on no batch. A row's results are added in the order of its own ranking.
A tie goes to the lower expert. `torch.topk` promises no order, so the PyTorch engine sorts stably, and at an exact tie
either engine may differ from `transformers`. So may they where two scores are within rounding of each other. In the tests'
prompts the least gap is 0.00009.

The kernel's threads each work out a step's number of tasks, and a late one may do so while the next layer is being
routed. So that number cannot come from the routing. It is a bound from the rows alone, and the spare tasks are empty.

Only the experts that a step reads are checked for damage. Another's damage is found when it is first used.

## Speed

`python -m bench.real_model.experts`, with random weights: three layers of Qwen3-30B-A3B's shape, and one of
Mixtral-8x7B's. It ran on 2 cores of a busy 32-core EPYC, with under 0.1% stolen, so take it as a guide. Figures are ms for a
step with no logits: the median of 7 alternating runs, and the worst. `transformers` 5.27 has the better of `eager` and `grouped_mm`.

| Shape, and rows that all differ | Ours | Ours, FP8 | `transformers`, BF16 | `transformers`, float32 |
|---|---|---|---|---|
| Qwen3, 1 | 11.0 (13.4) | 8.3 (10.7) | 19.6 (23.1) | 39 (44) |
| Qwen3, 16 | 69 (70) | 56 (65) | 116 (144) | 375 (389) |
| Qwen3, 64 | 123 (149) | 115 (129) | 218 (264) | 718 (914) |
| Qwen3, 256 | 274 (292) | 339 (343) | 338 (397) | 1,062 (1,393) |
| Mixtral, 1 | 31 (37) | | 56 (64) | 96 (119) |
| Mixtral, 16 | 74 (80) | | 156 (165) | 1,007 (1,079) |
| Mixtral, 64 | 175 (201) | | 214 (246) | 1,160 (1,585) |
| Mixtral, 256 | 575 (610) | | 416 (483) | 2,582 (2,915) |

Each shape was run twice, and this is the run in which we led by less. The FP8 column is from a run of its own.
We are at least 3 times as fast as float32, which is the arithmetic that we match. Against BF16 the aim of twice is missed: 1.2 to 2.1
times up to 64 rows, and 0.7 times for Mixtral's prefill. Where 64 rows are all alike it is 0.8 to 1.0 times. Mixtral's prefill runs at
175 GFLOP/s a core in float32, and this processor has instructions for BF16 too. Using those would round the activations, and tie the bits to a processor.

Dense models keep their pins, inventories and packed weights byte for byte. SmolLM2's step stayed within the noise:
7.6 to 9.4 ms for one row against 8.1 to 9.5, and 13 to 19 ms for 16 rows against 15 to 17.

## Uneven use, and sick hosts

| Qwen3's shape, ms | Rows alike: step | Outside experts | Rows that differ: step | Outside experts |
|---|---|---|---|---|
| 4 rows | 12.2 | 4.4 | 26.9 | 4.1 |
| 16 rows | 21.0 | 8.3 | 68.6 | 8.0 |
| 64 rows | 66.8 | 27.0 | 122.9 | 26.9 |

So the same number of rows can cost 3.3 times as much. A host is called slow at 1.8 times, and a step a stall at 3. Comparing hosts
does not cancel that, since each has other layers. Judged by whole steps, a healthy host is replaced (`test_uneven_experts.py`).

| Option | Verdict |
|---|---|
| Wider limits | Not tried. They would hide a host that is 3 times slow |
| A cost for each expert that is used | Not tried. Above, the same spread adds little once arithmetic is the limit, so the cost is no line, and its errors would be evidence against hosts |
| Leave the experts' time out, as that of sampling is | Chosen. What is left differs by under 10%. The schedule and the limit for an overdue step still use whole steps |

The price is that a host is judged on 10 to 40% of its step. A slow processor shows there all the same. Short stops that
fall within the experts are not counted, so a host that only stutters takes longer to find, or is missed.

A second model measured that, with three hosts and a standby on 2 busy cores, and 12 clients. It stopped one host's processes by signal, as a
quota would. The models were a small Mixtral, and a dense one of about its speed. Each figure is one run.

| Stopped, then running | Dense: replaced after | Experts: replaced after |
|---|---|---|
| 80 ms, 20 ms | 7 s | 7 s |
| 200 ms, 600 ms | 21 s | 17 s |
| 50 ms, 50 ms | 32 s, 37 s | Not in 60 s, nor in 180 s. Answers fell by 37 and 45%, and at the end `status` showed no problem |

Setting aside only the experts' processor time would count those stops. It was not tried, since it would charge every wait for a core to the
small rest of the step: a host that lost a tenth of its time could seem twice as slow. [Stops are now reported apart](../bugs/hosts/stops-within-experts.md).

## 73,000 tensors

Qwen3-235B-A22B-FP8 has that many. With a digest and a piece for each, its pin would take about 15 MB (calculated), and a
manifest may have 4. So a layer's experts share one digest, and the inventory joins neighbours into about 4,096 runs.
Each shard's header is now read once, where it was read for each tensor.

A model with those 73,417 tensors, each tiny, has 1,322 digests, 4,378 pieces and a manifest of 1.0 MB, made in 25 s. Three hosts
fetched it from a URL, and answered as the reference does before and after a killed stage. `check --config-only` takes 3 s.

No trained mixture of experts could be had here, so none has been run.
