# The figures of 0.5.0

[The manual](../../docs/reference/performance.md) sums these up. `Failed` counts the whole run, with its warm-up and tail, and
every failure that was named was an `overloaded` refusal. No answer was wrong.

## What is doubtful

- **Two kinds of machine disagree.** Alone on 8 cores, a ring passes through a reload at 4,300 tokens/s. As one of three
  on 32 cores, it passed once in three runs at 3,890. 0.4.0 loses more there: from about 3,400 to 46% good at 3,150. We
  did not trace why. The hosts of one run already share a kernel, so neither is six real machines.
- **The knee is sharp through a reload.** Five runs at 4,296 to 4,397 gave 97.8, 98.4, 99.6, 96.9 and 62.6%. The last had
  no stolen time, and we did not look into it.
- **The source changed after these runs**, in usage, in the end of a drain and in two rules that end a degenerate round.
  The second set has those two rules.
- Three virtual machines were lost or could not be read, with about a dozen runs. The 5x slow stage was among them, so it has no figure.
- `failover` ran only before the head's last changes: a p99 longest gap of 5.8 s and 9 refusals, against 5.5 s and none for 0.4.0.
- The real model's comparison with its peers is that of 0.4.0, and was not repeated.

## Three clusters on 32 cores, in turn with 0.4.0

`f28c0f9`, through a reload, with at most 0.8% stolen. Tails were cut to 140 s, and to 110 s for 0.4.0, which costs them about
0.3 and 1 point.

| Code | Links | Offered, and good % | Failed |
|---|---|---|---|
| New | 10 | 4,195: 67.2; 4,248: 86.4; 4,209: 79.0 | 445; 78; 480 |
| New | 10 | 3,899: 84.9; 3,883: 97.3; 3,891: 93.1 | 0; 0; 0 |
| New | 2.5 | 3,370: 98.4; 3,370: 93.3; 3,381: 98.7 | 0; 0; 4 |
| 0.4.0 | 10 | 4,067: 9.3; 3,864: 22.9; 3,990: 21.9 | 1,211; 769; 864 |
| 0.4.0 | 10 | 3,119: 35.5; 3,181: 63.0; 3,160: 46.3 | 0; 0; 0 |
| 0.4.0 | 2.5 | 2,206: 53.7; 2,189: 87.9; 2,159: 59.9 | 280; 4; 38 |

| Alone, at 10 Gbit/s | New | 0.4.0 |
|---|---|---|
| `saturate`, tokens/s | 11,943; 11,845; 11,911 | 6,547; 6,696; 6,986 |
| `single`, ms | 100.7; 101.0; 100.4 | 99.5; 100.1; 99.5 |

## One cluster on 8 cores: `f28c0f9`

Each machine ran the new code, 0.4.0, and the new code twice more.

