# The cost of the fixes

Each comparison ran its two commits in turn, three times each and with no warm-up run, on an otherwise idle virtual machine with 32 AMD
EPYC cores. Each was installed with `scripts/setup`. The cluster was one ring of 12 stages on six shaped hosts, and each pair shared a
seed. No request failed, and every answer was checked and right. The fixes' own costs, such as waits and refusals, are in the bugs' entries.

## Chat through a reload

`ringserve bench chat --link 10 --reload --rate 3000 --event-at 5 --seed SEED`, before the fixes (`325b3d3`) and after most of them (`682ab0f`).

| Seed | Commit | Offered | Delivered | Good, % | First token p99, ms | Gap p99, ms | Reload, s | CPU a row, µs |
|---|---|---|---|---|---|---|---|---|
| 58210401 | `325b3d3` | 2,740 | 2,737 | 100 | 1,724 | 197 | 272 | 389 |
| | `682ab0f` | 2,730 | 2,723 | 100 | 1,613 | 199 | 273 | 396 |
| 58210402 | `325b3d3` | 2,842 | 2,708 | 100 | 1,596 | 189 | 251 | 383 |
| | `682ab0f` | 2,839 | 2,701 | 100 | 1,666 | 196 | 251 | 435 |
| 58210403 | `325b3d3` | 2,842 | 2,696 | 100 | 1,733 | 192 | 255 | 400 |
| | `682ab0f` | 2,839 | 2,694 | 100 | 1,808 | 192 | 255 | 399 |

Clients see no difference at this load. The whole run took 3% more CPU time (medians of 1,747 and 1,796 s). The load is well below the
ring's limit, so this does not show whether that limit has moved. The requests have no keys of their own, tools or schemas.

## 800 streams, with the checks of memory

`ringserve bench streams --link 10 --seed SEED`, before (`682ab0f`) and after (`5bcbfa7`) stages began to
[check their memory](../bugs/hosts/memory-changes-under-a-stage.md). Other fixes lie between the two as well.

| Seed | Commit | Tokens/s | Rows/s | Gap p99, ms | Stages' CPU a row, µs | All CPU a row, µs |
|---|---|---|---|---|---|---|
| 58210501 | `682ab0f` | 3,342 | 16,346 | 214 | 93 | 291 |
| | `5bcbfa7` | 3,359 | 16,161 | 217 | 134 | 347 |
| 58210502 | `682ab0f` | 3,250 | 16,412 | 217 | 92 | 291 |
| | `5bcbfa7` | 3,255 | 16,178 | 217 | 128 | 332 |
| 58210503 | `682ab0f` | 3,267 | 16,515 | 220 | 90 | 275 |
| | `5bcbfa7` | 3,184 | 16,145 | 217 | 134 | 351 |

The ring still carries 800 sessions at over 3,000 tokens/s. It runs 1 to 2% fewer rows, its stages take about 45% more CPU time, and the
whole cluster about 20% more. A machine that is short of cores will feel that.

## 800 streams, with the later checks

The same command, before (`c28f8e1`) and after (`ab50415`) senders began to [check their batches](../bugs/hosts/bad-memory-blames-the-next-host.md), and gateways to
[ask what has left their sockets](../bugs/usage/unsent-ends-billed.md). Other fixes lie between the two as well.

| Seed | Commit | Tokens/s | Rows/s | Gap p99, ms | Agents' CPU a row, µs | Gateway's | All |
|---|---|---|---|---|---|---|---|
| 73100601 | `c28f8e1` | 3,274 | 16,405 | 214 | 188 | 9.4 | 352 |
| | `ab50415` | 3,338 | 16,395 | 214 | 196 | 10.9 | 335 |
| 73100602 | `c28f8e1` | 3,236 | 15,939 | 220 | 227 | 12.3 | 399 |
| | `ab50415` | 3,237 | 16,462 | 218 | 195 | 10.2 | 329 |
| 73100603 | `c28f8e1` | 3,083 | 15,988 | 222 | 221 | 10.8 | 384 |
| | `ab50415` | 3,192 | 16,326 | 222 | 208 | 11.4 | 359 |

Their cost is lost in the differences between runs. The stages took less CPU time afterwards, and I did not find out why.

## Chat through a reload, with nearly all the fixes

The first command again, before the fixes (`325b3d3`) and after nearly all of them (`fe5d07a`).

| Seed | Commit | Offered | Delivered | Good, % | First token p99, ms | Gap p99, ms | Reload, s | CPU a row, µs |
|---|---|---|---|---|---|---|---|---|
| 84100801 | `325b3d3` | 2,805 | 2,703 | 100 | 1,593 | 193 | 254 | 374 |
| | `fe5d07a` | 2,806 | 2,701 | 100 | 1,682 | 188 | 254 | 434 |
| 84100802 | `325b3d3` | 2,924 | 2,696 | 100 | 1,764 | 196 | 239 | 391 |
| | `fe5d07a` | 2,925 | 2,694 | 100 | 1,746 | 188 | 241 | 442 |
| 84100803 | `325b3d3` | 2,921 | 2,718 | 100 | 1,937 | 191 | 243 | 361 |
| | `fe5d07a` | 2,912 | 2,708 | 99.2 | 2,176 | 192 | 246 | 511 |

The whole run took 16% more CPU time (medians of 1,580 and 1,827 s), most of it in the stages. In the third pair, 16 of 1,984 requests had
their first token late, and the worst 10 s were 91.2% good. Every process took more CPU time in that run, and I did not find out why.

## What went wrong

A first attempt stopped every chat run at 190 s, before it had printed anything. A run lasts until its reload has ended, however short
its window is: these took 375 to 400 s.
