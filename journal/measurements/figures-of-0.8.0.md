# The figures of 0.8.0

[The manual](../../docs/reference/performance.md) sums these up. `bench/headline.py` took them on otherwise idle 32-core virtual machines
(AMD EPYC), one for each of A and B. Four runs went side by side, on 8 cores each, with shaped hosts and fresh seeds. Every run
is listed. No answer was wrong, and only the starred runs had over 1% of their CPU time stolen.

| Code | Commit | What it is |
|---|---|---|
| Old | `10161ba` | The last release, timed by the newer `bench` |
| A | `30790bd` | Borrowing, moves by room, the native step and quick hops |
| B | `dcc181b` | Adds [one rule for admission](../decisions/one-admission-rule.md), and fixes |
| C | `dca1e4d` | More fixes. Its one run had 8 cores of a machine that was in use |

## Whole reloads

At 10 Gbit/s. The fullest device held 73.0 GB where `device_gb` was 73, and otherwise 144.7. The worst 10 s is timed from the `load`
command. Misses are first tokens, mean gaps and refusals. Sizes are prompts from 0, 256, 1,024 and 4,096 tokens.

| Code | GB | Seed | Offered | Good, % | Good tokens/s | Worst 10 s | Misses | By size, % | First 120 s | Reload, s | CPU, µs a row |
|---|---|---|---|---|---|---|---|---|---|---|---|
| A | 73 | 291833642 | 3,430 | 97.5 | 3,336 | 63% at 112 s | 124, 1, 0 | 97, 97, 99, 100 | 99.4% at 3,276 | 221 | 353 |
| A | 73 | 730239845 | 3,488 | 96.2 | 3,354 | 78% at 52 s | 150, 2, 0 | 95, 96, 97, 98 | 96.5% at 3,515 | 169 | 331 |
| A | 73 | 556489629 | 3,512 | 98.1 | 3,449 | 72% at 115 s | 69, 1, 0 | 97, 98, 99, 100 | 99.6% at 3,405 | 159 | 335 |
| A | 73 | 582228507 | 3,839 | 86.0 | 3,332 | 23% at 117 s | 250, 35, 341 | 87, 85, 87, 91 | 94.8% at 3,723 | 173 | 334 |
| A | 73 | 12742865 | 3,930 | 84.4 | 3,292 | 33% at 89 s | 241, 18, 451 | 82, 84, 86, 81 | 88.0% at 3,846 | 172 | 321 |
| A | 73 | 356047292 | 3,966 | 80.8 | 3,228 | 24% at 124 s | 383, 40, 463 | 82, 80, 82, 81 | 94.5% at 3,805 | 172 | 321 |
| A | 145 | 117657761 | 4,077 | 92.6 | 3,811 | 49% at 146 s | 472, 74, 0 | 94, 92, 93, 83 | 96.8% at 3,991 | 288 | 325 |
| A | 145 | 319911116 | 4,093 | 95.8 | 3,928 | 72% at 93 s | 289, 31, 0 | 96, 96, 96, 92 | 95.3% at 4,073 | 293 | 319 |
| A | 145 | 628614474 | 4,143 | 96.1 | 4,001 | 66% at 133 s | 261, 39, 0 | 96, 96, 96, 95 | 97.8% at 3,998 | 296 | 321 |
| A | 145 | 638634248 | 4,580 | 84.6 | 3,889 | 43% at 164 s | 413, 32, 802 | 82, 84, 87, 81 | 86.8% at 4,563 | 285 | 314 |
| A | 145 | 13244846 | 4,647 | 80.0 | 3,725 | 49% at 66 s | 254, 20, 1,395 | 79, 79, 82, 81 | 84.0% at 4,603 | 284 | 327 |
| A | 145 | 869905791 | 4,658 | 79.5 | 3,705 | 28% at 71 s | 364, 16, 1,265 | 78, 78, 84, 82 | 81.4% at 4,597 | 279 | 318 |
| B | 73 | 507583145 | 3,666 | 85.1 | 3,153 | 3% at 184 s | 409, 49, 331 | 89, 85, 84, 76 | 96.5% at 3,477 | 221 | 370 |
| B | 73 | 185842952 | 3,690 | 85.7 | 3,196 | 30% at 194 s | 448, 53, 226 | 88, 86, 85, 78 | 98.0% at 3,582 | 210 | 333 |
| B | 145 | 83360785 | 4,075 | 90.2 | 3,728 | 53% at 151 s | 653, 89, 0 | 91, 91, 89, 82 | 95.7% at 3,957 | 292 | 359 |
| Old | 145 | 83360785 | 4,117 | 80.3 | 3,370 | 19% at 134 s | 688, 70, 703 | 81, 80, 81, 75 | 91.7% at 3,956 | 282 | 442 |
| B | 145 | 817274030 | 5,580 | 62.0 | 3,530 | 0% at 36 s | 606, 110, 3,000 | 64, 62, 60, 58 | 52.1% at 5,752 | 279 | 351 |
| C | 73 | 174817614 | 3,008 | 100 | 3,008 | 100% | 0, 0, 0 | | | 233 | 326 |
| B * | 73 | 13342743 | 3,822 | 25.6 | 755 | 0% at 12 s | 1,085, 1,805, 2,563 | 25, 26, 25, 31 | 41.3% at 3,718 | 308 | 495 |
| B * | 145 | 202186713 | 4,114 | 32.7 | 1,007 | 0% at 0 s | 1,128, 1,330, 2,499 | 34, 33, 32, 32 | 37.1% at 4,263 | 285 | 477 |
| Old * | 145 | 202186713 | 4,101 | 14.1 | 472 | 0% at 0 s | 3,797, 1,161, 3,048 | 15, 14, 14, 15 | 22.6% at 4,085 | 368 | 571 |
| B * | 145 | 314878067 | 5,565 | 14.8 | 592 | 0% at 0 s | 2,181, 1,797, 5,194 | 16, 15, 15, 9 | 25.0% at 5,656 | 313 | 476 |

