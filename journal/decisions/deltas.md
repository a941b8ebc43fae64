# Deltas between checkpoints

## Problem

One Adam step changed 0.09% of SmolLM2's BF16 elements, and the source still sent all 269 MB, because a host reused only
whole tensors. The target is at most 5% of the bytes when 1% of the elements change.

## Codings

On 32 MB of SmolLM2-135M's layers, on one busy core (`experiments/delta_codings.py`). A small change moves an element by one
or two units in its last place, as training does.

| Elements changed | XOR, then zstd | Gaps and values in byte planes, then zstd | `zstd --patch-from` |
|---|---|---|---|
| 0.1%, small | 0.22% | 0.11% | 0.31% |
| 1%, small | **1.42%** | 0.77% | 1.90% |
| 1%, random | **2.31%** | 1.54% | 2.38% |
| 10%, small | 9.8% | 5.4% | 12.4% |
| MB/s to pack, at 1% | 490 to 570 | 630 to 650 | 130 |

XOR was chosen. It knows nothing of element sizes, so it serves FP8 and plug-ins' files, and it is applied as a stream with
1 MB in memory. The list of gaps is half the size, but at 1% either saves over 97% of the transfer. `--patch-from` was my first
guess, since the wire already uses it. It needs the whole base in memory, is four times slower, and is larger.

## How a delta travels

- **As a piece of one more file (chosen).** Chains, grants, resuming and the checks of digests then needed no new code.
- From the URL only. Every host of 84 rings would fetch its own copy, where a chain costs the source one.
- Worked out by the supplier on request. A bucket cannot do that.

A delta is not in the inventory's digest, so the same weights are the same release with or without one. If the first host of
a chain lacks the base, the source sends one whole copy and at most one delta.

Through real helper processes, a chain of three hosts with the base cost the source under 3% of the layers' bytes
(`tests/weights/test_deltas.py`).
