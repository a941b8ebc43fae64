# One ring under the self-clocked head

The [self-clocked head](../decisions/self-clocked-head.md) had no clean run on real processes, and some runs suggested that it was worse than the
planner. These runs compare `505a7000`, shortly before 0.12.0, with `c4cf386d` (0.10.0). The commits also differ in
[pauses](../decisions/pauses.md) and the [native hop](../decisions/native-hop.md), so no gain here belongs to the head alone.

- **On stalled hosts, a reload is 68 to 74% good, where it was 28 to 39%.** That still misses 95%, and 375 to 583 requests were refused.
- Steady chat at 4,000 tokens/s is over 99.5% good on both.
- **The gap between tokens is longer:** by 8 to 11 ms at 4,000 tokens/s, and by 19 to 22 ms at about 2,700. First tokens come sooner.
- The slowest first tokens of the stalled reload come later: 26 to 36 s at p99, for 17 to 28.
- A row takes 14 to 19% less CPU time, by the medians of the three workloads.
- After a lost host, the median pause is slightly shorter, and the ranges of the p99 overlap.

## Method

An idle virtual machine with 32 AMD EPYC cores ran the two commits in turn, three times. Each run had three clusters side by side, on 10 cores each.
A cluster is one ring of 12 stages on six shaped hosts at 10 Gbit/s, with `device_gb = 73`. Each commit used its own client. Each pair
had fresh seeds, and no run is left out. At most 0.1% of the CPU time was stolen. All 63,338 answers were checked, and none was wrong.

```sh
s=270533900    # then 270533910 and 270533920
python bench/headline.py --cores 10 \
    "10:4000 --seed $s --warm 70 --window 120 --tail 20" \
    "10:3850:reload --stalled 0.09 --seed $((s+1)) --warm 70 --window 120 --event-at 20 --tail 20" \
    "fault --fault lose-host --seed $((s+2)) --tail 20" \
    --set stand_in.device_gb=73
```

To fit a run into four minutes, chat warmed up for 70 s and not 90, and both commits' benchmarks were edited as below. A run does not wait for its reload to
end. An answer that still runs 20 s after the window is judged by what it has delivered. `pre` scores the requests that ended in the 30 s before the fault.
`c4cf386d` has no `--stalled`, so it ran with `--noisy` at six stalls a second. More fields were added to `COMMON_FIELDS` in `headline.py`, to print the columns below.

```sh
B=src/ringserve/proof/bench
sed -i 's/^NOISES_PER_S = 2/NOISES_PER_S = 6/' $B/hosts.py
sed -i 's/events.append(self._reload)$/threading.Thread(target=self._reload, daemon=True).start()/' $B/run.py
sed -i 's/if is_whole_reload or record/if True or record/
/at = fault\["at_s"\]/a\        pre = [r for r in requests if at - 30 <= r.end < at]; figures["pre"] = judge(pre) | spread(map(mean_gap_s, pre))' $B/score.py
```

Loads are output tokens a second. A gap is a request's mean time between tokens. "Old" is `c4cf386d`, and "new" is `505a7000`.

## Steady chat on quiet hosts

None was refused.

| Seed | `--rate` | Commit | Offered | Good, % | Worst 10 s, % | Gap: median, p99, ms | First token: median, p99, s | CPU a row, µs | Stolen, % |
|---|---|---|---|---|---|---|---|---|---|
| 270533900 | 4,080 | Old | 3,997 | 99.96 | 100 | 180, 189 | 1.15, 2.08 | 465 | 0.1 |
| | | New | 3,991 | 99.96 | 100 | 191, 195 | 0.90, 2.05 | 363 | 0.0 |
| 270533910 | 4,480 | Old | 3,992 | 99.55 | 95 | 182, 194 | 1.16, 2.26 | 446 | 0.0 |
| | | New | 3,997 | 99.81 | 99 | 193, 198 | 0.97, 2.05 | 377 | 0.0 |
| 270533920 | 4,440 | Old | 3,968 | 100.00 | 100 | 184, 190 | 1.20, 2.11 | 415 | 0.0 |
| | | New | 3,961 | 99.89 | 99 | 192, 195 | 1.13, 2.16 | 352 | 0.0 |

## The first 120 s of a reload, on hosts stalled for 9%

The window begins 20 s before the `load` command. **This is not a whole reload,** and no reload had ended when its run did. The rates aimed at
3,850 tokens/s, and more was offered, probably because a refused conversation comes to its next turn sooner.