The starred runs went together, with 9.5, 9.1, 6.6 and 9.0% stolen, and the manual leaves them out. Three more were stopped by a
time limit after 500 s, where a run needs about 560, and gave no figures: B and Old at 4,100 (seed 183253467), and B at 5,400 (820377453).

## The first 120 s

`--reload --warm 90 --window 120`, with room for two generations.

| Code | Gbit/s | Seed | Offered | Good, % | Worst 10 s, % | Misses | Reload, s | CPU, µs a row |
|---|---|---|---|---|---|---|---|---|
| B | 2.5 | 105747006 | 3,545 | 98.0 | 87 | 34, 15, 0 | 277 | 454 |
| B | 2.5 | 435720655 | 3,519 | 99.8 | 99 | 2, 4, 0 | 284 | 456 |
| Old | 2.5 | 435720655 | 3,577 | 82.4 | 41 | 215, 18, 209 | 253 | 578 |
| gloo | 10 | 372225432 | 1,873 | 84.0 | 2 | 133, 74, 0 | | |

## Closed loops

`saturate --link 10`, with the contenders in turn.

| Code | Cores | Tokens/s | CPU, µs a row |
|---|---|---|---|
| A | 32 | 11,035; 10,576; 11,799 | 222; 237; 227 |
| Old | 32 | 10,392; 9,550; 9,897 | 344; 303; 318 |
| gloo | 32 | 10,034; 9,844; 9,940 | 254; 252; 251 |

With B on 8 cores, one run of `single` took 100.6 ms a token. One of `streams` (seed 488049138) gave 2,984 tokens/s at a median gap of
197 ms, and **8,098 of its requests failed**. 0.6.0 had 3,310 or more, and none failed. Their codes were not kept; refusals are likeliest.

## Faults

`ringserve bench fault --window 60 --tail 3`, with A. No stream was lost, and no request refused.

| Fault | Seeds | Offered | Median gap, s | p99 gap, s | Trouble, s |
|---|---|---|---|---|---|
| `kill-gateway` | 702949223; 337408603; 800427364 | 2,964; 2,662; 2,879 | 0.3; 0.3; 0.3 | 0.7; 0.5; 0.6 | 0; 0; 0 |
| `lose-gateway` | 746863577; 591141024; 837664727 | 2,835; 2,702; 2,666 | 10.1; 0.3; 0.3 | 10.5; 10.6; 10.5 | 10; 10; 10 |
| `lose-host` | 634246445; 175909474; 328041715 | 2,528; 2,756; 2,496 | 4.5; 4.4; 4.2 | 9.9; 10.0; 9.3 | 15; 15; 10 |
| `kill-agent` | 980833346; 596003894; 919220913 | 2,682; 2,736; 2,762 | 2.3; 2.1; 2.2 | 2.3; 2.2; 2.2 | 5; 5; 5 |

## The headline again