| Run | Code | Offered | Good, % | Failed | Stolen, % | Seed | Also |
|---|---|---|---|---|---|---|---|
| `chat --rate 4950` | new | 4571 | 99.42 | 122 | 1.4 | 73482027 |  |
| `chat --rate 4950` | new | 4629 | 99.62 | 265 | 0.6 | 205933256 |  |
| `chat --rate 4950` | new | 5137 | 74.98 | 874 | 7.6 | 756291320 |  |
| `chat --rate 4950` | 0.4.0 | 4762 | 99.88 | 0 | 0.3 | 144444237 |  |
| `chat --rate 4450 --reload` | new | 4062 | 94.48 | 0 | 0.8 | 572563103 |  |
| `chat --rate 4450 --reload` | new | 4139 | 99.86 | 0 | 0.0 | 93678242 |  |
| `chat --rate 4450 --reload` | new | 4321 | 97.65 | 0 | 0.1 | 372045829 |  |
| `chat --rate 4450 --reload` | 0.4.0 | 4311 | 96.80 | 0 | 0.3 | 392175312 |  |
| `chat --link 1 --rate 2200` | new | 2034 | 93.08 | 111 | 0.4 | 240158878 |  |
| `chat --link 1 --rate 2200` | new | 2089 | 94.20 | 273 | 0.4 | 883547672 |  |
| `chat --link 1 --rate 2200` | new | 2282 | 82.73 | 367 | 2.3 | 803535253 |  |
| `chat --link 1 --rate 1750` | 0.4.0 | 1722 | 98.12 | 0 | 0.1 | 737590378 |  |
| `chat --link 1 --rate 2000 --reload` | new | 1935 | 93.57 | 0 | 2.3 | 566446055 |  |
| `chat --link 1 --rate 2000 --reload` | new | 1967 | 92.99 | 0 | 0.2 | 289250552 |  |
| `chat --link 1 --rate 2000 --reload` | new | 1983 | 91.00 | 258 | 1.8 | 413989417 |  |
| `chat --link 1 --rate 1650 --reload` | 0.4.0 | 1580 | 98.26 | 0 | 0.1 | 587114283 |  |
| `chat --link 10 --rate 4600` | new | 4270 | 98.35 | 0 | 0.2 | 584289097 |  |
| `chat --link 10 --rate 4600` | new | 4319 | 99.80 | 0 | 0.1 | 941846551 |  |
| `chat --link 10 --rate 4600` | new | 4354 | 95.53 | 248 | 1.0 | 6887357 |  |
| `chat --link 10 --rate 4850` | new | 4360 | 100.00 | 404 | 1.1 | 985989875 |  |
| `chat --link 10 --rate 4850` | new | 4530 | 98.46 | 0 | 0.4 | 418023977 |  |
| `chat --link 10 --rate 4850` | new | 4572 | 99.23 | 218 | 0.2 | 531396043 |  |
| `chat --link 10 --rate 5700` | new | 5372 | 97.45 | 641 | 0.0 | 464459625 |  |
| `chat --link 10 --rate 5700` | new | 5434 | 87.02 | 778 | 0.0 | 371526577 |  |
| `chat --link 10 --rate 5700` | new | 5670 | 89.08 | 1066 | 0.0 | 31803573 |  |
| `chat --link 10 --rate 3700` | 0.4.0 | 3593 | 99.96 | 0 | 0.1 | 296494414 |  |
| `chat --link 10 --rate 4600` | 0.4.0 | 4232 | 37.43 | 291 | 0.6 | 759778297 |  |
| `chat --link 10 --rate 5700` | 0.4.0 | 5251 | 39.40 | 596 | 0.0 | 773581637 |  |
| `chat --link 10 --rate 4440 --noisy` | new | 4053 | 93.49 | 407 | 0.9 | 35908986 |  |
| `chat --link 10 --rate 4440 --noisy` | new | 4167 | 98.41 | 645 | 0.1 | 109425336 |  |
| `chat --link 10 --rate 4440 --noisy` | new | 4183 | 92.22 | 391 | 1.2 | 692282293 |  |
| `chat --link 10 --rate 3500 --noisy` | 0.4.0 | 3186 | 91.92 | 0 | 2.1 | 59611897 |  |
| `chat --link 10 --rate 4250 --reload` | new | 3866 | 99.92 | 0 | 0.1 | 760737909 |  |
| `chat --link 10 --rate 4250 --reload` | new | 3948 | 99.30 | 0 | 0.1 | 85546051 |  |
| `chat --link 10 --rate 4250 --reload` | new | 4085 | 98.78 | 0 | 0.1 | 477283091 |  |
| `chat --link 10 --rate 4500 --reload` | new | 4096 | 98.64 | 0 | 0.8 | 812722459 |  |
| `chat --link 10 --rate 4500 --reload` | new | 4304 | 98.43 | 0 | 0.1 | 800775739 |  |
| `chat --link 10 --rate 4500 --reload` | new | 4381 | 96.96 | 0 | 0.2 | 72221473 |  |
| `chat --link 10 --rate 3400 --reload` | 0.4.0 | 3328 | 98.88 | 0 | 0.1 | 484098975 |  |
| `chat --link 10 --rate 4500 --reload` | 0.4.0 | 4245 | 61.58 | 208 | 1.5 | 798502885 |  |
| `chat --link 10 --rate 3300 --split 4,12,8,6,10,8,12,4,8,10,6,8` | new | 3016 | 98.38 | 48 | 0.2 | 518852164 |  |
| `chat --link 10 --rate 3300 --split 4,12,8,6,10,8,12,4,8,10,6,8` | new | 3095 | 99.05 | 0 | 0.6 | 510245819 |  |
| `chat --link 10 --rate 3300 --split 4,12,8,6,10,8,12,4,8,10,6,8` | new | 3215 | 99.63 | 165 | 0.1 | 191267560 |  |
| `chat --link 10 --rate 3000 --split 4,12,8,6,10,8,12,4,8,10,6,8` | 0.4.0 | 2866 | 99.79 | 0 | 0.0 | 281463255 |  |
| `chat --link 10 --mix bursts --rate 3500` | new | 2815 | 0.66 | 207 | 45.2 | 669932974 |  |
| `chat --link 10 --mix bursts --rate 3500` | 0.4.0 | 2879 | 0.00 | 1265 | 51.6 | 610718089 |  |
| `chat --link 10 --trace azure2023_code.csv --warm 170 --window 130 --tail 40 --load-s 1` | new | 160 | 45.68 | 138 | 1.9 | 901636314 |  |
| `chat --link 10 --trace azure2023_code.csv --warm 170 --window 130 --tail 40 --load-s 1` | new | 160 | 48.19 | 137 | 3.1 | 641633564 |  |
| `chat --link 10 --trace azure2023_code.csv --warm 170 --window 130 --tail 40 --load-s 1` | 0.4.0 | 160 | 30.22 | 103 | 2.2 | 966431954 |  |
| `chat --link 10 --trace azure2023_code.csv --warm 170 --window 130 --tail 40 --load-s 1` | 0.4.0 | 160 | 39.55 | 97 | 0.3 | 764440080 |  |
| `chat --link 10,10,10,2.5,10 --rate 4230` | new | 4005 | 100.00 | 0 | 0.2 | 758642866 |  |
| `chat --link 10,10,10,2.5,10 --rate 4230` | new | 4077 | 100.00 | 0 | 0.1 | 257369949 |  |
| `chat --link 10,10,10,2.5,10 --rate 4230` | new | 4116 | 100.00 | 0 | 0.2 | 212544869 |  |
| `chat --link 10,10,10,2.5,10 --rate 2900` | 0.4.0 | 2907 | 100.00 | 0 | 0.1 | 847891939 |  |
| `chat --link 10,10,10,2.5,10 --rate 3800 --reload` | new | 3548 | 96.84 | 0 | 2.6 | 114747824 |  |
| `chat --link 10,10,10,2.5,10 --rate 3800 --reload` | new | 3590 | 99.10 | 0 | 0.5 | 230130705 |  |
| `chat --link 10,10,10,2.5,10 --rate 3800 --reload` | new | 3718 | 98.11 | 0 | 0.4 | 477154358 |  |
| `chat --link 10,10,10,2.5,10 --rate 2650 --reload` | 0.4.0 | 2530 | 77.11 | 193 | 2.2 | 94495129 |  |
| `chat --link 2.5 --rate 4020` | new | 3598 | 99.60 | 139 | 0.2 | 704993775 |  |
| `chat --link 2.5 --rate 4020` | new | 3659 | 99.92 | 0 | 0.1 | 935074775 |  |
| `chat --link 2.5 --rate 4020` | new | 3746 | 99.73 | 0 | 0.1 | 942141163 |  |
| `chat --link 2.5 --rate 2500` | 0.4.0 | 2350 | 100.00 | 0 | 0.2 | 639020283 |  |
| `chat --link 2.5 --rate 3450 --reload` | new | 3180 | 99.59 | 0 | 0.1 | 453762824 |  |
| `chat --link 2.5 --rate 3450 --reload` | new | 3245 | 98.09 | 0 | 0.1 | 284185953 |  |
| `chat --link 2.5 --rate 3450 --reload` | new | 3279 | 99.10 | 0 | 0.1 | 658913686 |  |
| `chat --link 2.5 --rate 2330 --reload` | 0.4.0 | 2221 | 99.24 | 0 | 0.2 | 241209571 |  |
| `fault --fault kill-agent` | new | 2561 | 0.00 | 940 | 40.5 | 678441437 | fault.longest_gap_ms.p99=30774.6 fault.refused=457 fault.lost=0 fault.trouble_s=90 |
| `overload --link 10` | new | | | 5428 | 0.4 | 63204595 | possible_share=0.6149 refusal_ms.p99=22.2 |
| `tet --link 10` | new |  | 0.00 | 62853 | 39.1 | 445460257 |  |

