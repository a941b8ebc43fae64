# Taking the reported figures

[figures-of-0.4.0.md](figures-of-0.4.0.md) has the results. This is how they were chosen, and what is
doubtful about them.

## 0.4.0

Every rate and part was that of 0.3.0's last set, and only the 1,000 stages were taken more than three
times on a machine. Only overload and failover could feel 0.4.0's changes, so the other differences from
0.3.0 show how much the machines vary:

| | 0.3.0 | 0.4.0 |
|---|---|---|
| Steady on A | 99.5 to 99.9% at 4,514 to 5,061 | 99.6 to 99.9% at 4,514 to 4,753 |
| Steady on B | 97.2 to 98.9% at 4,426 to 4,569 | 99.9% at 4,454, 99.5% at 4,610, 83.1% at 4,804 |
| Reload on A | 98.1 to 100% at 3,926 to 4,583 | 98.0 to 99.7% at 4,047 to 4,297 |
| Reload on B | 94.2 to 97.0% at 4,141 to 4,294 | 97.4 to 99.8% at 3,998 to 4,276 |
| `saturate`, and Ray's graph | 21,796; 16,978 | 20,491; 18,367 |
| Failover's p99 longest gap | 6.1 s | 7.0 s |

1,000 stages first ran on A beside heavy work, and started 9.7 to 14.2 s after `load_s`, on 1.9 to 2.1 idle cores.
To rule out a regression, both releases then ran in turn on 16 of its cores. 0.4.0 took 9.7, 4.7 and 9.5 s
and idled on 2.0, 0.9 and 2.3 cores, and 0.3.0 took 8.4, 5.1 and 9.4 s, on 1.5, 1.6 and 2.2. The manual has B's runs.

`bench/fleet_faults.py` asks for 32 cores. On 8 it failed four times of four with 0.3.0, at load averages up to
345: twice at its 120 s limit on `load`, once waiting for new stages, and once, with that limit raised, on three
unstreamed answers that took over 150 s. The raised limit was taken back. On 16 cores with 0.4.0, one run hit the
limit with one ring left to drain, one passed in 114 s, and the deep ring passed in 67 s. On B's 32 cores,
the seed that had failed passed three times of three. Its reload took 80, 76 and 87 s, where 0.1.0 (`a90d924`) took
51, 60 and 84 in turn with it. The cores waited 15 to 386 s for their host, and the difference was not traced.

## 0.3.0