`dca1e4d` has the new rule for admission. These whole reloads ran side by side on a third machine, with `device_gb = 73` and at most 0.8% stolen.
None was refused, and none of 20,483 answers was wrong.

| Seed | Offered | Good, % | Worst 10 s, % | Reload, s | CPU a row, µs |
|---|---|---|---|---|---|
| 503163893 | 3,557 | 99.0 | 93 | 173 | 299 |
| 864692766 | 3,541 | 99.6 | 94 | 175 | 296 |
| 971923019 | 3,458 | 99.5 | 88 | 195 | 306 |

There, `streams` with seed 488049138 gave 3,398 tokens/s with no failure, and a first token's p99 of 42 s. So B's failures depend on the machine.
The guess is that a slower one tips the tenant into overload, where its retries keep it.

## With the host tier and the cost of attention

C is `c23142a`, which has neither, and D is `3a681c0a`. Each cell has three runs, with seeds 8150, 8160 and 8170, plus 1 near 3,800 tokens/s and plus 2
near 4,050. At most 1.3% was stolen, no answer was wrong, and no stream was lost.

| Whole reload, `device_gb = 73` | Offered | Good, % | Worst 10 s, % | Refused | Reload, s | CPU a row, µs |
|---|---|---|---|---|---|---|
| C | 3,503; 3,544; 3,515 | 95.4; 98.0; 96.5 | 48; 84; 80 | 0 | 186; 159; 197 | 362; 335; 331 |
| C | 3,835; 3,779; 3,787 | 82.9; 91.1; 88.0 | 12; 36; 10 | 430; 155; 252 | 225; 219; 200 | 341; 315; 315 |
| D | 3,812; 3,705; 3,787 | 94.6; 85.5; 73.5 | 81; 54; 10 | 0; 0; 310 | 180; 179; 202 | 354; 384; 392 |
| C | 4,014; 4,042; 4,042 | 81.7; 81.3; 81.5 | 10; 3; 1 | 361; 400; 473 | 179; 185; 209 | 336; 308; 312 |
| D | 4,096; 4,012; 4,051 | 84.0; 79.1; 71.1 | 12; 14; 2 | 336; 379; 563 | 213; 211; 183 | 355; 377; 391 |

**The tier's simulated gain of a tenth did not appear, and D was worse in four of six.** These are no fair pairs. They were meant to be, but the script
could not start on the newer commit, so C ran alone, and D later on another machine with busier neighbours. D's goodput fell as its CPU time a row
rose from one round to the next, which points at the machine.

So C and `2cecd498` then ran side by side, on the two seeds where D had been worse near 3,800, with 2.5 to 3.1% stolen and no answer wrong.
They show no clear change in goodput, and **12% more CPU time a row.** All four had their worst 10 s at the same moment, so the machine may have stalled.

| | Offered | Good, % | First 120 s, % | Refused | Reload, s | CPU a row, µs |
|---|---|---|---|---|---|---|
| C | 3,808; 3,785 | 83.1; 86.4 | 97.7; 97.5 | 411; 314 | 179; 208 | 292; 293 |
| `2cecd498` | 3,817; 3,798 | 87.3; 86.2 | 98.5; 99.6 | 385; 350 | 217; 190 | 329; 327 |

| Closed loops on 8 cores, in turn | C | D, beside four other clusters |
|---|---|---|
| `streams`, tokens/s, with none refused | 3,241; 3,237; 3,370 | 3,315; 3,312; 3,253 |
| `saturate`, tokens/s | 6,496; 7,466; 6,792 | 6,488; 6,247; 5,786 |
| `single`, ms a token | 100.4; 100.9; 101.4 | 100.8; 101.1; 101.3 |

Beside its reloads, C's `streams` gave 3,295, 3,326 and 3,402.

| Agents, on D and 4 cores | Good, % | Refused | Live tokens, millions | Reload, s |
|---|---|---|---|---|
| 100, steady | 100; 100; 100 | 0 | 3.68; 3.70; 3.63 | |
| 60, through a whole reload | 88.0; 91.8; 95.5 | 41; 26; 1 | 2.55; 2.36; 2.26 | 267; 290; 216 |