## One cluster on 8 cores: `ed54c4b`

Each machine ran two of these, the new code first.

| Run | Code | Offered | Good, % | Failed | Stolen, % | Seed | Also |
|---|---|---|---|---|---|---|---|
| `chat --link 10 --rate 4600 --reload` | new | 4296 | 97.80 | 48 | 0.3 | 648623068 |  |
| `chat --link 10 --rate 4600 --reload` | new | 4373 | 99.64 | 0 | 0.0 | 254033269 |  |
| `chat --link 10 --rate 4600 --reload` | new | 4397 | 62.69 | 625 | 0.1 | 506296812 |  |
| `chat --link 10 --rate 3600 --reload` | 0.4.0 | 3535 | 90.89 | 0 | 0.1 | 223497359 |  |
| `chat --link 10 --rate 3900 --reload` | 0.4.0 | 3541 | 100.00 | 0 | 0.0 | 990779620 |  |
| `chat --link 10 --rate 3900 --reload` | 0.4.0 | 3727 | 87.80 | 0 | 0.8 | 587737051 |  |
| `chat --link 10 --mix bursts --rate 3500` | new | 3264 | 100.00 | 0 | 0.1 | 432947002 |  |
| `chat --link 10 --mix bursts --rate 3500` | 0.4.0 | 3236 | 95.27 | 0 | 0.3 | 302454807 |  |
| `chat --link 10 --trace mooncake_conversation.jsonl --rate 450 --warm 30 --window 150 --tail 170 --load-s 1` | new | 347 | 100.00 | 0 | 0.2 | 689373002 |  |
| `chat --link 10 --trace mooncake_conversation.jsonl --rate 450 --warm 30 --window 150 --tail 170 --load-s 1` | 0.4.0 | 347 | 98.64 | 0 | 2.9 | 258020527 |  |
| `chat --link 2.5 --rate 3700 --reload` | new | 3352 | 98.83 | 61 | 0.1 | 148186911 |  |
| `chat --link 2.5 --rate 3700 --reload` | new | 3398 | 94.68 | 264 | 0.5 | 55076074 |  |
| `chat --link 2.5 --rate 3700 --reload` | new | 3558 | 92.49 | 0 | 0.1 | 821362265 |  |
| `chat --link 2.5 --rate 2700 --reload` | 0.4.0 | 2695 | 52.96 | 114 | 0.6 | 829084214 |  |
| `chat --link 2.5 --rate 2700 --reload` | 0.4.0 | 2724 | 44.69 | 489 | 5.4 | 973564596 |  |
| `fault --fault kill-agent` | new | 2919 | 67.92 | 415 | 0.1 | 178127538 | fault.longest_gap_ms.p99=25718.9 fault.refused=415 fault.lost=0 fault.trouble_s=30 |
| `fault --fault kill-stage` | new | 2745 | 66.91 | 376 | 0.1 | 197430596 | fault.longest_gap_ms.p99=25626.0 fault.refused=376 fault.lost=0 fault.trouble_s=30 |
| `fault --fault lose-host` | new | 2940 | 67.93 | 379 | 0.2 | 568410498 | fault.longest_gap_ms.p99=26691.0 fault.refused=379 fault.lost=0 fault.trouble_s=30 |
| `fault --fault replace` | new | 2830 | 99.87 | 0 | 0.1 | 903570961 | fault.longest_gap_ms.p99=377.0 fault.refused=0 fault.lost=0 fault.trouble_s=0 |
| `tet --link 10` | new |  | 96.67 | 97039 | 0.2 | 112259461 |  |

