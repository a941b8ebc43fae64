# One ring at 0.15.0, beside 0.14.0

Each benchmark ran the two commits in turn, three times, on an idle machine with 32 AMD EPYC cores. Four workloads ran side by side, on 8 cores each, and each pair shared a fresh seed.
At most 2% of the CPU time was stolen, and no answer was wrong. The new commits have all changes together. The decisions have what each gained alone, mostly in simulation.

## Reloads and an overload

These are lines of `bench/headline.py`, on shaped hosts at 10 Gbit/s. The reloads had `--tail 20`, those at 3,800 `--stalled 0.09`, and the overload `--tenants 8`.

```text
# e0abac44, run 1
10:3800:reload:73 seed=288310 rate=3724 offered=3788 good=70.37% worst=5%@137 misses=mean gap:36,refused:989,first token:325 good/s=2704 by_size=66/69/74/77 first120=63.3%@3813 reload_s=182 staged_s=5 gb=73.0/169 gap_ms=196.5 cpu_us=343 failed=1003 steal=0.3% wrong=0/6079
10:4000:reload:73 seed=188310 rate=4080 offered=3949 good=95.44% worst=71%@135 misses=mean gap:34,first token:208 good/s=3786 by_size=97/96/95/89 first120=96.1%@3760 reload_s=205 staged_s=5 gb=73.0/214 gap_ms=195.9 cpu_us=314 failed=0 steal=0.3% wrong=0/8122
10:4300:reload:73 seed=88310 rate=4171 offered=4344 good=72.75% worst=5%@209 misses=mean gap:46,first token:611,refused:878 good/s=3212 by_size=68/72/76/76 first120=71.8%@4268 reload_s=200 staged_s=11 gb=73.0/213 gap_ms=193.6 cpu_us=316 failed=878 steal=0.3% wrong=0/7622
overload seed=388310 rate=13500 offered=13529 good=21.66% worst=14%@82 misses=refused:13358,first token:1156 good/s=2937 by_size=24/21/23/16 gb=72.4/260 gap_ms=185.4 cpu_us=307 failed=15012 steal=0.6% wrong=0/6950
# ed7b779c, run 1
10:3800:reload:73 seed=288310 rate=3724 offered=3793 good=70.81% worst=15%@133 misses=mean gap:37,first token:383,refused:848 good/s=2743 by_size=65/68/79/75 first120=63.2%@3776 reload_s=173 staged_s=5 gb=73.0/163 gap_ms=197.2 cpu_us=349 failed=848 steal=0.8% wrong=0/6000
10:4000:reload:73 seed=188310 rate=4080 offered=3897 good=98.23% worst=87%@136 misses=mean gap:23,first token:56 good/s=3834 by_size=99/98/98/97 first120=98.2%@3764 reload_s=169 staged_s=5 gb=73.0/181 gap_ms=192.5 cpu_us=332 failed=0 steal=0.8% wrong=0/7305
10:4300:reload:73 seed=88310 rate=4171 offered=4364 good=84.88% worst=57%@274 misses=mean gap:41,refused:603,first token:94 good/s=3736 by_size=81/83/90/90 first120=88.6%@4375 reload_s=169 staged_s=5 gb=73.0/191 gap_ms=193.7 cpu_us=327 failed=603 steal=0.8% wrong=0/7147
overload seed=388310 rate=13500 offered=13457 good=30.09% worst=20%@54 misses=refused:12525,first token:309,mean gap:33 good/s=4149 by_size=33/28/34/36 gb=72.4/259 gap_ms=197.6 cpu_us=328 failed=14071 steal=2.0% wrong=0/7752
# e0abac44, run 2
10:3800:reload:73 seed=288311 rate=3838 offered=3940 good=69.41% worst=35%@159 misses=mean gap:54,first token:302,refused:988 good/s=2796 by_size=66/68/74/73 first120=67.2%@3827 reload_s=167 staged_s=5 gb=73.0/157 gap_ms=196.6 cpu_us=343 failed=1003 steal=0.1% wrong=0/5842
10:4000:reload:73 seed=188311 rate=3960 offered=3912 good=96.84% worst=77%@249 misses=mean gap:30,first token:103 good/s=3817 by_size=98/97/97/86 first120=99.3%@3758 reload_s=165 staged_s=5 gb=73.0/173 gap_ms=194.2 cpu_us=322 failed=0 steal=0.1% wrong=0/6754
10:4300:reload:73 seed=88311 rate=4386 offered=4307 good=84.71% worst=58%@224 misses=mean gap:29,first token:195,refused:531 good/s=3669 by_size=82/84/89/83 first120=85.5%@4262 reload_s=170 staged_s=5 gb=73.0/196 gap_ms=194.0 cpu_us=315 failed=531 steal=0.1% wrong=0/7302
overload seed=388311 rate=13500 offered=13586 good=21.02% worst=14%@55 misses=refused:13442,first token:1235 good/s=2899 by_size=23/22/18/10 gb=72.4/258 gap_ms=184.8 cpu_us=304 failed=14969 steal=0.1% wrong=0/7020
# ed7b779c, run 2
10:3800:reload:73 seed=288311 rate=3838 offered=3930 good=77.43% worst=42%@158 misses=first token:212,mean gap:35,refused:722 good/s=3051 by_size=72/76/83/74 first120=76.6%@3784 reload_s=163 staged_s=5 gb=73.0/162 gap_ms=196.0 cpu_us=325 failed=737 steal=0.0% wrong=0/6013
10:4000:reload:73 seed=188311 rate=3960 offered=3901 good=98.94% worst=87%@282 misses=mean gap:6,first token:39 good/s=3862 by_size=99/99/99/100 first120=99.9%@3770 reload_s=168 staged_s=5 gb=73.0/178 gap_ms=191.8 cpu_us=319 failed=0 steal=0.0% wrong=0/6832
10:4300:reload:73 seed=88311 rate=4386 offered=4263 good=89.44% worst=43%@229 misses=mean gap:16,first token:253,refused:260 good/s=3800 by_size=88/90/90/88 first120=95.3%@4173 reload_s=175 staged_s=5 gb=73.0/205 gap_ms=193.2 cpu_us=307 failed=260 steal=0.0% wrong=0/7672
overload seed=388311 rate=13500 offered=13517 good=31.70% worst=20%@49 misses=refused:12355,first token:234,mean gap:45 good/s=4263 by_size=35/30/33/45 gb=72.4/264 gap_ms=197.5 cpu_us=293 failed=13925 steal=0.0% wrong=0/7956
# e0abac44, run 3
10:3800:reload:73 seed=288312 rate=3838 offered=3781 good=75.89% worst=27%@159 misses=mean gap:73,first token:257,refused:712 good/s=2901 by_size=74/73/83/73 first120=74.9%@3826 reload_s=175 staged_s=5 gb=73.0/164 gap_ms=196.6 cpu_us=326 failed=725 steal=0.0% wrong=0/6164
10:4000:reload:73 seed=188312 rate=4160 offered=3947 good=93.31% worst=59%@270 misses=mean gap:35,first token:129,refused:137 good/s=3712 by_size=92/93/94/92 first120=96.8%@3886 reload_s=170 staged_s=5 gb=73.0/186 gap_ms=194.1 cpu_us=305 failed=137 steal=0.0% wrong=0/7047
10:4300:reload:73 seed=88312 rate=4386 offered=4232 good=84.32% worst=43%@265 misses=mean gap:47,first token:255,refused:467 good/s=3574 by_size=82/83/87/91 first120=92.4%@3930 reload_s=171 staged_s=5 gb=73.0/196 gap_ms=194.6 cpu_us=303 failed=477 steal=0.0% wrong=0/7329
overload seed=388312 rate=13500 offered=13677 good=22.53% worst=17%@49 misses=refused:13282,first token:1119 good/s=3043 by_size=22/23/23/16 gb=72.4/255 gap_ms=185.6 cpu_us=288 failed=15030 steal=0.0% wrong=0/7070
# ed7b779c, run 3
10:3800:reload:73 seed=288312 rate=3838 offered=3783 good=80.59% worst=24%@134 misses=first token:264,mean gap:48,refused:643 good/s=3065 by_size=78/78/86/94 first120=75.3%@3819 reload_s=205 staged_s=5 gb=73.0/188 gap_ms=195.9 cpu_us=331 failed=701 steal=0.0% wrong=0/6838
10:4000:reload:73 seed=188312 rate=4160 offered=3921 good=97.71% worst=86%@258 misses=mean gap:4,first token:98 good/s=3834 by_size=98/97/98/100 first120=99.4%@3889 reload_s=169 staged_s=5 gb=73.0/187 gap_ms=191.9 cpu_us=311 failed=0 steal=0.0% wrong=0/7140
10:4300:reload:73 seed=88312 rate=4386 offered=4189 good=91.41% worst=44%@281 misses=mean gap:25,first token:201,refused:193 good/s=3847 by_size=88/92/93/98 first120=97.9%@3923 reload_s=171 staged_s=5 gb=73.0/198 gap_ms=192.9 cpu_us=307 failed=193 steal=0.0% wrong=0/7589
overload seed=388312 rate=13500 offered=13579 good=31.36% worst=18%@49 misses=refused:12366,first token:265,mean gap:36 good/s=4245 by_size=30/29/37/33 gb=72.4/268 gap_ms=197.9 cpu_us=297 failed=14134 steal=0.0% wrong=0/7868
```