| Fault | Offered | Median gap, s | p99 gap, s | Refused | Trouble, s | Aim: gap; trouble |
|---|---|---|---|---|---|---|
| `lose-host`, C | 2,777; 2,658; 2,787 | 4.9; 4.2; 4.2 | 10.7; 10.3; 9.1 | 0 | 10; 15; 10 | 11; 15 |
| `lose-rack`, D | 2,974; 2,866; 3,095 | 5.6; 6.1; 5.8 | 12.0; 13.8; 12.3 | 0 | 15; 15; 15 | 15; 30 |
| `lose-control-plane`, D | 3,014; 2,861; 3,044 | 31.4; 29.6; 29.8 | 38.0; 37.2; 36.4 | 303; 317; 273 | 40; 40; 40 | 40; 60 |
| `lose-second-host`, D | 2,936; 2,779; 2,978 | 16.1; 17.3; 16.4 | 27.5; 31.0; 28.3 | 0; 2; 0 | 30; 70; 90 | 25; 40, missed |
| `lose-host-long`, D | 60 agents | 11.9; 13.9; 9.4 | 28.6; 35.4; 25.5 | 0; 0; 10 | 75; 80; 90 | 20; 40, missed |

In 30 s a returned host stages half of the model and mirrors about 84,000 rows, so a load and most of the replay remain. Sixty agents hold 2 million
rows, and a standby of 512 GB has room for 590,000.

## The loader, the endpoints and overload

Three runs each of `8e48c4c6`, beside other clusters. Up to 5% was stolen in the first, and mostly under 1% in the loader's other two.

| `bench control`, on SQLite | 1,000 hosts | Aim | 4,000 stages, 7,400 requests a second |
|---|---|---|---|
| Idle cores | 0.29; 0.33; 0.34 | 0.25, missed | 0.62 to 0.67 |
| The slowest `status`, s | 2.7; 2.2; 2.1 | 2, missed | 6.4 to 6.9 |
| A usage report, s | 6.5; 5.0; 4.5 | 3, missed | 37 to 41 |
| All heard after a pause, s | 1.8 to 2.1 | 5 | 4.9 to 6.3 |
| All heard after the leader is killed, s | 7.0; 5.5; 5.3 | 5, missed | 11.2 to 19.7 |
| The longest wait to be booked, s | 1.9 to 2.2 | Keeps up | 4.8 to 6.1 |

[Single runs on another machine](../decisions/a-loader-for-thousands.md) were about a third quicker. The report's cost is not linear in the fleet's size.

- `bench/endpoints.py`: 47 of 48 median ratios to chat's cost were at most 1.2. The other was 1.21, for Responses with long instructions, not streamed.
- At 2,780 to 3,140 tokens/s, `kill-gateway` had a p99 gap of 0.9 to 1.1 s, and `lose-gateway` of 10.9 to 11.3 s. Neither refused a request.
- `overload` gave 1,499, 1,065 and 1,304 good tokens/s, against Old's 1,778, 1,598 and 1,638. It had 106 to 173 late first tokens, and Old none.
  That may be the price of [lifts](../decisions/overloads-end.md), but Old ran alone. On both, about 400 answers outlasted the tail of 15 s and count as misses,
  so these say nothing of the aim of 4,600.

## What is doubtful

- **Four rings shared one machine's memory and caches.** The figures of 0.6.0 had a machine for each ring, so compare with Old, not with those.
- **B may be worse than A near the knee.** At 4,080 it was 90% good against 93 to 96%, and with `device_gb = 73` it fell to 85% at 3,680
  against about 3,900. They ran on different machines and seeds, so the cause is not known. B was not run at 3,500.
- **Faults were struck below their nominal 3,000 tokens/s,** and followed for only about a minute.

## The other faults, Mooncake, and weights for 84 rings

At ff51312e, 32-core quiet machine, `bench fault --rate 3250 --tail 5`, 8 cores each, seeds 9110/9120/9130, offered 2,845-3,001, steal <=0.9%, none lost, none wrong. The second round took 25% more CPU a row.