## Closed loops and moves: `7eb25c0`

| | New | 0.4.0, in turn |
|---|---|---|
| `streams --link 10`, tokens/s | 3,337; 3,380; 3,376 | 2,863; 2,896; 3,031 |
| Its median gap, ms | 196; 196; 196 | 227; 223; 208 |
| Its refusals | 5,748; 4,883; 5,956 | 3; 0; 0 |

So 800 closed loops are treated as lasting overload, although admission means to let a fixed set of clients wait. That is open.

Two live moves gave p99 longest gaps of 0.34 and 0.38 s, with 99.4 and 100% good. At `f12e494`, the two resets gave 0.72 and
0.48 s, and a lost host 26.7 s with 360 refusals. `fleet` served after 22.7 s (`276b549`, on a busy machine) and 19.1 s (`40ec680`).

## Shortened runs of other mixes, before `f28c0f9`

Each pair had one seed, on two machines. The Azure runs' windows held no request.

| Run | Code | Offered | Good, % | Failed | Stolen, % | Seed | Also |
|---|---|---|---|---|---|---|---|
| `chat --rate 4900 --warm 45 --window 60 --tail 100 --seed 7714 --load-s 1` | new | 4400 | 98.12 | 0 | 0.2 | 7714 |  |
| `chat --rate 4900 --warm 45 --window 60 --tail 100 --seed 7714 --load-s 1` | 0.4.0 | 4318 | 97.69 | 0 | 0.1 | 7714 |  |
| `chat --link 10 --rate 500 --warm 45 --window 60 --tail 100 --seed 7710 --load-s 1` | new | 532 | 100.00 | 0 | 0.2 | 7710 |  |
| `chat --link 10 --rate 500 --warm 45 --window 60 --tail 100 --seed 7710 --load-s 1` | 0.4.0 | 535 | 100.00 | 0 | 1.1 | 7710 |  |
| `chat --link 10 --batch-ms 1.5 --row-us 8 --rate 1400 --warm 45 --window 60 --tail 100 --seed 7712 --load-s 1` | new | 1083 | 97.77 | 0 | 1.7 | 7712 |  |
| `chat --link 10 --batch-ms 1.5 --row-us 8 --rate 1400 --warm 45 --window 60 --tail 100 --seed 7712 --load-s 1` | 0.4.0 | 1074 | 97.78 | 0 | 3.3 | 7712 |  |
| `chat --link 10 --link-change 10=2.5 --link-change 40=10 --rate 3300 --warm 45 --window 60 --tail 100 --seed 7708 --load-s 1` | new | 2861 | 99.12 | 0 | 2.5 | 7708 |  |
| `chat --link 10 --link-change 10=2.5 --link-change 40=10 --rate 3300 --warm 45 --window 60 --tail 100 --seed 7708 --load-s 1` | 0.4.0 | 2732 | 77.00 | 0 | 1.4 | 7708 |  |
| `chat --link 10 --link-delay-ms 1 --rate 3600 --warm 45 --window 60 --tail 100 --seed 7707 --load-s 1` | new | 3199 | 98.73 | 0 | 0.0 | 7707 |  |
| `chat --link 10 --link-delay-ms 1 --rate 3600 --warm 45 --window 60 --tail 100 --seed 7707 --load-s 1` | 0.4.0 | 3181 | 70.58 | 0 | 1.1 | 7707 |  |
| `chat --link 10 --mix brief --rate 270 --warm 45 --window 60 --tail 100 --seed 7706 --load-s 1` | new | 247 | 99.93 | 0 | 0.2 | 7706 |  |
| `chat --link 10 --mix brief --rate 270 --warm 45 --window 60 --tail 100 --seed 7706 --load-s 1` | 0.4.0 | 247 | 98.36 | 0 | 2.7 | 7706 |  |
| `chat --link 10 --mix bursts --rate 3300 --warm 45 --window 60 --tail 100 --seed 7705 --load-s 1` | new | 2755 | 0.00 | 187 | 45.1 | 7705 |  |
| `chat --link 10 --mix bursts --rate 3300 --warm 45 --window 60 --tail 100 --seed 7705 --load-s 1` | 0.4.0 | 3034 | 0.00 | 984 | 43.7 | 7705 |  |
| `chat --link 10 --mix long --rate 3200 --warm 45 --window 60 --tail 100 --seed 7704 --load-s 1` | new | 3120 | 98.18 | 0 | 0.4 | 7704 |  |
| `chat --link 10 --mix long --rate 3200 --warm 45 --window 60 --tail 100 --seed 7704 --load-s 1` | 0.4.0 | 3028 | 95.52 | 0 | 1.3 | 7704 |  |
| `chat --link 10 --mix shared-prompt --rate 3300 --warm 45 --window 60 --tail 100 --seed 7713 --load-s 1` | new | 2766 | 99.28 | 0 | 1.8 | 7713 |  |
| `chat --link 10 --mix shared-prompt --rate 3300 --warm 45 --window 60 --tail 100 --seed 7713 --load-s 1` | 0.4.0 | 2725 | 97.69 | 0 | 3.7 | 7713 |  |
| `chat --link 10 --mix short --rate 7000 --warm 45 --window 60 --tail 100 --seed 7703 --load-s 1` | new | 6302 | 97.79 | 0 | 0.3 | 7703 |  |
| `chat --link 10 --mix short --rate 7000 --warm 45 --window 60 --tail 100 --seed 7703 --load-s 1` | 0.4.0 | 6268 | 96.12 | 0 | 0.1 | 7703 |  |
| `chat --link 10 --split 4,12,8,6,10,8,12,4,8,10,6,8 --rate 3000 --warm 45 --window 60 --tail 100 --seed 7709 --load-s 1` | new | 2688 | 98.57 | 0 | 0.8 | 7709 |  |
| `chat --link 10 --split 4,12,8,6,10,8,12,4,8,10,6,8 --rate 3000 --warm 45 --window 60 --tail 100 --seed 7709 --load-s 1` | 0.4.0 | 2656 | 98.11 | 0 | 0.1 | 7709 |  |
| `chat --link 10 --stages 2 --stages-per-host 1 --rate 450 --warm 45 --window 60 --tail 100 --seed 7711 --load-s 1` | new | 456 | 97.24 | 0 | 0.4 | 7711 |  |
| `chat --link 10 --stages 2 --stages-per-host 1 --rate 450 --warm 45 --window 60 --tail 100 --seed 7711 --load-s 1` | 0.4.0 | 455 | 96.53 | 0 | 0.5 | 7711 |  |
| `chat --link 10 --trace azure2023_code.csv --rate 120 --warm 45 --window 60 --tail 100 --seed 7701 --load-s 1` | new | | | 0 | 0.0 | 7701 |  |
| `chat --link 10 --trace azure2023_code.csv --rate 120 --warm 45 --window 60 --tail 100 --seed 7701 --load-s 1` | 0.4.0 | | | 0 | 0.0 | 7701 |  |
| `chat --link 10 --trace azure2023_code.csv --warm 45 --window 60 --tail 100 --seed 7700 --load-s 1` | new | | | 0 | 0.1 | 7700 |  |
| `chat --link 10 --trace azure2023_code.csv --warm 45 --window 60 --tail 100 --seed 7700 --load-s 1` | 0.4.0 | | | 0 | 0.0 | 7700 |  |
| `chat --link 10 --trace mooncake_conversation.jsonl --rate 350 --warm 45 --window 60 --tail 100 --seed 7702 --load-s 1` | new | 268 | 95.74 | 0 | 17.4 | 7702 |  |
| `chat --link 10 --trace mooncake_conversation.jsonl --rate 350 --warm 45 --window 60 --tail 100 --seed 7702 --load-s 1` | 0.4.0 | 268 | 100.00 | 0 | 4.7 | 7702 |  |