The new commit was better in all twelve pairs, but the stalled ranges overlap. **Two targets are missed.**

- **95% at 4,300** was 85 to 91%. The ring gives about 3,800 good tokens/s through a reload, where the limit is 4,770. Refusals are 46 to 82% of the misses. [Free hops would add only 4%](../decisions/turn-round.md), and [bursts over capacity shut the door](../decisions/leads-and-stalls.md).
- **88% at 3,800 when stalled** was 71 to 81%. A stalled ring makes about 3,330 tokens/s, so that load is over its capacity, and two thirds or more of the misses are refusals.

## Other workloads

These compare `e0abac44` with `0bcd9c4d`, without shaped hosts.

| Workload | 0.14.0 | `0bcd9c4d` |
|---|---|---|
| `saturate`, six runs: tokens/s | 8,345 to 10,723; median 9,055 | 8,209 to 10,081; median 8,695 |
| ... median first token; median gap, ms | 185 to 262; 82 to 94 | 938 to 1,308; 75 to 84 |
| `single`: gap, ms | 99.2 to 99.8 | 99.4 to 99.7 |
| `streams --tail 80`: tokens/s; good, %; p99 first token, s | 3,060 to 3,285; 85 to 92; 38.1 to 38.3 | 3,214 to 3,304; 74 to 79; 19.5 to 22.8 |
| `tenant --window 60`: the small tenant's good share, % | 97 to 100 | 100 |
| `flex --warm 50 --window 45`: flex tokens/s; CPU a row, µs | 1,487 to 1,519; 382 to 463 | 1,616 to 1,633; 446 to 511 |

`streams` trades 12 points of good requests for half the longest wait. `saturate`'s first token was a regression, which `bb17777a` mended: one later run had 0.30 s.
`agents`, the traces, `swap`, `weights` and the faults with a standby were not timed again.
