# The cost of the new control plane

The control plane and the gateway's output were rewritten, with no work on speed. This compares the code before (`10161ba`, old) and
after (`826625d`, new).

**One cost is beyond the noise: the gateway takes about 15% more CPU time, and the loader about 10%.** Together that is 2 to 3 µs a row,
or under 1% of the cluster's CPU time. No difference that clients see can be told from the noise, but the noise was large. Only one of
the three pairs was undisturbed, and it was level. One new run was clearly bad, and [its cause is not proved](#the-bad-new-run).

## Method

The commits ran in turn, old first, three times each and with no warm-up run, on an otherwise idle virtual machine with 32 AMD EPYC
cores and 128 GiB. Its host had other tenants. Each commit was installed with `scripts/setup`. Each run had three clusters side by side,
each one ring of 12 stages on six shaped hosts, and left 8 cores idle. The two runs of a pair shared their seeds.

```sh
taskset -c 0-7   ringserve bench chat --link 10 --reload --event-at 5 --rate 3000 --seed SEED --json &
taskset -c 8-15  ringserve bench chat --link 10 --reload --event-at 5 --rate RATE --warm 70 --seed SEED --json &
taskset -c 16-23 ringserve bench streams --link 10 --seed SEED --json     # three times in a row, with three seeds
```

`RATE` is what `rate_for` in `bench/headline.py` gives for 3,800 tokens/s offered after a warm-up of 70 s: 4,180 for the first seed and
4,104 for the others. That warm-up is 20 s shorter than usual and the reload comes 15 s sooner, to keep a run near seven minutes. So these
are not headline runs. The requests have no keys of their own, tools, thinking or schemas, so what those cost is not measured.

Every answer of all 30 runs was checked, and none was wrong. Every failure was a refusal with `overloaded`. Failures are counted over the
whole run, and the good share over the window. Rows marked † had over 5% of their CPU time stolen, and count for nothing below.

## Chat at 3,000 through a reload

Loads are in tokens/s. CPU time is in µs a row: all of it, the gateway's and the loader's.

| Seed | Code | Offered | Delivered | Good, % | Worst 10 s | Failed | Checked | First token p99, ms | Gap p99, ms | Reload, s | CPU | Gateway | Loader | Stolen, % |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 91300901 | † old | 2,801 | 2,631 | 97.3 | 90.1 | 0 | 5,599 | 2,621 | 237 | 264 | 542 | 19.2 | 6.3 | 12.1 |
| | new | 2,810 | 2,616 | 99.8 | 98.0 | 0 | 5,793 | 2,019 | 192 | 276 | 444 | 17.5 | 5.8 | 0 |
| 91300902 | old | 2,825 | 2,716 | 100 | 100 | 0 | 5,311 | 1,885 | 193 | 243 | 458 | 16.0 | 5.3 | 0 |
| | new | 2,819 | 2,715 | 100 | 100 | 0 | 5,307 | 1,813 | 194 | 243 | 462 | 18.6 | 5.8 | 0 |
| 91300903 | old | 2,886 | 2,759 | 100 | 100 | 0 | 5,378 | 1,744 | 195 | 252 | 445 | 15.9 | 5.2 | 0 |
| | new | 2,854 | 2,722 | 99.5 | 95.3 | 0 | 5,455 | 2,199 | 207 | 258 | 571 | 23.2 | 7.4 | 0.3 |

## Chat at about 3,800 through a reload

| Seed | Code | Offered | Delivered | Good, % | Worst 10 s | Failed | Checked | First token p99, ms | Gap p99, ms | Reload, s | CPU | Gateway | Loader | Stolen, % |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 91300901 | † old | 3,780 | 2,826 | 58.6 | 24.9 | 1,236 | 6,707 | 24,549 | 264 | 291 | 512 | 19.5 | 5.7 | 13.3 |
| | new | 3,794 | 3,507 | 94.6 | 77.2 | 0 | 7,804 | 2,713 | 228 | 287 | 410 | 17.8 | 4.4 | 0 |
| 91300902 | old | 3,773 | 3,483 | 96.4 | 88.0 | 0 | 7,439 | 3,646 | 247 | 269 | 414 | 15.9 | 4.2 | 0 |
| | new | 3,772 | 3,475 | 96.4 | 82.1 | 0 | 7,389 | 3,076 | 248 | 269 | 420 | 18.6 | 4.6 | 0 |
| 91300903 | old | 3,754 | 3,435 | 97.8 | 90.3 | 2 | 7,755 | 3,983 | 227 | 292 | 438 | 16.8 | 4.4 | 0 |
| | new | 3,792 | 3,278 | 84.3 | 55.1 | 828 | 6,876 | 9,571 | 254 | 287 | 523 | 23.3 | 5.9 | 0.2 |

Goodput through a reload needs 95% good. The old code reached that in both of its runs that count, and the new in one of three. Nearly all
the misses were late first tokens, apart from the refusals in the two worst runs.

## 800 streams

The loops are closed and keep the ring full, so first tokens wait for about 10 s and the good share is low with either code.

| Seed | Code | Offered | Delivered | Rows/s | Good, % | Failed | Checked | First token p99, ms | Gap p99, ms | CPU | Gateway | Loader | Stolen, % |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 91300911 | † old | 2,998 | 2,774 | 9,571 | 7.5 | 22,601 | 2,283 | 32,393 | 463 | 500 | 21.5 | 5.4 | 24.9 |
| | new | 3,501 | 3,162 | 15,708 | 30.7 | 0 | 2,830 | 11,604 | 219 | 365 | 14.5 | 3.4 | 0.1 |
| 91300921 | † old | 2,968 | 2,564 | 12,802 | 0 | 2 | 2,997 | 34,747 | 257 | 448 | 15.3 | 4.4 | 10.0 |
| | new | 3,327 | 3,072 | 15,987 | 28.4 | 0 | 2,799 | 10,330 | 224 | 344 | 13.2 | 3.1 | 0 |
| 91300931 | old | 3,451 | 2,967 | 14,387 | 17.8 | 0 | 3,126 | 32,386 | 225 | 425 | 14.5 | 3.7 | 2.0 |
| | new | 3,564 | 3,140 | 15,745 | 32.4 | 0 | 2,808 | 10,810 | 227 | 357 | 13.9 | 3.1 | 0.1 |
| 91300912 | old | 3,524 | 3,148 | 15,963 | 35.5 | 0 | 2,859 | 10,460 | 241 | 336 | 11.3 | 2.8 | 0 |
| | new | 3,506 | 3,148 | 15,760 | 32.1 | 0 | 2,858 | 10,842 | 221 | 348 | 13.6 | 3.2 | 0 |
| 91300922 | old | 3,346 | 3,198 | 15,620 | 35.8 | 0 | 2,858 | 10,316 | 219 | 361 | 12.6 | 3.0 | 0 |
| | new | 3,419 | 3,088 | 15,383 | 25.8 | 0 | 2,829 | 10,272 | 233 | 379 | 14.9 | 3.4 | 0 |
| 91300932 | old | 3,402 | 3,069 | 15,398 | 25.6 | 0 | 2,844 | 10,443 | 219 | 394 | 13.2 | 3.3 | 0 |
| | new | 3,336 | 3,034 | 15,356 | 23.7 | 0 | 2,858 | 10,434 | 227 | 400 | 15.3 | 3.7 | 0 |
| 91300913 | old | 3,576 | 3,159 | 15,614 | 34.9 | 0 | 2,793 | 10,912 | 219 | 376 | 12.9 | 3.2 | 0 |
| | new | 3,682 | 3,221 | 15,995 | 41.2 | 0 | 2,819 | 10,646 | 232 | 343 | 13.2 | 3.0 | 0 |
| 91300923 | old | 3,604 | 3,138 | 15,527 | 30.2 | 0 | 2,839 | 10,870 | 219 | 377 | 13.3 | 3.2 | 0 |
| | new | 3,255 | 2,738 | 13,831 | 1.9 | 0 | 2,879 | 32,898 | 244 | 468 | 17.9 | 4.8 | 0.2 |
| 91300933 | old | 3,387 | 3,167 | 15,535 | 33.0 | 0 | 2,787 | 10,458 | 220 | 354 | 12.2 | 3.1 | 0 |
| | new | 3,059 | 2,874 | 14,014 | 5.1 | 0 | 3,076 | 33,128 | 227 | 457 | 17.7 | 4.6 | 0 |

| Median (range) | Old, 7 runs | New, 9 runs |
|---|---|---|
| Tokens/s | 3,148 (2,967 to 3,198) | 3,088 (2,738 to 3,221) |
| Rows/s | 15,535 (14,387 to 15,963) | 15,708 (13,831 to 15,995) |
| CPU a row, µs | 376 (336 to 425) | 365 (343 to 468) |

Each new median lies inside the old range.

## The gateway and the loader

All of a cluster's processes speed up and slow down together from run to run, which hides a small change in one of them. So this table gives
CPU time as a percentage of what the agents and stages took in the same run. Their own time was within 1% of the old in the second pair's
chat runs, and within 5% in its streams.

| Workload | Gateway, old | Gateway, new | Loader, old | Loader, new |
|---|---|---|---|---|
| Chat at 3,000 | 3.7 to 3.8 | 4.2 to 4.3 | 1.21 to 1.23 | 1.33 to 1.38 |
| Chat at 3,800 | 4.0 | 4.6 to 4.7 | 1.05 to 1.07 | 1.13 to 1.20 |
| 800 streams | 3.5 to 3.7 | 4.0 to 4.2 | 0.87 to 0.92 | 0.91 to 1.08 |

The gateway's ranges never overlap, and the loader's barely do. At 3,800 tokens/s the gateway takes 0.22 of a core, where it took 0.19, and
up to 2 MiB more memory. One ring does not feel that. A gateway that is limited by its CPU should carry about 13% less, which I did not
measure. I did not profile either process.

## The bad new run

In the last run, the new code was 84% good at 3,800 and refused 828 requests, with almost no time stolen. I think that the machine slowed down:

- The first `streams` of that run, which took its first 110 s, was the fastest of all 18. The next two were slow, and so were both chat
  clusters, whose windows lasted until about 200 s. The three clusters shared no process and no core.
- Agents and stages took 18 to 28% more CPU time a row than in the old run of that pair. With the same code in the second pair, they did not.
- The old code looked much the same with seed 91300931, just after its host had been busy: 425 µs a row and first tokens after 32 s,
  with 2% stolen.

Another tenant that shares caches or physical cores would do this without stealing time. But I measured nothing that proves it, and
[the last comparison](cost-of-the-fixes.md#chat-through-a-reload-with-nearly-all-the-fixes) also had one such run, also of the newer code.
More pairs would settle it, with a fixed loop timed on the idle cores to show the machine's own speed.