| Fault | p99 gap, s | Median gap, s | Trouble, s | Refused |
|---|---|---|---|---|
| `reset` | 0.69 / 0.83 / 0.79 | 0.59 / 0.72 / 0.71 | 0 / 5 / 0 | 0 |
| `kill-stage` | 1.01 / 0.97 / 0.93 | 0.94 / 0.92 / 0.87 | 0 / 5 / 0 | 0 |
| `kill-agent`, the head's | 2.5 / 2.8 / 2.5 | 2.4 / 2.6 / 2.3 | 5 / 5 / 5 | 0 |
| `lose-host` | 12.7 / 12.7 / 11.5 | 5.5 / 5.2 / 4.8 | 15 / 50 / 15 | 0 |
| `lose-host`, the head's | 12.7 / 12.4 / 11.2 | 5.4 / 5.2 / 4.6 | 15 / 50 / 15 | 0 |
| `cut-from-ring` | 10.7 / 12.8 / 11.4 | 4.4 / 5.1 / 4.8 | 10 / 50 / 15 | 0 |
| `drop-large` | 10.9 / 12.8 / 11.2 | 4.7 / 5.3 / 4.7 | 15 / 15 / 15 | 0 |
| `unkillable-stage` | 11.7 / 13.4 / 12.2 | 5.5 / 6.0 / 5.8 | 15 / 15 / 15 | 0 |
| `lose-bursts` | 18.1 / 12.6 / 13.6 | 12.1 / 8.2 / 8.3 | 20 / 50 / 20 | 0 / 4 / 1 |
| `slow-link` | 0.43 / 0.60 / 0.55 | 0.42 / 0.48 / 0.55 | 35 / 55 / 45 | 0 |
| `slow-stage` | 0.63 / 0.58 / 0.67 | 0.60 / 0.52 / 0.62 | 15 / 90 / 15 | 0 / 0 / 7 |
| `replace` (two more runs were cut off by the time limit) | 0.38 | 0.37 | 15 | 0 |

Mooncake, `--warm 240 --window 240 --tail 160`, side by side on 4 cores each, one run a load:

| Offered | This release: good, % | Good tokens/s | `10161ba`: good, % | Good tokens/s |
|---|---|---|---|---|
| 444 | 85.5 | 387 | 45.6 | 191 |
| 531 | 45.3 | 248 | 11.3 | 58 |
| 606 | 64.3 | 419 | 22.7 | 147 |

Neither reached 95%, so the ratio of their goodputs is not known. Both are far below the simulation's 486 and 635.

`weights-fleet --load-s 0` at `f071877a`, seed 51562068, took 172.6 s against a floor of 92.2, and the source sent 1.06 copies. Its 28 cores were
shared with other work and 70% busy, with 2.1% stolen. The cause of the miss was not measured.

## After two generations were kept together

[That entry](../decisions/two-generations-in-a-round.md) has the first pairs, and [lost hosts](lost-hosts.md) more faults. These are at `4bf2ad80`, with `--tail 5`.
OLD is `10161ba`, side by side. The number after a name is the seed. The head and the stages' policy had three small corrections afterwards, which were not timed.

The first round had 28 to 44% stolen, so the comparison with gloo was lost.

```
10:4000:reload:73 9210 rate=4000 offered=4046 good=0.28% worst=0%@120 misses=refused:8221,first token:4386,mean gap:254,longest gap:44 good/s=6 first120=1.9%@4135 reload_s=534 cpu_us=687 failed=8365 steal=39.3% wrong=0/6575
10:3800:reload:73 9211 CUT at the round's deadline (rc 124)
10:4100:reload 9210, new and OLD: CUT, neither had ended after 872 s (rc 124)
2.5:3600:reload 9210, new and OLD: CUT after 1 s, no time was left (rc 124)
10:1850:reload gloo:130:14:24:reno 9210 rate=1998 offered=1760 good=0.00% worst=0%@90 misses=mean gap:38,unfinished:509,first token:680 steal=33.1% wrong=0/1866
10:2300:reload gloo:130:14:24:reno 9210 rate=2415 offered=1992 good=0.00% worst=0%@90 misses=first token:482,unfinished:895 steal=44.0% wrong=0/1682
fault 9210 lose-second-host offered=2555 trouble_s=90 p50_ms=26239 p99_ms=51213 refused=710 lost=0 cpu_us=3408 failed=710 steal=28.2% wrong=0/2309
```

The second had 8 to 9% stolen in its first half. In the steady runs, the short tail counts running answers as misses. `chat` is Mooncake's trace, after a
warm-up of 300 s that met the theft. Why both versions collapsed on it was not found.