| Seed | `--rate` | Commit | Offered | Good, % | Worst 10 s, % | Gap: median, p99, ms | First token: median, p99, s | CPU a row, µs | Stolen, % |
|---|---|---|---|---|---|---|---|---|---|
| 270533901 | 4,158 | Old | 4,010 | 28.4 | 0 | 197, 202 | 2.73, 16.7 | 522 | 0.1 |
| | | New | 3,911 | 70.5 | 35 | 197, 201 | 1.66, 28.2 | 407 | 0.0 |
| 270533911 | 4,312 | Old | 4,080 | 39.1 | 0 | 197, 202 | 2.02, 16.8 | 498 | 0.0 |
| | | New | 4,004 | 67.7 | 18 | 198, 202 | 1.64, 25.8 | 422 | 0.0 |
| 270533921 | 4,120 | Old | 3,962 | 38.7 | 0 | 197, 202 | 2.15, 27.5 | 474 | 0.0 |
| | | New | 3,889 | 73.6 | 23 | 196, 201 | 1.65, 35.6 | 413 | 0.0 |

| Seed | Commit | Good tokens/s | Rows/s | Refused | Late first tokens | Long mean gaps | Good by prompt size, % |
|---|---|---|---|---|---|---|---|
| 270533901 | Old | 1,208 | 8,637 | 897 | 1,006 | 39 | 28, 29, 28, 19 |
| | New | 2,768 | 9,468 | 407 | 339 | 34 | 71, 71, 69, 70 |
| 270533911 | Old | 1,668 | 8,574 | 932 | 736 | 32 | 42, 38, 39, 27 |
| | New | 2,724 | 9,269 | 583 | 280 | 28 | 70, 67, 68, 58 |
| 270533921 | Old | 1,616 | 8,722 | 641 | 977 | 46 | 38, 39, 40, 32 |
| | New | 2,863 | 9,264 | 375 | 295 | 34 | 76, 72, 76, 76 |

The simulator gave the new head 82% at 3,910 tokens/s, and the old one 63%, on another seed and over a whole reload. It seems to flatter both.

## A host is lost, with a standby

The rate was 3,000, and the fault came after 75 s. In every run, no stream was lost, none was refused, and the trouble lasted 10 s. The worst 10 s were 0 or 1% good.
Of the requests that ended in the 30 s before the fault, 100.0% were good. A pause is the longest gap of a stream that the fault met.

| Seed | Commit | Offered | Pause: median, p99, s | Good, % | Median gap before the fault, ms | Gap: median, p99, ms | First token: median, p99, s | CPU a row, µs | Stolen, % |
|---|---|---|---|---|---|---|---|---|---|
| 270533902 | Old | 2,675 | 4.88, 10.68 | 85.4 | 153 | 170, 326 | 0.93, 13.2 | 550 | 0.1 |
| | New | 2,666 | 3.95, 9.09 | 85.9 | 173 | 189, 293 | 0.44, 10.2 | 451 | 0.0 |
| 270533912 | Old | 2,700 | 4.19, 9.28 | 88.6 | 151 | 166, 315 | 0.83, 10.0 | 524 | 0.0 |
| | New | 2,669 | 3.67, 8.56 | 88.2 | 167 | 187, 303 | 0.40, 8.6 | 474 | 0.0 |
| 270533922 | Old | 2,727 | 4.31, 9.56 | 88.7 | 150 | 167, 285 | 0.85, 11.6 | 494 | 0.0 |
| | New | 2,720 | 4.13, 9.62 | 87.9 | 169 | 189, 303 | 0.42, 9.7 | 452 | 0.0 |

## Why the gap is longer

This is from reading `head/pace.py`, and no run tested it. While there is prefill, `size_microbatches` gives decode more than `EASY_DECODE`,
a quarter of the ring, only to meet its aim. That aim is `USUAL_AIM`, 0.95 of the target, or 190 ms. `next_microbatch_at` then holds microbatches to that period, even if prefill
does not use the time. The medians of 187 to 193 ms at both loads fit that. So does the result of closed loops, whose throughput is their number over their gap:
720 of them gave 3,570 tokens/s at 190 ms, and 3,790 at 176 ms on `c4cf386d`.

The head thus trades gap for first token, and leaves streams 10 ms of slack even at two thirds of the load. The thing to try is to give decode whatever the measured
prefill leaves. A fixed fifth of prefill's room was tried, and lost two points on the simulated stalled reload.

## Not measured

A whole reload and its length, a reload on quiet hosts, the highest steady load, slower links and more than one ring. These runs neither confirm nor
clear the gap of 237 ms on 32 rings.
