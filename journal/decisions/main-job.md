# The main job and its target

> Partly overturned: the headline is now taken on [shaped hosts](../measurements/shaped-hosts.md).

**The job:** stream chat completions from one model split across hosts, and keep streaming through
reloads and failures. **The number:** goodput through a reload, as `docs/reference/benchmarks.md` defines it.
**The target:** 4,000 tokens/s on one ring through a reload with no request failed, and 4,500 steady.

## The problem with "3,000 tokens/s"

The need was stated as 12 stages, 800 sessions and 3,000 tokens/s. That names no latency limit, mix
or window, and the same ring is worth anything from 175 to 9,800 tokens/s depending on the mix.

A stage takes 8 + 0.04b ms for b rows, so no ring passes 25,000 rows/s. With 12 equal batches in
flight and R rows/s, the gap between tokens is 96 ms / (1 - R/25,000), which allows 13,000 rows/s at
200 ms. This table is arithmetic, not a run:

| Mix | Prompt rows an output token | Gap at 3,000 tokens/s | Most tokens/s at 200 ms |
|---|---|---|---|
| LMSYS, history cached | 0.3 | 114 ms | 9,800 |
| DeepSeek, with its cache | 1.6 | 139 ms | 5,000 |
| DeepSeek, no cache | 3.6 | 215 ms | 2,800 |
| Azure chat, no cache | 5.5 | 429 ms | 2,000 |
| Mooncake, perfect cache | 22 | impossible | 565 |
| Azure code, no cache | 73 | impossible | 175 |

So prompts are most of the work, and the job includes chunked prompts, prefix reuse and refusal.

## The mix

The project's background study took these from public traces (tokens; p50 / mean / p99):

| Source | Prompt | Answer | Also |
|---|---|---|---|
| Azure 2023 chat | 1,020 / 1,155 / 4,142 | 129 / 211 / 601 | the busiest 10 s is 1.8x the mean |
| Azure 2023 code | 1,469 / 2,048 / 7,436 | 13 / 28 / 252 | the busiest 10 s is 12.7x the mean |
| Mooncake chat | 6,909 / 12,035 / 85,401 | 350 / 343 / 1,120 | 37% of prompt tokens reusable |
| ServeGen m-large | 601 / 914 / 5,452 | 53 / 155 / 872 | 10 of 162 clients send 63% |
| DeepSeek, one day (published) | 608 billion in all | 168 billion in all | 56.3% cache hits |

The chat mix has about 5 prompt tokens an output token, 58% of them reusable, which lies between
Azure's chat and DeepSeek. A ring's ceiling is then about 8,000 tokens/s. The first-token and mean-gap
limits follow MLPerf's for large models. The 2 s limit on one gap is our own, and is what makes a
reload's stall count. The model's floor is 96 ms a token, so we claim nothing about interactive speed.

800 sessions are not 800 streams: at 3,000 tokens/s that would be 267 ms a token, outside every
MLPerf limit. The benchmark fixes the rate and reports the sessions that follow from it.

## Other numbers considered

| Number | Why it is not the headline |
|---|---|
| Raw tokens/s | Won by huge batches and slow streams. Kept as `saturate`, for the runtime's own cost. |
| Closed-loop throughput | The clients wait for the server, so a stall lowers the load instead of counting. Kept as `streams`, since the peers can run it. |
| Steady goodput alone | Blind to the reload, which empties the cache: rebuilding 800 histories is 37 s of a ring's ceiling. |
| Goodput over a long window | Hides the reload. Hence 120 s, and the worst 10 s beside it. |

Goodput can also be gamed by refusing long prompts. So a refusal is a miss, misses are shown by
prompt size, and one wrong answer fails the run.

## Where the targets come from

Simulated, at about 99% good, on three seeds:

| Schedule | Tokens/s |
|---|---|
| Equal batches, no prefix reuse | 1,700 to 1,800 |
| Equal batches, as published engines run them | 3,500 to 3,800 |
| Convoy | 4,700 to 4,900 |

4,500 is beyond what equal batches can do even in simulation, and close to the best schedule that we
knew. In the same simulation at 4,000 tokens/s, a reload that switched everyone at once left 66 to
79% of requests good, against 98 to 99% when running conversations kept their cache. So 4,000 at 95%
needs both the schedule and a gradual move. [first-working.md](first-working.md) has the starting point.