```
10:4000:reload:73 9220 rate=4000 offered=3964 good=48.94% worst=0%@230 misses=refused:2288,mean gap:256,first token:813 good/s=2005 first120=51.7%@3911 reload_s=262 cpu_us=576 failed=2969 steal=8.8% wrong=0/5959
10:3800:reload:73 9221 rate=3724 offered=3749 good=97.13% worst=83%@243 misses=mean gap:10,first token:116 good/s=3644 first120=98.2%@3563 reload_s=175 cpu_us=379 failed=0 steal=0.0% wrong=0/6501
10:4500:reload OLD 9220 rate=4455 offered=4575 good=47.07% worst=22%@147 misses=refused:3755,mean gap:60,first token:363 good/s=2176 first120=44.3%@4563 reload_s=278 cpu_us=649 failed=4977 steal=7.8% wrong=0/5668
10:4500:reload 9220 rate=4455 offered=4542 good=49.03% worst=0%@159 misses=refused:3257,mean gap:220,first token:797 good/s=2266 first120=44.5%@4489 reload_s=298 cpu_us=543 failed=4303 steal=8.7% wrong=0/6777
10:4600 9220 rate=4646 offered=4539 good=66.13% worst=11%@200 misses=first token:119,mean gap:40,unfinished:879 good/s=2179 cpu_us=436 failed=0 steal=0.1% wrong=0/4848
10:4600 OLD 9220 rate=4646 offered=4637 good=46.10% worst=2%@121 misses=mean gap:20,first token:485,refused:399,unfinished:789 good/s=1420 cpu_us=537 failed=399 steal=0.1% wrong=0/4608
chat OLD 9220 rate=305 offered=289 good=3.73% worst=0%@300 misses=refused:71,first token:112,mean gap:46,unfinished:3 good/s=2 cpu_us=629 failed=135 steal=1.0% wrong=0/439
chat 9220 rate=400 offered=355 good=3.77% worst=0%@300 misses=refused:62,mean gap:90,first token:148,unfinished:6 good/s=5 cpu_us=469 failed=140 steal=1.2% wrong=0/606
```

The third was clean.

```
10:4000:reload:73 9230 rate=4080 offered=3924 good=96.93% worst=89%@263 misses=first token:110,mean gap:26 good/s=3814 first120=98.7%@3776 reload_s=169 cpu_us=395 failed=0 steal=0.0% wrong=0/6726
10:3800:reload:73 9231 rate=3952 offered=3653 good=97.74% worst=85%@262 misses=first token:77,mean gap:19 good/s=3580 first120=99.1%@3601 reload_s=171 cpu_us=406 failed=0 steal=0.0% wrong=0/6515
10:5400:reload OLD 9230 rate=5454 offered=5485 good=58.16% worst=9%@144 misses=mean gap:31,first token:778,refused:3187 good/s=3218 first120=47.3%@5562 reload_s=276 cpu_us=408 failed=3247 steal=0.0% wrong=0/9309
10:5400:reload 9230 rate=5454 offered=5448 good=65.38% worst=0%@161 misses=mean gap:92,refused:2561,first token:807 good/s=3621 first120=58.7%@5519 reload_s=292 cpu_us=356 failed=2561 steal=0.0% wrong=0/10430
fault 9230 lose-host offered=2889 trouble_s=10 p50_ms=4420 p99_ms=11115 refused=0 lost=0 cpu_us=539 failed=0 steal=0.0% wrong=0/2622
fault OLD 9230 lose-host offered=2880 trouble_s=15 p50_ms=4773 p99_ms=11821 refused=0 lost=0 cpu_us=650 failed=0 steal=0.0% wrong=0/2614
fault 9230 lose-second-host offered=2815 trouble_s=30 p50_ms=16757 p99_ms=30175 refused=0 lost=0 cpu_us=540 failed=0 steal=0.0% wrong=0/3372
RESULT overload offered_tokens_per_s=13270.2 good_tokens_per_s=3573.4 tokens_per_s=3838.6 rows_per_s=14762.0 possible_share=0.5905 refusal_ms.p99=44.5 memory_mib.total=1607.0 failed=14932 checked=6801 wrong=0 machine.steal=0.0005 seed=9230
RESULT tenant small_tenant.good_share=1.0 rows_per_s=7383.8 failed=76300 checked=1905 wrong=0 machine.steal=0.0002 seed=9230
```

The first working version, `62013a6`, ran only on an overloaded machine, so these say little.

```
10:1850:reload 9210 rate=1998 offered=1721 good=0.00% worst=0%@90 misses=mean gap:1117,first token:48,error:4,unfinished:43 good/s=0 reload_s=191 gap_ms=293.0 cpu_us=416 failed=4 steal=1.1% wrong=0/2997
10:3000:reload 9210 rate=3090 offered=2834 good=0.00% worst=0%@90 misses=mean gap:896,first token:964,refused:26,error:7,unfinished:84 good/s=0 reload_s=191 gap_ms=284.4 cpu_us=374 failed=826 steal=0.5% wrong=0/3907
```
