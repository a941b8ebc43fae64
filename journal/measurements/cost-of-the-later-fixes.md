# What the later fixes of 0.15.0 cost

`668cb575` and `263044be` ran alternately, three times each with no warm-up round, on an idle machine with 32 cores (AMD EPYC). Each pair shared fresh seeds.
Among the 67 commits between them are changes to the head's door and host tier, a copy of usage counts on disk, and a count for each token in the gateway. None was timed by itself.

Four workloads ran side by side, on 8 cores each, as in [the earlier comparison](ring-0.15.0.md). The fourth place ran `streams` once and then `saturate` four times.

```sh
bench/headline.py "10:4000:reload:73 --tail 20" "10:4300:reload:73 --tail 20" "overload --link 10 --tenants 8"
ringserve bench streams --tail 80
ringserve bench saturate
```

No answer was wrong. Two things weaken the comparison:

- **The old commit's first run lost up to 4.5% of its CPU time to steal,** about 2% in the reloads and the overload. That favours the new commit. Every other run lost at most 0.2%.
- **The new commit's third reload at 4,300 has no result.** The script's limit of 398 s ended it. The five whole rounds took 392 to 398 s, so the limit was probably too tight, but a hang is not ruled out. It was not repeated.

## Results

A difference counts only if the new median is outside the old commit's range.

| Figure | `668cb575` | `263044be` | New median |
|---|---|---|---|
| Reload at about 3,900: good, % | 95.7; 97.5; 98.7 | 98.3; 97.8; 99.3 | Inside |
| ... CPU a row, µs | 340; 319; 329 | 330; 330; 331 | Inside |
| Reload at 4,300: good, % | 88.1; 93.1; 87.6 | 95.2; 92.0; none | Too few runs |
| Overload: good tokens/s | 3,978; 4,251; 4,086 | 4,178; 4,155; 4,223 | Inside |
| ... median gap, ms | 197.0; 197.2; 197.3 | 197.5; 197.6; 197.5 | Outside, 0.2% longer |
| ... counted host memory, GB | 258; 263; 262 | 278; 277; 261 | Outside, 6% more |
| `streams`: tokens/s | 3,337; 3,412; 3,385 | 3,381; 3,335; 3,326 | Outside by 2 tokens/s, 1.5% lower |
| ... good, % | 72.0; 71.5; 75.9 | 78.4; 74.7; 70.1 | Inside |
| `saturate`, twelve pairs: tokens/s | 7,151 to 9,312; median 8,258 | 7,736 to 9,035; median 8,240 | Inside |
| ... the eight pairs without steal | 8,179 to 9,312; median 8,439 | 7,736 to 8,794; median 8,096 | Outside, 4% lower |
| ... their CPU a row, µs | 156 to 170; median 162 | 158 to 178; median 169 | Inside |

The reload at 3,900 and the overload show no loss of good tokens. `saturate`, which measures the runtime's own cost, is probably 2 to 4% slower.
The new commit lost six of the eight pairs without steal. The median of all its twelve runs, none of which had more than 0.2% stolen, is 2.4% below the old commit's eight and inside their range.

## Every run

`first_ms` is the median and the 99th percentile of the time to the first token.

