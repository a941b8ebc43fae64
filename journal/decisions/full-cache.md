# An answer that has begun finishes, in a cache that is kept full

## The problem

Admission set aside 512 rows for each answer. One that outgrew them in a full cache was dropped and
replayed, behind all the others that could not grow either. Of 800 sessions with answers of 3,000 tokens,
160 ended in `stalled`. Setting aside `max_tokens` is safe, but most chats give none, and then each one
holds a whole context.

Whatever is set aside, something must happen when it is not enough. So there are two decisions.

## When no block is left

The head preempts the newest answer of the tenant that holds most, and computes it again later. It is the
same session for the gateway, and the head reports progress meanwhile, so nothing times out. Preempting
the answer that happens to need the block would be simpler, but would often throw away the longest one.
Swapping to host memory would need every back end and stage to take part, and was not built.

## Whom to admit

`experiments/full_cache.py`: 400 clients with prompts of 1,000 tokens on a simulated Tessaly ring with
300,000 rows, for 20 minutes. Every policy has preemption behind it, and none cut an answer. *Paused* is
the share of answers with a gap over 2 s, after the first 400 s. One run a cell. The forecast's rows were
run on a slightly later planner, and chat's tokens/s vary by about 7% from run to run.

| Answers | Set aside | Tokens/s | Cache used | Paused | Longest pause, s |
|---|---|---|---|---|---|
| 1,500, by `ignore_eos` | `max_tokens` | 873 | 69% | 0% | |
| | 512 rows | 1,023 | 91% | 18% | 140 |
| | nothing | 1,039 | 99% | 34% | 200 |
| | **forecast** | 918 | 72% | 0% | |
| 1,500, with no `max_tokens` | `max_tokens` | 90 | 5% | 0% | |
| | 512 rows | 1,023 | 91% | 18% | 140 |
| | nothing | 1,039 | 99% | 34% | 200 |
| | **forecast** | 1,023 | 80% | 8% | 37 |
| Chat: median 130, no `max_tokens` | `max_tokens` | 78 | 3% | 0% | |
| | 512 rows | 684 | 75% | 0% | |
| | nothing | 707 | 98% | 0% | |
| | **forecast** | 634 | 97% | 0% | |
| Reasoning: median 1,000, no `max_tokens` | `max_tokens` | 90 | 8% | 0% | |
| | 512 rows | 751 | 97% | 1% | 8 |
| | nothing | 756 | 100% | 31% | 59 |
| | **forecast** | 768 | 93% | 0% | |

The forecast is the only policy that is never far from the best in both columns. It follows the idea of
LightLLM's past-future scheduler: answers grow together and end at different times, so the peak is well
below the sum of their ends.

- **The mean is not enough.** Without a margin, the reasoning mix had 32% of its answers paused, which is
  as bad as setting nothing aside. Three standard deviations cured that at no cost in tokens/s.
- **The margin is kept only for the next 256 steps.** Further out, the chance of one very long answer
  makes the deviation huge, and a small cache refused short chats that it had ample room for.
- **Equal answers that start together end together**, so the cache is half empty on average, and the
  forecast gives up a tenth against preempting. Staggering the starts would win that back, by refusing
  more of a first burst. It was not built.
- **A cold head guesses.** With unannounced answers of 1,500, 31% of those in the first 400 s paused.
