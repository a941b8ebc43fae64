# The figures of 0.6.0

[The manual](../../docs/reference/performance.md) sums these up. Each run in the tables had an 8-core virtual machine to itself, with
shaped hosts and a fresh seed. A run of 0.5.0 shares its machine and seed with one of B, in turn. No answer was wrong,
and usage agreed wherever it was checked. `Failed` counts the whole run, with its warm-up and tail.

| Code | Commit | What it adds |
|---|---|---|
| A | `ca622fd` | |
| B | `519ca8d` | |
| C | Near `8fdec35` | A swap's last ring keeps no spare room for prefill |
| D | `fdc3bd4` | Every wait of a round has a limit, and the mirror stops as its ring nears capacity |
| E | `6ef0a6f` | A held prompt is refused after `stall_s` |
| F | `70fd893` | A drain follows its answers through a move |

Three small fixes came after F, and no figure was taken again for them.

Fault runs are `ringserve bench fault --window 75 --tail 3`, except F's, which have the default window and tail. With
the short tail their good share means little, so it is left out. A trouble of 70 s means that it had not ended.

## What is doubtful

- **Only B ran in turn with 0.5.0.** Later code was run again where a change was meant to matter.
- **Faults were struck below their nominal load.** A rate of 3,000 offered 2,460 to 3,010 tokens/s in the short window, and
  4,250 offered 3,490 to 3,740. With the same seeds 0.5.0 is offered more, since its refused conversations start anew.
- **Seven hosts share 8 cores.** The mirror takes three of them, which real hosts would not compete for. One machine
  was slower than the rest whatever it ran, and has the worst run of most rows that it is in.
- **`saturate` is slower than in 0.5.0**, by 10 to 20% here. In three more pairs, with F, a row cost 3 to 10% more CPU time,
  and 7 to 17% more in the stages. `perf` showed no single cause: Python and NumPy grew a little, and on one machine so did
  the clearing of new pages. Sealing the blocks of kept memory is the first suspect.
- **Reloads take longer, and refuse more after the window.** No drain is cut at 180 s now, so two generations share the
  devices for longer. Below 4,150 tokens/s, four runs of 14 refused more than 10 requests; none of 0.5.0's six did.
- Traces, other mixes, the peers, the real model and the 83 rings were not run again.

## On 32 cores

| Case | 0.5.0 | New |
|---|---|---|
| `failover` on four rings, at `6372dca`: p99 longest gap, s | 6.6 to 8.0 | 4.8, 5.0 and 5.6, with none refused |
| ... the median, s, which is that of the sound rings' streams | 0.35 | 0.9 to 1.1 |
| `saturate`, tokens/s | 11,760 to 12,090 | 9,840 to 11,100 |