```text
# 668cb575, run 1
10:4000:reload:73 seed=196020 rate=4040 offered=3886 good=95.65% worst=76%@187 misses=mean gap:38,first token:147 good/s=3765 by_size=97/96/94/88 first120=95.7%@3720 reload_s=163 staged_s=11 gb=73.0/176 gap_ms=192.3 cpu_us=340 failed=0 steal=2.1% wrong=0/6830
10:4300:reload:73 seed=296020 rate=4300 offered=4170 good=88.08% worst=47%@180 misses=mean gap:55,first token:382,refused:122 good/s=3716 by_size=88/88/88/86 first120=85.9%@4137 reload_s=168 staged_s=11 gb=73.0/184 gap_ms=194.3 cpu_us=335 failed=122 steal=2.0% wrong=0/7287
overload seed=396020 rate=13500 offered=13227 good=30.28% worst=19%@57 misses=refused:12457,first token:195,mean gap:46 good/s=3978 by_size=31/28/34/38 gb=72.4/258 gap_ms=197.0 cpu_us=324 failed=13927 steal=2.2% wrong=0/7657
streams seed=496020 tokens/s=3337 gap_ms=190.8 cpu_us=198 failed=0 steal=0.1% wrong=0/3144 good=72.0% first_ms=1845/19435
saturate seed=596020 tokens/s=7151 gap_ms=101.3 cpu_us=176 failed=0 steal=4.5% wrong=0/3623 good=100.0% first_ms=538/904
saturate seed=696020 tokens/s=7318 gap_ms=106.2 cpu_us=173 failed=0 steal=2.8% wrong=0/3578 good=100.0% first_ms=352/679
saturate seed=796020 tokens/s=7673 gap_ms=101.1 cpu_us=164 failed=0 steal=3.7% wrong=0/3611 good=100.0% first_ms=390/676
saturate seed=896020 tokens/s=7991 gap_ms=98.0 cpu_us=164 failed=0 steal=1.1% wrong=0/3809 good=100.0% first_ms=335/646
# 263044be, run 1
10:4000:reload:73 seed=196020 rate=4040 offered=3877 good=98.34% worst=90%@236 misses=mean gap:15,first token:55 good/s=3830 by_size=99/98/98/98 first120=98.6%@3734 reload_s=162 staged_s=5 gb=73.0/175 gap_ms=191.9 cpu_us=330 failed=0 steal=0.0% wrong=0/6801
10:4300:reload:73 seed=296020 rate=4300 offered=4173 good=95.21% worst=69%@299 misses=mean gap:27,first token:195 good/s=4006 by_size=95/95/95/88 first120=98.3%@4127 reload_s=166 staged_s=5 gb=73.0/184 gap_ms=194.4 cpu_us=321 failed=0 steal=0.0% wrong=0/7344
overload seed=396020 rate=13500 offered=13216 good=31.69% worst=24%@56 misses=refused:12189,first token:210,mean gap:29 good/s=4178 by_size=33/29/36/48 gb=72.4/278 gap_ms=197.5 cpu_us=309 failed=13657 steal=0.0% wrong=0/7878
streams seed=496020 tokens/s=3381 gap_ms=191.3 cpu_us=184 failed=0 steal=0.0% wrong=0/3168 good=78.4% first_ms=1828/19443
saturate seed=596020 tokens/s=8095 gap_ms=95.7 cpu_us=169 failed=0 steal=0.0% wrong=0/3782 good=100.0% first_ms=300/517
saturate seed=696020 tokens/s=8240 gap_ms=95.2 cpu_us=166 failed=0 steal=0.1% wrong=0/3881 good=100.0% first_ms=275/412
saturate seed=796020 tokens/s=8339 gap_ms=92.2 cpu_us=162 failed=0 steal=0.0% wrong=0/3846 good=100.0% first_ms=298/524
saturate seed=896020 tokens/s=9035 gap_ms=88.1 cpu_us=154 failed=0 steal=0.0% wrong=0/3927 good=100.0% first_ms=253/501
# 668cb575, run 2
10:4000:reload:73 seed=196021 rate=4080 offered=3928 good=97.49% worst=82%@273 misses=mean gap:13,first token:99 good/s=3829 by_size=98/97/97/96 first120=98.4%@3845 reload_s=170 staged_s=10 gb=73.0/184 gap_ms=191.7 cpu_us=319 failed=0 steal=0.0% wrong=0/7192
10:4300:reload:73 seed=296021 rate=4515 offered=4279 good=93.08% worst=43%@277 misses=mean gap:35,first token:186,refused:113 good/s=4008 by_size=95/92/94/80 first120=96.9%@4099 reload_s=166 staged_s=5 gb=73.0/191 gap_ms=195.2 cpu_us=314 failed=113 steal=0.0% wrong=0/7626
overload seed=396021 rate=13500 offered=13504 good=31.52% worst=25%@144 misses=refused:12417,first token:189,mean gap:26 good/s=4251 by_size=32/29/36/44 gb=72.4/263 gap_ms=197.2 cpu_us=305 failed=14093 steal=0.0% wrong=0/7875
streams seed=496021 tokens/s=3412 gap_ms=190.8 cpu_us=198 failed=0 steal=0.0% wrong=0/3183 good=71.5% first_ms=1856/19572
saturate seed=596021 tokens/s=9312 gap_ms=87.4 cpu_us=156 failed=0 steal=0.0% wrong=0/4083 good=100.0% first_ms=242/528
saturate seed=696021 tokens/s=8922 gap_ms=87.5 cpu_us=156 failed=0 steal=0.0% wrong=0/3903 good=100.0% first_ms=250/451
saturate seed=796021 tokens/s=8800 gap_ms=87.0 cpu_us=159 failed=0 steal=0.0% wrong=0/3891 good=100.0% first_ms=275/475
saturate seed=896021 tokens/s=8361 gap_ms=91.1 cpu_us=162 failed=0 steal=0.0% wrong=0/3888 good=100.0% first_ms=276/474
# 263044be, run 2
10:4000:reload:73 seed=196021 rate=4080 offered=3927 good=97.77% worst=85%@260 misses=mean gap:12,first token:87 good/s=3832 by_size=98/98/97/98 first120=98.4%@3849 reload_s=169 staged_s=5 gb=73.0/184 gap_ms=191.1 cpu_us=330 failed=0 steal=0.0% wrong=0/7169
10:4300:reload:73 seed=296021 rate=4515 offered=4278 good=92.00% worst=51%@281 misses=mean gap:35,first token:226,refused:126 good/s=3953 by_size=92/92/93/88 first120=95.8%@4098 reload_s=166 staged_s=5 gb=73.0/192 gap_ms=194.8 cpu_us=316 failed=126 steal=0.0% wrong=0/7633
overload seed=396021 rate=13500 offered=13527 good=30.58% worst=21%@49 misses=refused:12562,first token:242,mean gap:32 good/s=4155 by_size=29/29/36/44 gb=72.4/277 gap_ms=197.6 cpu_us=308 failed=14204 steal=0.0% wrong=0/7759
streams seed=496021 tokens/s=3335 gap_ms=191.2 cpu_us=195 failed=0 steal=0.0% wrong=0/3183 good=74.7% first_ms=1847/20492
saturate seed=596021 tokens/s=8794 gap_ms=89.2 cpu_us=162 failed=0 steal=0.0% wrong=0/3954 good=100.0% first_ms=255/452
saturate seed=696021 tokens/s=7952 gap_ms=95.5 cpu_us=170 failed=0 steal=0.2% wrong=0/3809 good=100.0% first_ms=306/461
saturate seed=796021 tokens/s=8416 gap_ms=94.6 cpu_us=162 failed=0 steal=0.0% wrong=0/3825 good=100.0% first_ms=301/558
saturate seed=896021 tokens/s=8647 gap_ms=93.4 cpu_us=158 failed=0 steal=0.0% wrong=0/3995 good=100.0% first_ms=271/493
# 668cb575, run 3
10:4000:reload:73 seed=196022 rate=4040 offered=3937 good=98.70% worst=90%@135 misses=mean gap:14,first token:42 good/s=3891 by_size=98/99/99/98 first120=99.0%@3877 reload_s=166 staged_s=11 gb=73.0/178 gap_ms=191.3 cpu_us=329 failed=0 steal=0.1% wrong=0/6930
10:4300:reload:73 seed=296022 rate=4386 offered=4265 good=87.59% worst=46%@250 misses=mean gap:23,first token:311,refused:270 good/s=3770 by_size=90/87/89/84 first120=91.8%@4169 reload_s=170 staged_s=5 gb=73.0/199 gap_ms=193.8 cpu_us=319 failed=270 steal=0.1% wrong=0/7443
overload seed=396022 rate=13500 offered=13398 good=31.10% worst=17%@52 misses=refused:12205,mean gap:43,first token:225 good/s=4086 by_size=34/28/36/46 gb=72.4/262 gap_ms=197.3 cpu_us=310 failed=13681 steal=0.1% wrong=0/7748
streams seed=496022 tokens/s=3385 gap_ms=192.0 cpu_us=185 failed=0 steal=0.0% wrong=0/3217 good=75.9% first_ms=1845/20342
saturate seed=596022 tokens/s=8517 gap_ms=90.7 cpu_us=162 failed=0 steal=0.1% wrong=0/4006 good=100.0% first_ms=288/694
saturate seed=696022 tokens/s=8282 gap_ms=91.9 cpu_us=167 failed=0 steal=0.0% wrong=0/3800 good=100.0% first_ms=266/437
saturate seed=796022 tokens/s=8233 gap_ms=95.9 cpu_us=166 failed=0 steal=0.0% wrong=0/3811 good=100.0% first_ms=297/495
saturate seed=896022 tokens/s=8179 gap_ms=94.9 cpu_us=170 failed=0 steal=0.0% wrong=0/3826 good=100.0% first_ms=395/725
# 263044be, run 3 (the reload at 4,300, with seed 296022, was ended at 398 s)
10:4000:reload:73 seed=196022 rate=4040 offered=3938 good=99.25% worst=94%@139 misses=first token:24,mean gap:8 good/s=3921 by_size=99/99/99/100 first120=99.4%@3874 reload_s=166 staged_s=5 gb=73.0/178 gap_ms=191.7 cpu_us=331 failed=0 steal=0.0% wrong=0/6924
overload seed=396022 rate=13500 offered=13424 good=31.29% worst=18%@52 misses=refused:12182,first token:241,mean gap:46 good/s=4223 by_size=33/29/36/46 gb=72.4/261 gap_ms=197.5 cpu_us=312 failed=13673 steal=0.0% wrong=0/7824
streams seed=496022 tokens/s=3326 gap_ms=190.5 cpu_us=209 failed=0 steal=0.1% wrong=0/3187 good=70.1% first_ms=1854/19461
saturate seed=596022 tokens/s=7770 gap_ms=98.7 cpu_us=178 failed=0 steal=0.1% wrong=0/3780 good=100.0% first_ms=332/656
saturate seed=696022 tokens/s=7736 gap_ms=99.4 cpu_us=177 failed=0 steal=0.0% wrong=0/3690 good=100.0% first_ms=321/613
saturate seed=796022 tokens/s=7820 gap_ms=97.8 cpu_us=174 failed=0 steal=0.1% wrong=0/3763 good=100.0% first_ms=318/517
saturate seed=896022 tokens/s=8239 gap_ms=93.8 cpu_us=168 failed=0 steal=0.0% wrong=0/3839 good=100.0% first_ms=267/503
```
