# What the log and the records in memory cost

`c4cf386d` and `2bbd5dcf` ran alternately, three times each, on an otherwise idle AMD EPYC with 32 cores. At most 0.4% of
the time was stolen. Each run was `ringserve bench control --window 15`, and then `ringserve bench saturate` with a fresh
seed. No answer was wrong.

| | `c4cf386d` | `2bbd5dcf` |
|---|---|---|
| `saturate`, tokens/s | 8,343, 8,645, 7,443 | 8,154, 7,562, 8,044 |
| CPU a row in stages, µs | 53.3, 53.9, 59.7 | 38.4, 40.6, 40.6 |
| In agents | 100.0, 101.8, 110.8 | 108.7, 114.1, 109.2 |
| In all | 172, 174, 191 | 167, 175, 169 |
| A usage report with 64,600 running sessions, s | 5.42, 3.23, 5.06 | 4.05, 3.96, 4.12 |
| A new leader has heard 1,000 hosts, s | 5.40, 4.87, 5.27 | 6.15, 6.22, 6.36 |

Stages use a quarter less CPU time, since they no longer wait for a thread. That has not raised throughput. Agents may use about 7% more, though the ranges overlap. They now hold the log's copies, but
nobody has profiled that.

The report misses its 3 s. It takes 1.0 s to hear every node, and 2.8 to 3.1 s to book the running sessions on one
thread. A new leader is a second slower, and its first node joins a second later, probably because it first hears the copy holders.

## A host that is lost with the leading loader and the store's leader

`c4cf386d` and `dca47957` ran `ringserve bench fault --fault lose-control-plane --link 10 --warm 25 --window 35 --tail 3`
alternately on the same kind of machine. The short warm-up offered only 2,150 to 2,330 tokens/s, so there was less to replay
than at 3,000.

| | `c4cf386d` | `dca47957` |
|---|---|---|
| The longest gap, median, s | No figure | 7.7, 7.7, 7.7 |
| p99, s | No figure | 10.9, 11.4, 11.1 |
| Requests that failed | 173, 163, 154 by the window's end | 0, 0, 0 |

The old release's runs had not ended when they were stopped after 150 s, and its first run waited 289 s for CPU time. The new
one's took 115 s, and all 2,276 answers were right.
