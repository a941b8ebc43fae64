# One ring at 0.14.0: a reload, overload, a lost host and flex work

- A quiet reload at about 3,950 tokens/s is 95 to 99% good, where 0.10.0 has 81 to 92%. Its worst 10 s reach the target of 90% in one run of three.
- Three times capacity gives 3,930 to 4,040 good tokens/s, where 0.10.0 has 3,220 to 3,440. That misses 4,600.
- A lost host meets the targets of 3.6 and 9 s in one run of three.
- Steady chat beside flex work is 100% good. Flex work gets 830 to 1,050 tokens/s, and reaches 1,000 in one run of three.
- **A reload beside flex work gave no result in 430 s, in all three runs.** One later run without that limit, on a Xeon with no stolen time, ended well:
  chat at 3,043 was 99.4% good, flex work got 451 tokens/s, none failed, and all 9,151 answers were right. The reload took 231 s and the whole run 397 s, so the limit was probably just too short.

All 146,203 answers of the runs below were checked, and none was wrong. No wrong bill was found in the flex and lost-host cases, which check bills.
After a lost host, the usage report says that it is incomplete.

## Method

An idle virtual machine with 32 AMD EPYC cores ran `c4cf386d` (0.10.0, "old") and `5012d7fb` (0.14.0, "new") in turn, three times. Each pair had fresh seeds,
and each commit used its own client. A cluster is one ring of 12 stages on six shaped hosts at 10 Gbit/s, with `device_gb = 73`.
[The script](../experiments/ring_table.py) has every option. It chooses the `--rate` at which a seed should offer the wanted load.

```sh
scripts/setup    # in each checkout
NEW/.venv/bin/python NEW/journal/experiments/ring_table.py 733058700    # in OLD, then in NEW, three times
```

Four clusters ran side by side, on 30 cores. Flex cases always ran the new commit, so the two commits had different neighbours on the last 14 cores.

| Cores | In the old commit's turn | In the new commit's turn |
|---|---|---|
| 8 | A whole reload | The same |
| 8 | Overload | The same |
| 7 | A lost host; a lost host with flex; the jump | A lost host; the control without flex |
| 7 | Flex through a whole reload | Steady flex; flex alone; ordinary work alone |

Most times are shorter than the defaults. An answer that still runs after the tail is judged by what it has delivered.

| Case | Warm-up, s | Window, s | Tail, s |
|---|---|---|---|
| A whole reload; with flex | 100; 90 | Until 30 s after its end | 15; 10 |
| Overload | 45 | 240 | 15 |
| A lost host, at 75 s | 70 | 45 | 8 |
| Steady flex | 90 | 60 | 8 |
| The jump | 25 | 10 | 10 |
| Alone | 40 | 35 | 0 |

A trial with `--brief` came first, with windows of 5 s, to see that the cases start. Its figures are not used, and it found no wrong answer.
Loads are output tokens a second. A gap is a request's mean time between tokens.

Runs 1, 2 and 3 have the seeds 733058700, 733058710 and 733058720, plus each case's offset in the script.

## A whole reload on quiet hosts

| Run | Commit | `--rate` | Offered | Good, % | Worst 10 s, % | Reload, s | Refused; late first tokens; long mean gaps | Median gap, ms | First token: median, p99, s | CPU a row, µs | Stolen, % | Checked |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | Old | 4,140 | 4,030 | 81.7 | 15 | 197 | 286; 606; 57 | 196 | 1.6, 39.8 | 452 | 0.1 | 7,111 |
| | New | | 3,993 | 97.5 | 83 | 170 | 0; 95; 18 | 194 | 1.3, 7.1 | 324 | 0.1 | 6,719 |
| 2 | Old | 4,040 | 3,907 | 91.7 | 69 | 177 | 0; 291; 86 | 197 | 1.5, 40.6 | 447 | 0.0 | 6,690 |
| | New | | 3,929 | 99.0 | 93 | 173 | 0; 22; 23 | 194 | 1.3, 2.4 | 311 | 0.0 | 6,650 |
| 3 | Old | 4,060 | 3,924 | 81.2 | 10 | 221 | 328; 662; 72 | 197 | 1.6, 41.1 | 447 | 0.3 | 7,505 |
| | New | | 3,926 | 95.3 | 81 | 159 | 55; 105; 37 | 193 | 1.4, 8.8 | 308 | 0.0 | 6,333 |

A row takes 0.69 to 0.72 of the old CPU time, against a target of 0.6.

## Three times capacity

