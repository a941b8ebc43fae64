# The cost of the fixes: not measured

One attempt was made to time chat through a reload before (`325b3d3`) and after (`723265d`) the correctness fixes. It gave
no figure: all six runs were stopped at a limit of 190 s, before they had printed a result.

The commits ran in turn, with no warm-up run, on an otherwise idle virtual machine with 32 AMD EPYC cores. Each was
installed with `scripts/setup`. Each pair shared a seed, from 71453001 to 71453003. The rate was 3,500 so that about
3,000 tokens/s would be offered after so short a warm-up.

```sh
ringserve bench chat --link 10 --reload --rate 3500 --warm 10 --event-at 5 --window 50 --tail 70 --seed SEED
```

| Pair | Commit | Outcome | CPU time until then, s | Waited for the host's CPUs, s |
|---|---|---|---|---|
| 1 | `325b3d3` | Stopped at 190 s | 681 | 10.9 |
| 1 | `723265d` | Stopped at 190 s | 637 | 1.1 |
| 2 | `325b3d3` | Stopped at 190 s | 689 | 4.3 |
| 2 | `723265d` | Stopped at 190 s | 680 | 0.2 |
| 3 | `325b3d3` | Stopped at 190 s | 625 | 0.2 |
| 3 | `723265d` | Stopped at 190 s | 636 | 0.3 |

## What went wrong

The limit was badly chosen. A run lasts until its reload has ended, however short its window is, and
[the manual](../docs/performance.md#chat) gives a reload 3 to 5 minutes. The guess was that an early reload at a lower load
would end in about two. The runs' progress lines were not kept, so where each one stood is unknown.

## What this does not show

- There is no offered load, good share, latency or reload time, and no result of the check of answers.
- The CPU times overlap, but the work done in them is unknown. They do not show that the fixes are free.
- Both commits were stopped alike, which neither shows a hang nor rules one out.
- Further fixes came after `723265d`.

To measure it, run `ringserve bench chat --link 10 --reload --rate 3000` on each commit in turn, and allow ten minutes a run.