## Soaks

Both ran 30 minutes, with 16 reloads, 16 resets and 32 moves. All five promises held, and **both verdicts were failures**.

| By quarter, MiB | Defaults, `f499fd8` | `7eb25c0`, with bounds of 2,048 conversations and 1 MiB of usage log |
|---|---|---|
| Gateway's memory | 28.5, 30.0, 31.1, 32.9: grows | 28.6, 29.5, 30.0, 30.3: level |
| Disk | 19, 29, 38, 43: grows | 19.5, 25.9, 29.6, 30.5: grows, by 3% where 2% is allowed |
| Other roles' memory, descriptors and shared memory | Level | Level |

The second was an experiment, to tell a bound that is far away from a leak. It accounts for the gateway's growth, and for four
fifths of the disk's. The rest was not traced.

## The simulator

| Source | Fresh seeds | Failed | What came of them |
|---|---|---|---|
| `f28c0f9` | 22,000 | 6 | Two keyed answers were unbilled in a complete report, and two gaps' bounds were low: fixed. One was the simulated operator's. One is a stated limit, of two machines with one name |
| `7eb25c0` | 20,000 | 4 | A preempted prompt's cached tokens, a clock that rounding ran back, and a gap's bound: fixed. One is a stated limit, of a request that ran after its client had left |
| `40ec680` | 20,400 | 6 | Three were silent hosts whose rings the ledger did not know: fixed. Open: 326857008150 (rows missing with no gap, in a ledger that knew no gateway), 78642107065 (one row of a failed request) and 844101770200 (a stage on two hosts 0.1 s after a hand-over) |
| `504e351` | 27,000 | 2 | Open: 989914555638 and 337846676595. In both a second machine took a host's name, and a complete report lacked rows of the first |
