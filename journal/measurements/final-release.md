# The last release, beside 0.10.0

- **The release's own commit was timed only on a starved machine,** with 8 to 38% of the CPU time stolen in every turn. So those runs neither meet nor refute a target.
  It was better than 0.10.0 in every pair, but it also had less stolen in most of them. The manual's quiet figures are of earlier commits, which [the last section](#each-missed-target) links.
- Of the other workloads on the usual ring, none has a lower good share than with 0.10.0, in the one fair pair. Three have [another figure that is worse](#nothing-won-at-anothers-cost).
- **A ring whose stages have one layer each is far worse than with 0.10.0.** At about 2,700 tokens/s it is 5% good, and with two layers it is 100% good. `bench cell` has such stages, so [its scenes](#a-cell) are 0 to 6% good.
- On 32 rings, every stream of a lost host paused for under 2 s, in one run.
- Every answer was checked, and none was wrong.

## Method

A virtual machine with 32 AMD EPYC cores ran `c4cf386d` (0.10.0, "old") and 0.14.0 ("new") in turn, with fresh seeds for each pair. Unless a line says otherwise,
a cluster is one ring of 12 stages on six shaped hosts at 10 Gbit/s, with `device_gb = 73`. The new commit's client drove and scored both.
[The script](../experiments/final_release.py) has every option, and chooses the `--rate` at which a seed should offer the wanted load.

Loads are output tokens a second, and a gap is a request's mean time between tokens. "Misses" counts refusals, late first tokens, long gaps and
unfinished answers, in that order. Stolen time over 2% is in italics, and such a run says little about the product.

## The main job

```sh
final_release.py 365910800 620 0-7:stalled 8-15:4000 16-23:4400 24-31:overload,+flex-lost/overload 0-23:lost 0-31:/flex-reload
```

The new commit is the release, `54078ac2`. None of 178,887 answers was wrong. Four clusters had 8 cores each. The lost host shared the reloads' cores during their warm-up and their first 25 s,
and in the new commit's turns a flex reload shared all cores. The cores were 48 to 73% busy. In these calls more was stolen while more cores were busy, so running
five or six clusters may have added to the theft. That is a guess: four had lost [under 1%](ring-0.14.0.md) on another machine.

| Case | Run | Stolen, % | Offered | Good, % | Worst 10 s, % | Good tokens/s | Tokens/s | Reload, s | Misses | Median gap, ms | First token: median, p99, s | CPU a row, µs | Checked |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| A reload, stalled for 9% | 1 old | *21.5* | 3,953 | 0.0 | 0 | 0 | 2,288 | 358 | 3,736; 2,665; 2,284; 0 | 393 | 2.4, 11.6 | 530 | 6,609 |
| | 1 new | *15.2* | 4,061 | 11.9 | 0 | 314 | 1,849 | 292 | 4,229; 517; 1,822; 0 | 205 | 1.7, 21.0 | 508 | 5,028 |
| | 2 old | *13.6* | 3,822 | 0.0 | 0 | 0 | 2,540 | 316 | 2,277; 1,648; 3,610; 0 | 369 | 1.9, 14.9 | 528 | 7,073 |
| | 2 new | *11.1* | 3,845 | 20.9 | 0 | 543 | 2,002 | 299 | 3,328; 411; 1,970; 0 | 201 | 1.7, 12.1 | 486 | 5,175 |
| | 3 old | *10.7* | 3,884 | 0.0 | 0 | 0 | 2,648 | 299 | 1,990; 1,547; 3,766; 0 | 352 | 1.9, 15.1 | 523 | 6,992 |
| | 3 new | *10.2* | 3,903 | 23.0 | 0 | 642 | 1,947 | 286 | 3,117; 526; 1,780; 0 | 200 | 1.7, 12.1 | 479 | 5,118 |
| A reload at 4,000 | 1 old | *23.7* | 4,246 | 22.8 | 0 | 1,009 | 2,225 | 309 | 4,296; 1,184; 788; 0 | 198 | 1.8, 37.3 | 590 | 5,490 |
| | 1 new | *13.4* | 4,033 | 66.7 | 12 | 2,709 | 2,867 | 206 | 1,407; 291; 71; 0 | 197 | 1.7, 9.8 | 399 | 5,714 |
| | 2 old | *14.4* | 4,004 | 52.3 | 0 | 2,146 | 2,405 | 299 | 2,812; 663; 114; 0 | 197 | 1.5, 20.4 | 588 | 6,190 |
| | 2 new | *9.2* | 4,099 | 70.2 | 25 | 2,915 | 3,114 | 201 | 1,247; 270; 91; 0 | 196 | 1.7, 20.0 | 376 | 6,220 |
| | 3 old | *11.6* | 3,941 | 57.1 | 1 | 2,277 | 2,566 | 284 | 2,317; 625; 87; 0 | 197 | 1.5, 34.3 | 575 | 6,484 |
| | 3 new | *8.7* | 4,049 | 65.0 | 4 | 2,643 | 3,034 | 200 | 1,307; 396; 160; 0 | 197 | 1.7, 22.1 | 386 | 6,121 |
| A reload at 4,400 | 1 old | *23.0* | 4,764 | 19.1 | 0 | 914 | 2,256 | 300 | 5,237; 1,338; 559; 0 | 199 | 1.9, 11.8 | 575 | 5,504 |
| | 1 new | *13.2* | 4,391 | 62.2 | 7 | 2,772 | 2,788 | 206 | 1,842; 239; 96; 0 | 197 | 1.7, 13.7 | 394 | 5,779 |
| | 2 old | *14.3* | 4,524 | 48.7 | 2 | 2,235 | 2,399 | 284 | 3,562; 440; 111; 0 | 197 | 1.5, 16.8 | 584 | 5,950 |
| | 2 new | *8.9* | 4,487 | 64.1 | 25 | 2,894 | 3,077 | 177 | 1,618; 207; 69; 0 | 196 | 1.7, 5.7 | 368 | 5,769 |
| | 3 old | *11.4* | 4,443 | 51.1 | 0 | 2,345 | 2,516 | 280 | 3,275; 475; 95; 0 | 197 | 1.6, 17.5 | 564 | 6,345 |
| | 3 new | *8.4* | 4,483 | 59.3 | 20 | 2,630 | 2,942 | 165 | 1,689; 280; 60; 0 | 196 | 1.8, 12.0 | 376 | 5,517 |
| Three times capacity | 1 old | *25.1* | 12,961 | 0.0 | | 0 | 2,499 | | 13,653; 3,816; 157; 0 | 647 | 6.7, 22.4 | 427 | 5,496 |
| | 1 new | *14.6* | 13,480 | 19.0 | | 2,565 | 2,786 | | 14,405; 406; 37; 0 | 196 | 1.9, 11.4 | 371 | 5,248 |
| | 2 old | *15.6* | 13,690 | 14.4 | | 2,069 | 2,340 | | 15,472; 413; 62; 0 | 198 | 1.4, 11.9 | 570 | 4,317 |
| | 2 new | *9.2* | 13,628 | 23.0 | | 3,155 | 3,287 | | 14,047; 232; 29; 0 | 196 | 1.9, 10.1 | 343 | 6,018 |
| | 3 old | *12.6* | 13,705 | 16.5 | | 2,348 | 2,461 | | 15,183; 166; 80; 0 | 198 | 1.3, 10.0 | 541 | 4,624 |
| | 3 new | *8.7* | 13,606 | 22.3 | | 3,089 | 3,249 | | 13,961; 284; 34; 0 | 197 | 1.9, 10.2 | 343 | 5,913 |
| A reload with flex work | 1 new | *12.7* | 3,027 | 65.6 | 0 | 1,967 | 2,165 | 279 | 1,346; 319; 182; 0 | 189 | 1.5, 32.8 | 483 | 7,510 |
| | 2 new | *8.7* | 3,064 | 66.2 | 0 | 2,049 | 2,402 | 267 | 1,031; 377; 331; 0 | 188 | 1.4, 14.4 | 473 | 7,817 |
| | 3 new | *7.9* | 3,113 | 63.5 | 0 | 1,969 | 2,315 | 268 | 1,260; 334; 343; 0 | 188 | 1.5, 19.4 | 483 | 7,911 |

The fairest pair is the third stalled one, with 10.7 and 10.2% stolen. The old commit delivered more there, 2,648 tokens/s for 1,947, but none of it was good. The new one refused more, and kept its median gap at 200 ms.
So a tenth stolen costs a reload at 4,000 about 30 points, and stalls on top of that leave little.

| Case | Run | Stolen, % | Offered | Pause: median, p99, s | Trouble, s | Refused | Checked |
|---|---|---|---|---|---|---|---|
| A lost host | 1 old | *38.1* | 1,708 | 10.8, 31.4 | 40 | 16 | 1,141 |
| | 1 new | *17.3* | 2,174 | 5.2, 13.3 | 40 | 319 | 1,327 |
| | 2 old | *16.4* | 2,683 | 6.0, 13.6 | 40 | 464 | 1,234 |
| | 2 new | *8.8* | 2,478 | 4.8, 11.7 | 15 | 0 | 1,600 |
| | 3 old | *10.8* | 2,739 | 5.5, 12.5 | 40 | 383 | 1,338 |
| | 3 new | *8.1* | 2,571 | 4.3, 10.8 | 15 | 0 | 1,651 |
| The same with flex work | 1 new | *15.3* | 2,704 | 5.0, 13.1 | 40 | 0 | 2,878 |
| | 2 new | *18.6* | 2,758 | 4.9, 11.3 | 40 | 206 | 2,994 |
| | 3 new | *16.6* | 2,903 | 5.1, 13.2 | 40 | 445 | 2,792 |

No stream was lost. Trouble of 40 s means that it outlasted the window. Flex work got 206, 213 and 218 tokens/s through the reloads, and 32, 72 and 33 beside a lost host. No flex request failed.
No bill was wrong in the flex and lost-host cases, which check them. After a lost host, the usage report says that it is incomplete.

## Nothing won at another's cost

```sh
final_release.py 481207300 380 0-4:streams,tenant 5-9:agents 10-14:long 15-19:trace 20-23:1gbit,slow 24-28:stall-one,stall-all 29-30:single
final_release.py 902614000 220 0-6:streams 7-13:streams@ 14-18:1gbit 19-23:1gbit@ 24-29:stall-one
```

The first command gave runs 1 to 3, with `5f66272b`. The second gave runs 4 and 5 side by side, with `e8dd6b9b`. Both commits lack the release's
[last change to the head](../decisions/late-prompts-behind-a-shut-door.md), which acts only in an overload. None of 92,418 answers was wrong.

**Four of the eight turns had 4 to 45% of their CPU time stolen, so run 3 is the only fair pair.** The new commit has two to four sound runs of each case, and the old one has one.
Most chat was warmed for only 40 s, and so delivers less than it offers. The 200 ms stalls take 9% of the time. The slow stage is five times slower, and its ring is offered three times its capacity.
For `tenant`, the good share is the small tenant's, and the other columns are mostly the flood's.

| Case | Run | Stolen, % | Offered | Good, % | Tokens/s | Misses | Median gap, ms | First token: median, p99, s | Checked |
|---|---|---|---|---|---|---|---|---|---|
| One idle stream | 1 old | *34.6* | | 100.0 | 7 | 0; 0; 0; 0 | 145 | 0.19, 0.21 | 5 |
| | 1 new | *6.8* | | 100.0 | 9 | 0; 0; 0; 0 | 103 | 0.13, 0.15 | 5 |
| | 2 old | *12.3* | | 100.0 | 9 | 0; 0; 0; 0 | 112 | 0.14, 0.21 | 6 |
| | 2 new | 0.0 | | 100.0 | 10 | 0; 0; 0; 0 | 100 | 0.12, 0.12 | 6 |
| | 3 old | 0.1 | | 100.0 | 10 | 0; 0; 0; 0 | 103 | 0.12, 0.12 | 4 |
| | 3 new | 0.1 | | 100.0 | 10 | 0; 0; 0; 0 | 101 | 0.13, 0.13 | 4 |
| 40 `agents` | 1 old | *40.0* | 86 | 10.0 | 92 | 0; 0; 53; 1 | 234 | 1.2, 3.7 | 195 |
| | 1 new | *14.1* | 110 | 100.0 | 118 | 0; 0; 0; 0 | 139 | 0.5, 1.9 | 204 |
| | 2 old | *9.0* | 112 | 100.0 | 114 | 0; 0; 0; 0 | 144 | 0.5, 1.4 | 217 |
| | 2 new | 0.0 | 120 | 100.0 | 118 | 0; 0; 0; 0 | 121 | 0.4, 1.4 | 215 |
| | 3 old | 0.0 | 117 | 98.6 | 111 | 0; 0; 0; 1 | 132 | 0.6, 2.9 | 206 |
| | 3 new | 0.0 | 117 | 98.6 | 113 | 0; 0; 0; 1 | 122 | 0.4, 1.8 | 208 |
| `streams` | 1 old | *31.5* | | 0.0 | 1,514 | 0; 105; 99; 125 | 503 | 2.3, 3.7 | 2,111 |
| | 1 new | *16.8* | | 0.0 | 1,601 | 8,320; 362; 86; 0 | 256 | 8.0, 22.4 | 2,276 |
| | 2 old | *17.2* | | 0.0 | 1,251 | 550; 233; 160; 31 | 366 | 3.5, 7.8 | 2,427 |
| | 2 new | 0.0 | | 82.9 | 2,971 | 0; 69; 1; 44 | 198 | 1.7, 38.4 | 3,563 |
| | 3 old | 0.6 | | 0.9 | 1,290 | 12,778; 150; 0; 1 | 198 | 3.5, 15.4 | 2,062 |
| | 3 new | 0.1 | | 76.8 | 2,917 | 0; 126; 0; 27 | 198 | 1.7, 38.3 | 3,527 |
| | 4 old | *5.8* | | 2.7 | 2,292 | 7,819; 23; 1; 0 | 198 | 1.4, 16.4 | 2,293 |
| | 4 new | 0.2 | | 81.5 | 3,199 | 0; 98; 0; 32 | 194 | 1.5, 38.3 | 3,669 |
| | 5 old | *5.8* | | 2.2 | 2,211 | 8,233; 196; 0; 0 | 198 | 2.1, 12.2 | 2,433 |
| | 5 new | 0.2 | | 76.5 | 3,116 | 0; 143; 0; 30 | 190 | 1.7, 38.3 | 3,657 |
| `tenant` | 1 old | *45.3* | | 0 | 2,404 | 6,459; 1; 25; 39 | 803 | 0.98, 2.34 | 1,928 |
| | 1 new | *17.4* | | 90 | 3,662 | 21,637; 3; 1; 0 | 184 | 1.22, 3.07 | 1,992 |
| | 2 old | *4.3* | | 100 | 3,918 | 21,333; 0; 0; 68 | 182 | 0.28, 0.40 | 1,546 |
| | 2 new | 0.1 | | 100 | 7,228 | 23,066; 0; 0; 0 | 188 | 0.62, 1.95 | 2,095 |
| | 3 old | 0.0 | | 100 | 5,089 | 24,278; 0; 0; 0 | 183 | 0.26, 0.38 | 1,884 |
| | 3 new | 0.0 | | 100 | 7,454 | 25,908; 0; 0; 7 | 187 | 0.74, 9.54 | 2,011 |
| Long prompts | 1 old | *25.4* | 2,373 | 0.0 | 1,507 | 0; 1,241; 783; 0 | 561 | 2.7, 7.0 | 2,584 |
| | 1 new | *17.7* | 2,857 | 50.3 | 2,275 | 284; 250; 675; 0 | 196 | 1.4, 19.3 | 3,095 |
| | 2 old | *8.2* | 2,809 | 28.8 | 2,139 | 571; 519; 629; 0 | 200 | 1.7, 15.6 | 2,603 |
| | 2 new | 0.0 | 2,734 | 100.0 | 2,553 | 0; 0; 0; 0 | 160 | 0.7, 1.6 | 3,199 |
| | 3 old | 0.3 | 2,644 | 91.5 | 2,357 | 0; 153; 37; 0 | 195 | 1.2, 21.0 | 3,157 |
| | 3 new | 0.0 | 2,693 | 99.9 | 2,477 | 0; 0; 2; 0 | 165 | 0.7, 1.6 | 3,218 |
| Mooncake | 1 old | *22.3* | 329 | 2.5 | 172 | 38; 67; 14; 0 | 380 | 6.1, 23.2 | 143 |
| | 1 new | *16.9* | 329 | 89.3 | 357 | 0; 5; 8; 0 | 163 | 1.5, 10.2 | 210 |
| | 2 old | *6.9* | 329 | 69.7 | 294 | 22; 14; 1; 0 | 166 | 2.4, 35.5 | 171 |
| | 2 new | 0.0 | 329 | 100.0 | 365 | 0; 0; 0; 0 | 141 | 1.2, 7.2 | 210 |
| | 3 old | 0.2 | 329 | 79.5 | 332 | 10; 13; 2; 0 | 153 | 2.3, 37.1 | 196 |
| | 3 new | 0.0 | 329 | 100.0 | 366 | 0; 0; 0; 0 | 141 | 1.2, 7.3 | 210 |
| 1 Gbit/s | 1 old | *25.2* | 1,524 | 0.0 | 1,018 | 0; 361; 153; 0 | 432 | 2.5, 5.0 | 866 |
| | 1 new | *22.7* | 1,883 | 9.7 | 1,210 | 191; 162; 226; 0 | 214 | 1.8, 18.1 | 865 |
| | 2 old | *9.2* | 1,793 | 7.7 | 1,151 | 121; 276; 181; 0 | 235 | 3.0, 18.1 | 810 |
| | 2 new | 0.0 | 1,781 | 99.2 | 1,410 | 0; 0; 5; 0 | 191 | 0.5, 1.5 | 1,024 |
| | 3 old | 0.6 | 1,774 | 73.6 | 1,342 | 0; 148; 6; 0 | 198 | 1.7, 13.3 | 945 |
| | 3 new | 0.1 | 1,797 | 100.0 | 1,443 | 0; 0; 0; 0 | 186 | 0.5, 1.9 | 1,020 |
| | 4 old | *9.3* | 1,804 | 44.7 | 1,260 | 0; 201; 139; 0 | 199 | 1.8, 13.0 | 911 |
| | 4 new | 0.1 | 1,812 | 96.3 | 1,350 | 0; 23; 0; 0 | 190 | 0.8, 5.6 | 978 |
| | 5 old | *10.1* | 1,771 | 61.5 | 1,294 | 0; 172; 64; 0 | 196 | 1.7, 5.4 | 966 |
| | 5 new | 0.1 | 1,780 | 99.8 | 1,384 | 0; 0; 1; 0 | 186 | 0.4, 1.1 | 1,006 |
| A slow stage | 1 old | *41.4* | 1,767 | 0.0 | 197 | 0; 583; 0; 0 | 2637 | 5.5, 7.6 | 961 |
| | 1 new | *10.9* | 2,859 | 0.0 | 60 | 944; 2; 0; 0 | 1158 | 7.6, 7.6 | 168 |
| | 2 old | *4.3* | 1,716 | 0.0 | 353 | 93; 490; 24; 0 | 1224 | 3.7, 5.1 | 772 |
| | 2 new | 0.1 | 1,733 | 0.0 | 606 | 109; 438; 73; 0 | 761 | 3.6, 5.5 | 823 |
| | 3 old | 0.0 | 1,950 | 0.0 | 378 | 54; 565; 18; 0 | 1223 | 3.6, 5.6 | 873 |
| | 3 new | 0.0 | 2,084 | 0.0 | 572 | 180; 516; 0; 0 | 779 | 4.1, 6.4 | 829 |
| 200 ms, one host | 1 old | *29.3* | 2,097 | 0.0 | 1,432 | 0; 236; 488; 0 | 415 | 1.9, 3.7 | 1,252 |
| | 1 new | *25.0* | 2,342 | 4.3 | 1,783 | 0; 351; 404; 0 | 230 | 1.9, 19.0 | 1,376 |
| | 2 old | *13.9* | 2,501 | 5.3 | 1,684 | 170; 303; 307; 0 | 204 | 2.0, 23.4 | 1,066 |
| | 2 new | 0.0 | 2,556 | 100.0 | 2,123 | 0; 0; 0; 0 | 159 | 0.6, 1.4 | 1,425 |
| | 3 old | 0.9 | 2,460 | 57.7 | 1,916 | 15; 220; 120; 0 | 199 | 1.6, 12.9 | 1,278 |
| | 3 new | 0.1 | 2,561 | 100.0 | 2,157 | 0; 0; 0; 0 | 166 | 0.7, 1.6 | 1,438 |
| | 4 old | *12.2* | 2,362 | 16.5 | 1,695 | 0; 284; 372; 0 | 224 | 1.7, 8.1 | 1,265 |
| | 4 new | 0.1 | 2,516 | 100.0 | 2,097 | 0; 0; 0; 0 | 164 | 0.6, 1.6 | 1,377 |
| 200 ms, all at once | 1 old | *36.3* | 2,073 | 0.0 | 959 | 0; 615; 113; 0 | 543 | 3.1, 8.4 | 1,298 |
| | 1 new | *11.7* | 2,416 | 60.4 | 2,071 | 0; 235; 106; 0 | 185 | 1.3, 19.4 | 1,493 |
| | 2 old | *4.1* | 2,457 | 59.7 | 1,834 | 0; 132; 210; 0 | 196 | 1.4, 3.0 | 1,346 |
| | 2 new | 0.1 | 2,535 | 100.0 | 1,965 | 0; 0; 0; 0 | 172 | 0.6, 1.6 | 1,392 |
| | 3 old | 0.0 | 2,496 | 89.7 | 1,954 | 0; 49; 39; 0 | 191 | 1.1, 2.9 | 1,407 |
| | 3 new | 0.0 | 2,558 | 99.5 | 2,076 | 0; 2; 2; 0 | 169 | 0.7, 1.9 | 1,443 |

These are the good requests of the sound runs, by the prompt's tokens:

| Case | Run | Under 256 | To 1,024 | To 4,096 | To 16,384 | More |
|---|---|---|---|---|---|---|
| Long prompts | 2 new | 385 of 385 | 1314 of 1314 | 610 of 610 | 29 of 29 | 5 of 5 |
| Long prompts | 3 old | 254 of 276 | 1310 of 1415 | 465 of 524 | 15 of 15 | 3 of 7 |
| Long prompts | 3 new | 276 of 276 | 1420 of 1422 | 565 of 565 | 19 of 19 | 7 of 7 |
| Mooncake | 2 new | | 14 of 14 | 25 of 25 | 48 of 48 | 35 of 35 |
| Mooncake | 3 old | | 12 of 14 | 20 of 25 | 39 of 48 | 26 of 35 |
| Mooncake | 3 new | | 14 of 14 | 25 of 25 | 48 of 48 | 35 of 35 |

**The two earlier doubts**

- **The gap at 1 Gbit/s is not longer.** The new commit has 186 to 191 ms in four runs, and is 96 to 100% good. The old one had 198 ms and 74% in its sound run, and was worse in the others.
  Its [earlier 156 ms](where-the-time-goes-ring.md#other-workloads) did not come again. It had only 4 or 5 cores here, and needs 1.6 times the CPU time, which may be part of this.
- **`streams` is 77 to 83% good in four runs, so the earlier 82% stands. The old commit's 86% is neither confirmed nor refuted.** In all five runs here it was under 3% good, and in four it refused its
  clients, which then asked again at once. But each of those runs had time stolen or only 5 cores. The new commit did the same once, with 17% stolen.

**Where the new commit is worse**

- In `streams`, the p99 first token is 38 s, for 15. The 800 loops ask for more than the ring can serve on time, and late prompts [let the others pass](../decisions/one-admission-rule.md). The old commit refused them.
- In `tenant`, the median first token is 0.6 to 0.7 s, for 0.26. The small tenant stays 100% good, and the ring delivers over 40% more. We guess that the flood leaves less room for prefill.
- **With a slow stage and 11% stolen, the ring refused 944 of 946 requests,** and delivered 60 tokens/s. The old commit delivered 197 with 41% stolen. No request is good there on either commit.
  On a crowded Xeon, `--stalled 0.2 --stall-ms 150` gave 145 tokens/s for the old commit's 189, and `--stalled 0.11` gave 628. We guess that a trip of over 1 s leaves the head almost no budget for prefill.
  It is a known issue.

Stalls of 200 ms on each host at its own times were not run. [They stop a ring for 43% of the time](../decisions/stalls-and-learnt-costs.md#what-stands-in-the-way).

## A cell

Each scene ran **once**, on `f847d783`, whose serving path is the release's. Three cells ran side by side, with 61 to 68% of the cores busy and at most 0.1% stolen. Only the first had room for 32 rings.
The seeds were 710352000, 710353100 and 710354200, plus each case's offset. No stream was lost, and all 87,568 answers and their bills were right. 0.10.0 was not run again, so its figures are [the journal's](../decisions/a-cell-on-one-machine.md#the-scenes-before-and-after).

| Scene | Rings; slowed | Offered, a ring | Good, % | Median gap, ms | Result | Target | 0.10.0 |
|---|---|---|---|---|---|---|---|
| `lose-host` | 32; 8 | 2,707 | **5.8** | 245 | **All 463 streams within 2 s:** median 1.0 s, longest 1.9 | 98% | 0% within 2 s, but 99.5% good at 159 ms |
| `sick` | 5; 4 | 2,690 | **0.3** | 247 | Misses: 0; 179; 2,167 | 99% good | 91%, on light rings |
| `overload` | 2; 4 | 19,409, with retries | **0.0** | 326 | 3,680 tokens/s a ring, none good | 4,000 good; 85% of later turns | 2,942; 17%, on light rings |
| `crowd` | 2; 4 | 12,614, with retries | **0.0** | 300 | Never back | 10 s | 10 s, on light rings |
| `lose-tenth` | 10; 3 | 2,823 | **0.8** | 297 | Never back. 67% of 462 streams within 2 s; the longest 3.9 s | 85%; 15 s | 92%, on light rings with no gateway lost |
| `ring-and-gateway` | 4; 4 | 2,743 | **0.1** | 294 | 593 streams lost both: median 10.2 s, p99 32, longest 35 | 15 s | Minutes |

In `lose-tenth`, 407 streams lost both, with a median of 10.1 s and a p99 of 27.

### The cause: stages of one layer

To save arithmetic, a cell's stage has one layer that takes as long as Tessaly's eight. [Prefill pauses only between layers](../decisions/pauses.md), so there a microbatch waits for whole steps of prefill.
0.10.0 timed its rounds instead. These four ran side by side at full speed, with equal costs for a stage and the seed 55120931. At most 1.2% was stolen, and none of 6,032 answers was wrong.

| `bench cell --rings 1` with | Layers a stage | Offered | Good, % | Median gap, ms |
|---|---|---|---|---|
| Its defaults | 1 | 2,739 | **5.0** | 219 |
| `--layers 24 --batch-ms 4 --row-us 20` | 2 | 2,976 | 100 | 177 |
| `--layers 48 --batch-ms 2 --row-us 10` | 4 | 2,992 | 100 | 166 |
| `--layers 96 --batch-ms 1 --row-us 5` | 8 | 3,019 | 100 | 166 |

So neither slowed time nor the cell's size is needed for it. This is a loss in the product, for plans with one slow layer a stage, and it is **not mended**. It very likely explains the
[237 ms of an earlier run](../decisions/a-cell-on-one-machine.md#the-scenes-before-and-after), which we had suspected of being disturbed. The scenes should be run again with the last row's options. There was no time for that.

## Each missed target

### One ring

These are the latest figures from a quiet machine. None is of the release's own commit.

| Target | Measured | Limit | Cause |
|---|---|---|---|
| A stalled reload at 3,850: 90% good | [73 to 82%](../decisions/late-prompts-behind-a-shut-door.md#the-change) at about 3,760, with the release's head. 0.10.0 had [40 to 47%](where-the-time-goes-ring.md#after-36f38363) | 3,590 good tokens/s, or 93%, by a model | [Traced](where-the-time-goes-ring.md#after-36f38363): the load is over the ring's capacity. Stalls take 9% of each stage, and add about 20 ms to a trip, so microbatches shrink from 111 rows to 80 and pay more fixed costs |
| Stalled, 95% good at 3,600 | Not timed. A stalled ring gives about 3,050 | 3,590, by that model | The same. The target is at the limit |
| Quiet, 95% good at 4,400 | [95 to 99% at 3,950](ring-0.14.0.md); [84% at 4,390](where-the-time-goes-ring.md#after-36f38363) in one run | 4,770 with free hops, by a model | Traced: stages are 89% busy. A trip has 32 ms beyond stages and wires, so a microbatch has 111 rows where 189 would fit |
| The worst 10 s at 4,000: 90% | [81, 83 and 93%](ring-0.14.0.md) | None computed | Most misses are late first tokens. In simulation, [the head admits those on purpose](../decisions/late-prompts-behind-a-shut-door.md#which-prompts-are-late) until its door shuts. That this explains the real runs is a guess |
| CPU a row: 0.6 of 0.10.0's | [0.69 to 0.72](ring-0.14.0.md) | 152 of 351 µs, or 0.43 | [Profiled](../decisions/native-links.md#what-stands-in-the-way): stages, followers and receivers decide in Python on cold caches. That takes 71 µs, where the target leaves 28 |
| Three times capacity: 4,600 good tokens/s | [3,830 to 3,980](../decisions/late-prompts-behind-a-shut-door.md#the-change), with the release's head | 4,520 with these hops, and 4,850 with free ones | [Simulated](../decisions/late-prompts-behind-a-shut-door.md#the-roofline-and-what-stands-in-the-way): refused turns leave history uncached, so a token needs 2.64 rows of prefill for 2.1. Only starving long prompts passes the target |
| `saturate`: 13,000 | [11,140 to 11,910](../decisions/native-links.md#what-limits-saturate) | 14,600, on the wire | The gap is 67 to 73 ms, and would have to be 61. Links are idle for 13 to 23%, and the head's loop is 80% busy. That the loop is the cause is a guess |
| A lost host: 3.6 and 9 s | [3.6 to 4.5, and 8.0 to 11.5 s](ring-0.14.0.md#a-host-is-lost-with-a-standby) | 3.4 and 8.1 s, simulated | [Traced before its last change](../decisions/sick-hosts.md#a-quicker-takeover): a takeover took 2.2 s, of which 1.2 s copy weights. The rest replays what the mirror lacks, and [the link's speed limits the mirror](lost-hosts.md#has-one-lost-host-become-dearer) |

The head did shrink, from 8,223 lines of Python to about 7,300. [The entry on flex work](../decisions/flex.md#why-two-targets-are-missed) has the causes of its two misses.

### A cell

| Target | Measured | Limit | Cause |
|---|---|---|---|
| A lost host: 98% within 2 s | Met on 32 rings in one run. [84 starved rings](where-the-time-goes-cell.md#the-scenes) had 50 to 70% | | There, probably [replays in herds](where-the-time-goes-cell.md#4-replays-went-in-herds), since mended. That is a guess |
| A fifth sick: 99% good | 0.3%. Light rings had [99.8%](../decisions/routing-by-strain.md#figures) | The sound rings must carry 4,000 each, of 5,520 | Stages of one layer hide all else. **It is not known whether real rings of several layers meet this, or the next three** |
| Overload: 4,000 good a ring, and 85% of later turns | None good. Light rings had [4,176 and 81.5%](../decisions/stalls-and-learnt-costs.md#the-door) | [4,520](../decisions/late-prompts-behind-a-shut-door.md#the-roofline-and-what-stands-in-the-way) | The same. On light rings, a timed opening of the door costs 400 tokens/s and 6 points |
| Back in 10 s | Never. Light rings had [15](../decisions/a-cell-on-one-machine.md#the-scenes-before-and-after) to [20 s](../decisions/routing-by-strain.md#figures) | None computed | The same. On light rings, we guess that retries keep the rings full |
| A tenth lost in a reload: 85% | 0.8%; 24.5% on 84 starved rings | The other rings must carry 3,560 each, of 4,770 | The same. The 84 rings were already at their capacity |
| Ring and gateway lost: 15 s | Median 10 s; p99 27 to 32 s. A [lightly loaded cell](../decisions/a-copy-at-the-client.md#result) had at most 12.8 s | 10 s, the client's wait for a silent gateway | We guess that a resend queues like a new prompt. The p99 first token was 20 to 28 s on these rings |
| 84 rings: 99% steady, and 97% in a reload | Not run again. [85% at a lower load, and 73%](where-the-time-goes-cell.md#time-against-the-limit) | 464,000 and 401,000 tokens/s | [Measured](where-the-time-goes-cell.md#what-stands-in-the-way): 9 to 12% was stolen. Requests whose ring lost under 2% were 98.6% good |