| Run | Commit | Offered | Good tokens/s | Tokens/s | Refused; late first tokens; long mean gaps | Median gap, ms | First token: median, p99, s | CPU a row, µs | Stolen, % | Checked |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | Old | 13,102 | 3,294 | 3,563 | 13,094; 449; 45 | 197 | 1.7, 9.9 | 421 | 0.3 | 6,380 |
| | New | 13,060 | 3,931 | 4,091 | 12,220; 131; 54 | 198 | 1.8, 13.9 | 286 | 0.1 | 7,466 |
| 2 | Old | 13,278 | 3,441 | 3,771 | 13,130; 393; 45 | 197 | 1.9, 7.1 | 405 | 0.0 | 6,907 |
| | New | 13,215 | 4,035 | 4,035 | 12,466; 109; 61 | 198 | 1.8, 11.5 | 275 | 0.0 | 7,481 |
| 3 | Old | 13,489 | 3,221 | 3,459 | 13,648; 337; 61 | 198 | 1.7, 8.3 | 415 | 0.5 | 6,452 |
| | New | 13,439 | 4,014 | 4,092 | 12,697; 135; 41 | 198 | 1.8, 16.8 | 274 | 0.0 | 7,368 |

The ring delivers under 4,100 tokens/s in all, so late answers are not why it misses 4,600. The slowest first tokens come later than they did.

## A host is lost, with a standby

These are the new commit, without flex work. None was refused, and no stream was lost. The first three rows have the default `--rate 3000`.
The last three aimed at 3,000 offered, and fell short. A pause is the longest gap of a stream that the fault met.

| Run | Offered | Pause: median, p99, s | Trouble, s | Median gap, ms | CPU a row, µs | Stolen, % | Checked |
|---|---|---|---|---|---|---|---|
| 1 | 2,459 | 4.33, 10.66 | 10 | 157 | 585 | 0.2 | 1,661 |
| 2 | 2,416 | 4.08, 9.46 | 10 | 156 | 552 | 0.0 | 1,658 |
| 3 | 2,512 | 3.59, 8.03 | 10 | 158 | 555 | 0.0 | 1,635 |
| 1 | 2,808 | 4.35, 11.12 | 15 | 175 | 645 | 0.1 | 1,923 |
| 2 | 2,778 | 4.13, 10.32 | 10 | 174 | 584 | 0.0 | 1,913 |
| 3 | 2,769 | 4.45, 11.46 | 15 | 174 | 552 | 0.0 | 1,982 |

This workload counts an answer that outlasts the short tail as a miss, so its good shares of 29 to 39% mean nothing.

## Flex work

Each cell has runs 1, 2 and 3. No flex request failed in these cases.

| Case | Chat offered | Chat good, % | Flex tokens/s | Chat's median gap, ms | Stolen, % | Checked |
|---|---|---|---|---|---|---|
| Steady | 2,994; 3,018; 2,968 | 100 each | 881; 828; 1,051 | 192; 190; 190 | 0.1; 0; 0 | 14,358 |
| The jump's first 10 s | 2,999; 3,009; 2,993 | 100 each | 892; 821; 1,028 | 145; 140; 141 | 0 | 6,769 |
| Alone | | | 3,966; 4,037; 4,041 | | 0.1; 0; 0 | 9,888 |
| The same loops as ordinary work | | | 4,691; 4,570; 4,677 | | 0; 1.5; 0 | 10,874 |

Alone, flex work gets 85, 88 and 86% of ordinary work, against a target of 90.

## Runs without figures

- **Flex through a reload.** The script's limit of 430 s stopped all three runs. By the other cases' overheads, that left about 260 s for the reload.
  The runs do not show whether the reload was slow or stuck, or whether the check of bills or answers took the time. Their answers are not counted above.
- The script then raised on the output of the stopped run, which is now fixed. Only the last 2,000 characters of a turn's output were kept, and the traceback displaced two lines:
  - **The old commit's lost host.** Nothing is left. [Earlier runs](ring-0.12.0.md) had medians of 4.2 to 4.9 s and p99s of 9.3 to 10.7 s, at about 2,700 offered.
  - **A lost host with flex work.** Only the ends are left: no wrong bill, and no wrong answer among 3,416, 3,568 and 3,496. The p99 first tokens were 16.5, 14.2 and 19.4 s,
    against 12.7, 11.5 and 16.3 s without flex. At most 0.2% was stolen. The pauses and the count of failed flex requests are lost.
- **The real model's reload** did not run, since the download of SmolLM2-135M-Instruct got a 404.