So a failover ends sooner, and costs the sound rings more: fewer of all requests are good than with 0.5.0.
[Admission](../decisions/admission.md#replays) has that trade-off, and [the keeper](../decisions/keeper.md) the fleet's figures.

## The simulator, and the last fixes

E passed 31,500 fresh seeds. F differs from it in one line that usage does not touch, and failed two of 10,500, both also at E.

- **210530731273:** a replaced one-host ring went on serving a gateway that had not heard of the move, after the journal had
  called the host idle. So a complete report lacked 81 rows. A host now stays busy until every gateway has the news.
- **650277789625 was not fixed in 0.6.0.** A gap was accepted, its log came after all, and then the ledger and that log were both
  lost. The accepted cut hides the second loss. It was [fixed after the release](../decisions/final-bills.md#a-cut-that-a-lost-ledger-had-passed).

The release's source, `f3ccbac`, then failed two of 66,000 fresh seeds. Neither gave a wrong answer or count.
Both were traced after the release: [the first](../decisions/simulator.md#two-lines-under-one-hash) was the rule's fault, and
[the second](../decisions/keeper.md#a-failed-read-that-outlived-its-load) is fixed.

- **76768331103:** a request ran in two generations and delivered nothing, so it has a line for each under one key. The rows
  were really run, so the simulator's rule of one line for an id looks too broad. We left the rule as it is.
- **861661030458:** a load failed on a wrong digest just after the files had been mended. We did not trace whether a stale
  error was kept.

A soak of 30 minutes, with 17 loads and 51,515 whole answers, and two drills kept all five promises, before the last fixes.

The whole suite found two more. A draining ring took a resend 9 s before `drain_s` for an answer of 8 s, and cut it, since its
estimate left out the wait for the first token. And sizing batches by the dearest row of any stage, which no fix needed,
made one light-load prompt 11 ms late.

## What is left of each missed target

| Target | Miss | Why |
|---|---|---|
| A lost host: p99 of 10 s, and 12 s for the head's | One run of each was over, by 1.4 and 0.8 s | About 2.4 s go to detection and attaching. The rest is the replay of what the [mirror](../decisions/mirror.md) did not hold, which the standby's one link bounds |
| `swap`: 75% good, and 2 s of silence | Two runs of six; 2.15 to 2.4 s | The copy to the device is 1.2 s. [The rest](../decisions/swaps-and-drains.md) is stopping, probing and the trial chat |
| A slow stage: 95% good within 30 s | One run in three, and one of A | Not traced |
| Named within 5 s | Bursts of loss take 5.7 to 7.8 s | Rows still get through, so the host is found only as its [stalls add up](../decisions/sick-hosts.md) |

## Faults

| Case | Code | Offered | Median, s | p99, s | Refused | Lost | Trouble, s | Named, s | Stolen, % | Seed |
|---|---|---|---|---|---|---|---|---|---|---|
| Stage killed | 0.5.0 | 2,735 | 15.44 | 23.89 | 382 | 0 | 25 | 0.3 | 0.1 | 151132436 |
|  | 0.5.0 | 2,829 | 15.67 | 23.55 | 357 | 0 | 25 | 0.5 | 0.1 | 212982730 |
|  | 0.5.0 | 3,037 | 15.70 | 23.82 | 407 | 0 | 25 | 0.4 | 0.1 | 1639113067 |
|  | B | 2,740 | 0.78 | 0.87 | 0 | 0 | 0 |  | 0.7 | 151132436 |
|  | B | 2,774 | 0.88 | 0.96 | 0 | 0 | 0 | 0.5 | 0.4 | 212982730 |
|  | B | 2,942 | 0.79 | 0.87 | 0 | 0 | 0 | 0.3 | 0.1 | 1639113067 |
| ... `load_s = 120` | A | 2,742 | 0.84 | 0.91 | 0 | 0 | 0 | 0.3 | 0.0 | 613074765 |
| Agent killed | 0.5.0 | 2,714 | 16.51 | 24.14 | 383 | 0 | 30 | 0.4 | 0.5 | 2400710343 |
|  | 0.5.0 | 2,744 | 17.05 | 25.60 | 369 | 0 | 30 | 0.5 | 3.8 | 2334315208 |
|  | 0.5.0 | 2,826 | 17.54 | 27.34 | 423 | 0 | 30 | 0.4 | 0.1 | 726714850 |
|  | B | 2,626 | 2.51 | 2.59 | 0 | 0 | 5 | 0.7 | 0.4 | 2400710343 |
|  | B | 2,725 | 2.12 | 2.21 | 0 | 0 | 5 | 0.4 | 0.8 | 2334315208 |
|  | B | 2,810 | 2.13 | 2.23 | 0 | 0 | 5 | 0.4 | 0.1 | 726714850 |
| Head's agent killed | 0.5.0 | 2,638 | 16.71 | 25.51 | 410 | 0 | 30 | 0.3 | 0.4 | 1943232258 |
|  | 0.5.0 | 2,706 | 16.31 | 24.72 | 377 | 0 | 30 | 0.4 | 0.3 | 1836025222 |
|  | 0.5.0 | 2,856 | 16.82 | 24.93 | 425 | 0 | 30 | 0.4 | 0.0 | 55709557 |
|  | B | 2,618 | 2.03 | 2.14 | 0 | 0 | 5 | 0.3 | 0.0 | 1943232258 |
|  | B | 2,622 | 2.07 | 2.18 | 0 | 0 | 5 | 0.3 | 0.1 | 1836025222 |
|  | B | 2,779 | 2.38 | 2.50 | 0 | 0 | 5 | 0.5 | 0.1 | 55709557 |
| ... `load_s = 120` | A | 2,811 | 2.15 | 2.28 | 0 | 0 | 5 | 0.3 | 0.0 | 802929102 |
| Host lost | 0.5.0 | 2,739 | 17.13 | 25.37 | 348 | 0 | 30 | 2.7 | 0.8 | 2836328441 |
|  | 0.5.0 | 2,765 | 17.73 | 26.99 | 355 | 0 | 30 | 2.6 | 2.2 | 164244598 |
|  | 0.5.0 | 2,820 | 17.95 | 27.99 | 367 | 0 | 30 | 2.5 | 1.1 | 2231810406 |
|  | B | 2,685 | 4.12 | 8.36 | 0 | 0 | 10 | 0.9 | 0.0 | 2836328441 |
|  | B | 2,695 | 3.97 | 9.83 | 0 | 0 | 10 | 0.7 | 0.0 | 164244598 |
|  | B | 2,750 | 4.65 | 11.42 | 0 | 0 | 15 | 1.0 | 0.3 | 2231810406 |
|  | D | 2,606 | 3.87 | 8.84 | 0 | 0 | 10 | 0.6 | 0.2 | 941148719 |
|  | D | 2,784 | 4.37 | 9.41 | 0 | 0 | 15 | 0.9 | 2.8 | 615528031 |
|  | D | 2,818 | 3.89 | 8.28 | 0 | 0 | 15 | 0.9 | 0.2 | 849366812 |
|  | F | 2,677 | 4.04 | 8.91 | 0 | 0 | 10 | 0.7 | 0.1 | 617697279 |
|  | F | 2,802 | 4.00 | 9.13 | 0 | 0 | 10 | 0.9 | 0.1 | 183540045 |
|  | F | 2,889 | 3.87 | 9.16 | 0 | 0 | 10 | 0.6 | 0.3 | 187124539 |
| ... `load_s = 120` | A | 2,563 | 4.13 | 9.12 | 0 | 0 | 15 | 1.0 | 0.1 | 363068732 |
| Head's host lost | 0.5.0 | 2,703 | 18.18 | 26.87 | 406 | 0 | 40 | 2.9 | 0.4 | 292629273 |
|  | 0.5.0 | 2,822 | 18.86 | 28.79 | 452 | 0 | 40 | 3.2 | 0.1 | 3063911272 |
|  | 0.5.0 | 2,852 | 18.71 | 28.73 | 443 | 0 | 40 | 3.2 | 0.1 | 1216320287 |
|  | B | 2,613 | 4.51 | 10.69 | 0 | 0 | 15 | 1.1 | 0.6 | 292629273 |
|  | B | 2,664 | 5.08 | 12.77 | 0 | 0 | 60 | 0.7 | 0.1 | 3063911272 |
|  | B | 2,762 | 4.19 | 10.31 | 0 | 0 | 15 | 1.1 | 0.1 | 1216320287 |
| Host lost, `--rate 4250` | 0.5.0 | 3,907 | 19.01 | 32.17 | 673 | 0 | 40 | 2.8 | 0.0 | 243125920 |
|  | 0.5.0 | 3,985 | 19.91 | 32.29 | 720 | 0 | 45 | 3.4 | 0.1 | 237694360 |
|  | 0.5.0 | 4,200 | 19.87 | 34.49 | 868 | 0 | 45 | 2.6 | 0.1 | 284597746 |
|  | B | 3,492 | 5.52 | 12.98 | 247 | 0 | 70 | 1.2 | 1.1 | 243125920 |
|  | B | 3,706 | 5.75 | 14.69 | 0 | 0 | 45 | 0.8 | 0.1 | 237694360 |
|  | B | 3,738 | 5.60 | 15.93 | 0 | 0 | 70 | 1.0 | 0.0 | 284597746 |
|  | D | 3,568 | 4.62 | 12.08 | 0 | 0 | 15 | 0.6 | 0.1 | 695544264 |
|  | D | 3,614 | 4.79 | 12.97 | 0 | 0 | 70 | 0.8 | 3.7 | 528952316 |
|  | D | 3,731 | 5.38 | 13.97 | 0 | 0 | 20 | 1.0 | 0.0 | 898393220 |
| `cut-from-ring` | A | 2,782 | 4.06 | 10.34 | 0 | 0 | 15 | 0.7 | 0.0 | 739217307 |
|  | B | 2,464 | 4.07 | 9.41 | 0 | 0 | 10 | 0.9 | 0.0 | 168107609 |
|  | B | 2,535 | 4.76 | 11.50 | 0 | 0 | 70 | 1.1 | 0.1 | 161464892 |
|  | B | 2,785 | 3.88 | 8.35 | 0 | 0 | 10 | 0.8 | 0.0 | 1400332332 |
| `drop-large` | A | 2,609 | 3.98 | 9.51 | 0 | 0 | 15 | 0.8 | 0.0 | 703377766 |
|  | B | 2,672 | 4.13 | 9.59 | 0 | 0 | 15 | 0.8 | 0.1 | 1336212088 |
|  | B | 2,707 | 3.89 | 7.76 | 0 | 0 | 10 | 0.8 | 0.0 | 1738316345 |
|  | B | 2,764 | 3.53 | 7.44 | 0 | 0 | 10 | 0.7 | 0.1 | 268136126 |
| `unkillable-stage` | A | 2,560 | 4.87 | 9.65 | 0 | 0 | 10 | 1.9 | 0.1 | 895809484 |
|  | B | 2,516 | 4.70 | 10.59 | 0 | 0 | 10 | 1.5 | 0.2 | 1749826813 |
|  | B | 2,697 | 5.07 | 10.19 | 0 | 0 | 15 | 1.8 | 0.1 | 2679519918 |
|  | B | 2,898 | 4.29 | 7.42 | 0 | 0 | 10 | 1.6 | 0.0 | 304812208 |
| `lose-bursts` | A | 2,534 | 6.04 | 7.48 | 61 | 0 | 15 | 5.7 | 0.1 | 6981129 |
|  | B | 2,678 | 5.03 | 6.66 | 17 | 0 | 15 | 7.2 | 0.1 | 2249710841 |
|  | B | 2,733 | 3.51 | 7.17 | 0 | 0 | 20 | 7.8 | 0.0 | 82175076 |
|  | B | 2,778 | 7.24 | 14.68 | 50 | 0 | 70 | 7.4 | 0.0 | 101665283 |
| `slow-link` | A | 2,648 | 0.50 | 0.52 | 0 | 0 | 40 | 2.8 | 0.1 | 529070802 |
|  | B | 2,569 | 0.49 | 0.50 | 0 | 0 | 10 | 3.0 | 0.1 | 144310754 |
|  | B | 2,594 | 0.44 | 0.49 | 0 | 0 | 10 | 2.4 | 0.1 | 63522356 |
|  | B | 2,736 | 0.43 | 0.46 | 0 | 0 | 10 | 2.9 | 0.1 | 214531212 |
| `slow-stage` | A | 2,950 | 0.59 | 0.69 | 317 | 0 | 45 | 1.0 | 0.0 | 881821604 |
|  | B | 2,776 | 0.70 | 0.76 | 36 | 0 | 70 | 1.5 | 0.6 | 177051572 |
|  | B | 2,777 | 0.65 | 0.70 | 31 | 0 | 10 | 1.2 | 0.0 | 31081059 |
|  | B | 2,850 | 1.18 | 1.36 | 11 | 0 | 10 | 1.2 | 0.1 | 892630160 |
| Link reset | B | 2,688 | 0.61 | 0.70 | 0 | 0 | 0 |  | 0.1 | 164132687 |
|  | B | 2,887 | 0.67 | 0.72 | 0 | 0 | 0 |  | 2.2 | 3274922081 |
|  | B | 3,007 | 0.63 | 0.70 | 0 | 0 | 0 |  | 0.6 | 3106825811 |
| `replace` | B | 2,479 | 0.32 | 0.41 | 0 | 0 | 0 |  | 0.0 | 2546410666 |
|  | B | 2,644 | 0.30 | 0.35 | 0 | 0 | 25 |  | 1.3 | 259931038 |
|  | B | 2,758 | 0.28 | 0.32 | 0 | 0 | 0 |  | 0.0 | 1098224771 |
| `failover`, four rings on 8 cores | A | 7,308 | 3.74 | 13.91 | 0 | 0 | 40 | 1.0 | 0.2 | 403860917 |

## Swap

| Case | Code | Offered | Good, % | Silence, s | Refused | Lost | Stolen, % | Seed |
|---|---|---|---|---|---|---|---|---|
| `swap` | 0.5.0 | 2,807 | 57.4 | 11.70 | 561 | 0 | 0.4 | 158562423 |
|  | 0.5.0 | 2,845 | 56.4 | 11.80 | 596 | 0 | 0.1 | 967923288 |
|  | 0.5.0 | 2,950 | 55.4 | 11.80 | 630 | 0 | 0.4 | 165021898 |
|  | A | 2,997 | 72.8 | 2.15 | 385 | 0 | 0.1 | 366712001 |
|  | B | 2,948 | 71.6 | 2.30 | 392 | 0 | 0.1 | 967923288 |
|  | B | 2,957 | 73.9 | 2.25 | 333 | 0 | 0.0 | 158562423 |
|  | B | 3,098 | 71.6 | 2.35 | 407 | 0 | 0.1 | 165021898 |
|  | C | 2,828 | 54.3 | 2.20 | 388 | 0 | 9.5 | 913501086 |
|  | C | 3,054 | 75.1 | 2.15 | 312 | 0 | 0.2 | 564671081 |
|  | C | 3,151 | 76.1 | 2.30 | 310 | 0 | 1.1 | 787347584 |
|  | D | 3,117 | 73.8 | 2.30 | 349 | 0 | 0.2 | 725087028 |
|  | E | 3,112 | 72.0 | 2.35 | 396 | 0 | 0.1 | 241205139 |
|  | E | 3,202 | 74.1 | 2.20 | 360 | 0 | 0.2 | 426011327 |
|  | E | 3,292 | 70.0 | 2.35 | 420 | 0 | 0.6 | 785705021 |
| ... `load_s = 120` | A | 2,866 | 68.8 | 2.40 | 456 | 0 | 3.2 | 506314988 |

## Chat

A case is named by its links, in Gbit/s.

| Case | Code | Offered | Good, % | Failed | Reload, s | Stolen, % | Seed |
|---|---|---|---|---|---|---|---|
| 10, reload | 0.5.0 | 3,998 | 99.3 | 0 | 182 | 0.1 | 2411531044 |
|  | 0.5.0 | 4,046 | 98.2 | 0 | 182 | 0.2 | 1051119541 |
|  | 0.5.0 | 4,052 | 99.6 | 0 | 173 | 0.1 | 37225758 |
|  | 0.5.0 | 4,100 | 99.1 | 0 | 177 | 0.1 | 269318270 |
|  | 0.5.0 | 4,125 | 97.5 | 0 | 186 | 1.5 | 1495816182 |
|  | 0.5.0 | 4,135 | 96.1 | 0 | 179 | 1.2 | 1534514356 |
|  | 0.5.0 | 4,922 | 75.7 | 737 | 182 | 0.0 | 274532188 |
|  | 0.5.0 | 5,047 | 57.6 | 1,448 | 186 | 0.5 | 52025071 |
|  | 0.5.0 | 5,093 | 64.4 | 851 | 187 | 0.1 | 3234816956 |
|  | B | 4,001 | 99.6 | 0 | 277 | 0.3 | 2411531044 |
|  | B | 4,021 | 96.3 | 11 | 253 | 0.8 | 37225758 |
|  | B | 4,032 | 96.0 | 470 | 263 | 0.1 | 1051119541 |
|  | B | 4,082 | 86.0 | 365 | 275 | 3.2 | 1495816182 |
|  | B | 4,108 | 99.4 | 0 | 282 | 0.0 | 269318270 |
|  | B | 4,149 | 98.2 | 0 | 264 | 0.1 | 1534514356 |
|  | B | 4,921 | 75.7 | 1,611 | 277 | 0.1 | 274532188 |
|  | B | 5,059 | 80.6 | 1,405 | 242 | 0.4 | 3234816956 |
|  | B | 5,141 | 59.1 | 2,296 | 295 | 1.2 | 52025071 |
|  | E | 4,169 | 96.2 | 599 | 280 | 1.1 | 979465143 |
|  | E | 4,255 | 97.6 | 316 | 291 | 0.1 | 157747914 |
|  | E | 4,290 | 98.6 | 466 | 266 | 0.1 | 618832449 |
|  | E | 4,356 | 87.9 | 1,094 | 269 | 0.5 | 924599989 |
|  | E | 4,363 | 88.1 | 1,228 | 244 | 0.0 | 372027430 |
|  | E | 4,434 | 89.7 | 718 | 261 | 0.1 | 529659033 |
|  | F | 3,576 | 99.3 | 0 | 277 | 2.2 | 260217813 |
|  | F | 3,687 | 99.2 | 0 | 275 | 0.1 | 642880244 |
|  | F | 3,690 | 100.0 | 0 | 252 | 0.1 | 109556582 |
|  | F | 3,749 | 99.9 | 0 | 263 | 0.4 | 43414232 |
|  | F | 3,774 | 99.4 | 0 | 269 | 0.0 | 543842326 |
|  | F | 3,860 | 95.1 | 815 | 280 | 0.3 | 397762265 |
|  | F | 3,884 | 99.5 | 4 | 237 | 0.1 | 696116341 |
|  | F | 4,017 | 99.1 | 0 | 244 | 3.0 | 59756530 |
| 10, steady | 0.5.0 | 4,288 | 100.0 | 0 |  | 0.5 | 103489453 |
|  | 0.5.0 | 4,440 | 97.9 | 336 |  | 3.8 | 2700728741 |
|  | 0.5.0 | 4,464 | 96.2 | 141 |  | 0.8 | 218705959 |
|  | B | 4,282 | 100.0 | 0 |  | 0.1 | 103489453 |
|  | B | 4,444 | 99.6 | 0 |  | 0.2 | 2700728741 |
|  | B | 4,458 | 95.3 | 0 |  | 0.5 | 218705959 |
| 10, `--noisy` | B | 3,988 | 96.3 | 589 |  | 0.0 | 619416025 |
|  | B | 3,992 | 95.5 | 678 |  | 0.2 | 2523931960 |
|  | B | 4,004 | 96.7 | 0 |  | 0.1 | 2694826141 |
| 10, reload, `--standby` | B | 4,098 | 89.1 | 835 | 278 | 0.1 | 2648317305 |
|  | B | 4,198 | 73.1 | 1,454 | 287 | 0.3 | 26918182 |
|  | B | 4,250 | 67.9 | 1,501 | 237 | 0.6 | 147427219 |
|  | D | 3,940 | 95.9 | 602 | 273 | 0.4 | 225474442 |
|  | D | 4,108 | 90.6 | 860 | 269 | 0.3 | 570318349 |
|  | D | 4,138 | 89.5 | 12 | 238 | 0.2 | 95372232 |
|  | F | 3,466 | 99.9 | 0 | 226 | 0.1 | 522471450 |
|  | F | 3,532 | 98.7 | 0 | 280 | 0.7 | 102733372 |
|  | F | 3,586 | 87.9 | 0 | 256 | 0.7 | 723063498 |
| 10, steady, `--standby` | B | 4,583 | 95.7 | 6 |  | 0.1 | 3149326334 |
|  | B | 4,782 | 80.6 | 1,383 |  | 0.1 | 2031518627 |
|  | B | 4,824 | 55.1 | 2,255 |  | 0.4 | 19928668 |
| 10, 20 minutes, `--reload --noisy --standby` | B | 5,388 | 58.6 | 12,422 | 298 | 0.4 | 2889629696 |
|  | B | 5,477 | 49.4 | 14,995 | 264 | 0.1 | 376110353 |
|  | B | 5,557 | 52.2 | 14,134 | 277 | 1.3 | 2263517798 |
| 2.5, reload | 0.5.0 | 3,139 | 100.0 | 0 | 184 | 0.1 | 2378329311 |
|  | 0.5.0 | 3,176 | 97.3 | 0 | 182 | 0.2 | 224202625 |
|  | 0.5.0 | 3,265 | 99.1 | 0 | 185 | 0.3 | 36031485 |
|  | B | 3,144 | 100.0 | 0 | 257 | 0.1 | 2378329311 |
|  | B | 3,186 | 98.7 | 0 | 275 | 0.0 | 224202625 |
|  | B | 3,267 | 99.4 | 0 | 252 | 0.1 | 36031485 |
| 2.5, steady | 0.5.0 | 3,695 | 98.2 | 0 |  | 0.7 | 1744110315 |
|  | 0.5.0 | 3,783 | 100.0 | 105 |  | 0.0 | 303403138 |
|  | 0.5.0 | 3,869 | 92.5 | 363 |  | 0.3 | 2239332041 |
|  | B | 3,708 | 99.6 | 858 |  | 0.0 | 1744110315 |
|  | B | 3,764 | 99.3 | 0 |  | 0.1 | 303403138 |
|  | B | 3,843 | 94.8 | 606 |  | 0.0 | 2239332041 |
| 1, reload | 0.5.0 | 1,776 | 94.3 | 0 | 174 | 1.1 | 2435930572 |
|  | 0.5.0 | 1,824 | 94.0 | 0 | 176 | 0.3 | 2077125113 |
|  | 0.5.0 | 1,852 | 92.8 | 0 | 168 | 0.0 | 3077322484 |
|  | B | 1,778 | 90.5 | 0 | 234 | 0.1 | 2435930572 |
|  | B | 1,831 | 97.7 | 0 | 225 | 0.1 | 2077125113 |
|  | B | 1,868 | 95.6 | 0 | 194 | 0.0 | 3077322484 |

## Closed loops

| Case | Code | Tokens/s | Failed | Stolen, % | Seed |
|---|---|---|---|---|---|
| `saturate` | 0.5.0 | 7,439 | 0 | 0.0 | 1002419075 |
|  | 0.5.0 | 7,802 | 0 | 0.1 | 69431168 |
|  | 0.5.0 | 6,830 | 0 | 0.1 | 204409902 |
|  | B | 5,924 | 0 | 0.1 | 1002419075 |
|  | B | 7,050 | 0 | 0.0 | 69431168 |
|  | B | 6,082 | 0 | 0.1 | 204409902 |
| `streams` | 0.5.0 | 3,347 | 4,831 | 0.1 | 1867111491 |
|  | 0.5.0 | 3,407 | 4,101 | 0.0 | 724021718 |
|  | 0.5.0 | 3,192 | 0 | 1.9 | 167405017 |
|  | B | 3,355 | 0 | 0.1 | 1867111491 |
|  | B | 3,374 | 0 | 0.0 | 724021718 |
|  | B | 3,312 | 0 | 0.3 | 167405017 |

| Case | Code | ms a token | Stolen, % | Seed |
|---|---|---|---|---|
| `single` | B | 102.3 | 0.0 | 1177022127 |
|  | B | 101.0 | 0.0 | 3114429097 |
|  | B | 102.1 | 0.0 | 3254614454 |

| Case | Code | Small tenant, % good | Stolen, % | Seed |
|---|---|---|---|---|
| `tenant` | B | 100.0 | 0.1 | 2942513001 |
|  | B | 95.6 | 0.1 | 1943625973 |
|  | B | 98.9 | 0.1 | 3254322038 |