Chat ran two clusters at a time, and in the baseline's slot three, where 0.2.0 had run five. The figures
were taken twice, because a [fault in the schedule](../decisions/schedule-reloads.md#links-about-as-quick-as-the-stages)
was fixed after the first time. The section above has the second. These are all the runs of the first, on the
code of `8d63d35`, alternating with `first-working` on the same kind of machine. No answer was wrong.

| Run | `--rate` | Offered | Good | Worst 10 s | Failed | Seed |
|---|---|---|---|---|---|---|
| Steady | 4,850 | 4,505 | 99.3% | 94% | 0 | 272378476 |
| | | 4,536 | 98.7% | 91% | 0 | 54447086 |
| | | 4,782 | 97.2% | 86% | 0 | 968268043 |
| Through a reload | 4,500 | 4,216 | 98.5% | 93% | 0 | 429979178 |
| | | 4,349 | 97.4% | 82% | 0 | 70812505 |
| | | 4,377 | 92.8% | 72% | 0 | 520254080 |
| Steady, rows encrypted | 4,100 | 3,738 | 98.7% | 90% | 17 | 836565907 |
| | | 3,886 | 96.8% | 78% | 9 | 553377354 |
| | | 3,971 | 82.6% | 22% | 172 | 597092049 |
| `first-working`, steady | 1,850 | 1,647 | 99.9% | | | 143506755 |
| | | 1,737 | 99.8% | | | 737339681 |
| | | 1,813 | 99.7% | | | 91072964 |
| ... through a reload | 500 | 451 | 59.1% | | | 312027017 |
| | | 477 | 67.5% | | | 902640214 |
| | | 497 | 65.0% | | | 681116831 |

| Three rounds, in order | `saturate` | CPU a row, µs | `streams` | `single`, median gap in ms |
|---|---|---|---|---|
| ringserve | 20,579, 14,545, 20,484 | 119, 128, 119 | 3,161, 3,251, 3,350 | 100.3, 100.8, 100.3 |
| ... rows encrypted | 8,846, 7,481, 8,436 | 226, 257, 224 | | |
| `first-working` | 13,166, 13,027, 10,991 | 176, 176, 206 | 2,024, 2,048, 2,014 | 107.0, 106.5, 107.0 |
| Ray's graph | 17,231, 17,145, 13,670 | 214, 217, 217 | 2,705, 2,697, 2,738 | 103.0, 103.9, 103.3 |
| gloo | 8,533, 12,006, 7,678 | 262, 222, 278 | 2,516, 2,478, 2,541 | 102.4, 103.2, 101.8 |

The low `saturate` runs are the slots whose cores waited 48 to 93 s for their host. The others waited
under 8 s.

Two things changed for the second time, and **both were chosen after seeing the first**:

- The reload's rate went from 4,500 to 4,350, which offered 3,926 to 4,294.
- `single` runs alone. It had run beside `streams`, where ringserve's answers had a mean gap of 102.0,
  101.9 and 100.0 ms, so that two of three missed 101.

The second time was at `ba16b63`. Then the sixth check led to one more fix, `9739bc2`, and there was no
time to take chat on that machine a third time. So chat on the final code ran on the development machine
(the manual's A). **A is the kinder machine**, for `first-working` too, so the
difference between A and B says nothing about the two commits. One of A's three reloads offered less than
4,000, so a fourth round followed, and then one run of each kind at a higher load. Those were not
alternated with `first-working`. The closed loops and peers were taken again on B. At `ba16b63`, with the
third round starved by its host (1,222 s of waiting in the peers' slot), they had been:

| | `saturate` | CPU a row, µs | `streams` | `single`, alone |
|---|---|---|---|---|
| ringserve | 16,456 / 16,483 / 5,098 | 125 / 108 / 149 | 3,275 / 3,231 / 3,131 | 99.8 / 100.4 / 99.9 |
| ... rows encrypted | 8,591 / 8,512 / 6,902 | 226 / 218 / 258 | | |
| `first-working` | 10,343 / 12,561 / 2,880 | 199 / 180 / 234 | 2,043 / 2,018 / 1,882 | 108.5 / 107.0 / 113.0 |
| Ray's graph | 15,779 / 16,724 / 4,313 | 218 / 218 / 444 | 2,707 / 2,740 / 1,635 | 104.5 / 103.0 / 111.7 |
| gloo | 10,124 / 11,800 / 1,582 | 250 / 231 / 391 | 2,507 / 2,524 / 1,886 | 104.5 / 102.8 / 109.7 |

## 0.2.0, at `20e9482`

Only eight chat runs on one machine are later, at `0078de5` and `a1da98e`.

- **The loads were chosen badly.** Single runs on the development machine had met both targets, so all
  four chat loads were put at or above them, with five clusters on the machine and no lower load to fall
  back on. None passed, and the results could not be seen until all three rounds had ended. For 0.1.0
  the rates had bracketed the knee, with a rule for moving them.
- **So four more runs followed, two clusters at a time.** The rule was fixed beforehand: a load that
  missed dropped by 500, and one that passed was repeated. Steady gave 96.5% at 4,666 and 100% at 4,313,
  and the reload 98.2% at 4,072 and 82.5% at 4,118. The cores waited 55 and 10 s for their host. This
  was another machine of the same kind, so not all of the difference need be crowding. No cluster was
  measured alone, and no load has three passing runs.
- **`first-working` missed its own knee too**: 63% good at 1,784 among eight rings, where it had 99.1% at
  1,813 among three. So no ratio between the versions can be read from the chat runs.
- **The host starved one round.** Its cores waited 3,122 s in 490 s. Chat fell to 0% with p99 mean gaps
  of up to a second, and no answer was wrong. The long list of failures also pushed that round's
  `saturate` line out of the output that was kept.
- **Refusals after the window.** Failures are now counted by 10 s. In every steady run that was not
  starved they came after 240 s, and in TLS only after 320 s. That fits a load that keeps rising as later
  turns build up, so "no request failed" is a stricter test than the offered load suggests.
- **Checking answers takes every core**, while other clusters may still be in their tails. The mixes ran
  that way, which may explain some of their failures outside the window. `--check-idly` came after.
- **The second group of mixes was too heavy**, at 28 cores. We had expected under 3 cores a cluster, but a
  second run of 48 stages, on a busy machine, took 13.6 by itself and was again 0% good.
- The kernel had no `netem`, so the 1 ms links are a thread that holds each batch before the sender gets
  it. That adds a wake-up too: 5 ms of it took one stream from 100 to 137 ms, over 6 links.

## 0.1.0, at `f55e925`

Steady chat was 99.6% good at 3,640, 98.2% at 3,934 and 78% at 4,005. Through a reload it was 96 and 99%
at 3,062, and 90% at 3,174. `saturate` gave 16,563 tokens/s, and `streams` 2,992.

### Choices

- **Six chat clusters at once.** A full run takes over seven minutes, and there was time for three. The
  schedule had been tuned with four side by side, and advised fewer. `first-working` ran beside the
  others and not in turn with them, so it met the same noise. No cluster was measured alone.
- **Rates around the knee, not at the targets.** Earlier runs had 80% good at 4,414, so the targets
  were known to be missed. A rule was fixed beforehand: if the lower of two rates missed its share, the
  higher one moved to 300 under it. That replaced the reload at `--rate 3700` by 3100 after one round.
- **Goodput is the highest offered load up to which every run passed.** Seeds at one `--rate` differed
  by up to 8% in what they offered, so the table goes by offered load.

### Surprises

- **Refusals below the knee.** Steady runs that were 99.9% good refused 199 and 24 requests as
  `overloaded`, all outside the window. We kept only the counts, so we cannot say whether it was in the
  warm-up or the tail. Either a cold cache, or a neighbour that had begun to check its answers on all
  cores, might do it. To repeat: `ringserve bench chat --rate 3900 --seed 786485147 --keep DIR`.
- **TLS at one rate gave 25%, 98% and 93%.** The worst run had a p99 mean gap of 263 ms and first
  tokens of 11 s. It was not traced.
- **`streams` showed 4,200 rows/s at 3,000 tokens/s,** where five rows a token are due. We suspected that
  the loops ran in step, and repeated it with a longer window. Reading the client gave the cause: a
  prompt's rows are counted only when its usage arrives, and our short tail left 800 requests open.
  Tokens are counted as they come, so that figure stands. The rows/s of those runs are not reported.
- **The slow stage was hardly overloaded.** It refused 14 to 33 requests a run, and only one run had
  any in its window, so its time to refuse rests on little.

The runs of `peers` also had `streams --tail 3` of ringserve and `first-working` on gloo's 16 cores.
`results-of-0.4.0/` holds chosen fields of each run, copied from the suite's printed lines.
