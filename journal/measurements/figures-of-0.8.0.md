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
