# The cost of the bug fixes since 0.8.0

On chat through a reload, **a row takes 14% more CPU time than with 0.8.0, and goodput is the same.** Nothing was tuned.

## Method

Old is `0c798839` (0.8.0). New is `1f816001`, which has the fixes of 0.9.0 and most of those of 0.10.0. Later commits were not timed,
and some of them change how the head lends and waits. Each was installed with `scripts/setup`, and ran its own `bench`:

```sh
taskset -c 0-7 .venv/bin/ringserve bench chat --link 10 --rate 4000 --reload --set stand_in.device_gb=73 --seed 1
```

The machine was a fresh virtual one that ran nothing else: AMD EPYC, 32 cores, 128 GiB, Python 3.11.7. The commits took turns on 2027-01-09, with no
warm-up run. A difference between medians counts only if it exceeds the range of Old's runs.

## Every run, in order

No request was refused or failed, and at most 0.04% of the CPU time was stolen. Misses are first tokens and mean gaps.

| Code | Offered, tokens/s | Requests | Good, % | Worst 10 s, % | Misses | Wrong, of checked | Reload, s | CPU, µs a row | Stage; agent; gateway; loader | MiB |
|---|---|---|---|---|---|---|---|---|---|---|
| Old | 3,818 | 4,400 | 99.02 | 84.7 | 41, 2 | 0 of 7,148 | 174.8 | 330.4 | 69.5; 235.0; 21.3; 4.6 | 1,271 |
| New | 3,814 | 4,422 | 99.10 | 88.4 | 38, 2 | 0 of 7,171 | 176.2 | 394.1 | 111.1; 253.8; 23.9; 5.2 | 1,313 |
| Old | 3,823 | 4,366 | 99.13 | 89.3 | 34, 4 | 0 of 7,104 | 173.0 | 328.7 | 68.7; 234.5; 21.0; 4.6 | 1,278 |
| New | 3,821 | 4,376 | 99.18 | 91.6 | 33, 3 | 0 of 7,116 | 173.6 | 367.4 | 103.9; 236.8; 21.9; 4.8 | 1,309 |
| Old | 3,820 | 4,391 | 98.86 | 84.1 | 48, 2 | 0 of 7,133 | 174.4 | 328.9 | 68.3; 235.1; 20.9; 4.5 | 1,286 |
| New | 3,822 | 4,396 | 99.09 | 87.3 | 38, 2 | 0 of 7,129 | 174.3 | 375.2 | 105.8; 241.7; 22.8; 4.9 | 1,328 |

## What counts

| Median | Old | Old's range | New | Difference |
|---|---|---|---|---|
| Good, % | 99.02 | 0.27 | 99.10 | None |
| Worst 10 s, % | 84.7 | 5.1 | 88.4 | None |
| Reload, s | 174.4 | 1.8 | 174.3 | None |
| CPU, µs a row | 328.9 | 1.7 | 375.2 | **14% more** |
| In stages | 68.7 | 1.2 | 105.8 | **54% more** |
| In agents | 235.0 | 0.6 | 241.7 | 3% more |
| In the gateway | 21.0 | 0.4 | 22.8 | 9% more |
| In the loader | 4.6 | 0.1 | 4.9 | 7% more |
| Memory, MiB | 1,278 | 15 | 1,313 | 3% more |

## What is doubtful

- **The cause was not measured.** Stages account for 37 of the 46 µs, but no run was profiled and no fix was timed alone.
- **The cores had room:** they were 53 to 54% busy with Old, and 60 to 65% with New. With fewer cores or more load, the extra time may cost goodput.
- New's CPU time ranged over 27 µs, or 12 to 20% above Old's median, so the small differences outside the stages are rough.
- One seed was used, and it offers about 3,820 tokens/s. [The runs that led to 0.8.0](figures-of-0.8.0.md) had other seeds and shared their machine,
  so their lower shares are no sign of a gain. No other workload was timed.
