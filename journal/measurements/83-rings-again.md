# 83 rings, with conversations reported to every gateway

The question: does the fleet reach 64,000 sessions and 330,000 tokens/s at 99% good, now that any
gateway finds a conversation's cache? **It does not.** `machines.md` has the earlier runs.

## Method

Commit `57ee763`, on 128 virtual machines. Each ring had 12 stages and 3 agents on one machine of 4
cores. **So no row crossed machines.** What crossed them was every link between a client, one of the 32
gateways (2 cores each), a head, and the SQLite loader (8 cores). Twelve machines of 8 cores ran
`bench chat --shard`, and each request chose a gateway at random. Traffic went through tunnels that use
the machines' own cores, and processors differ by up to a factor of 2.

The hosts withheld much CPU time. In the first window that was 9% of the median gateway's and 26% of the
worst, and over 5% on five rings, up to 42%. In the second it was over 5% on nine rings. The clients
checked the first run's answers at idle priority during the second. The warm-ups were longer than usual,
so that the window saw nearly the whole load. For all these reasons the figures do not compare with
the earlier ones.

## Results

These are the only two runs, and `rings-across-gateways.jsonl` has them. **None of
1,390,661 answers was wrong.**

| | Steady | A reload, and a machine destroyed 5 s after the switch |
|---|---|---|
| Warm-up and window | 150 and 120 s | 120 and 120 s |
| Offered tokens/s | 329,271 | 285,826 |
| Sessions, and at the peak | 63,462; 69,970 | 55,031; 64,724 |
| **Good** | **94.2%** | **82.8%** |
| Worst 10 s | 89.2% | 66.9% |
| Refused, of the window's requests | 0 | 0 |
| Refused after the window | 36,426 | 3,571 |
| Streams cut, in the whole run | 0 | 200 |
| Later turns that lost their cache | 6.4% | 7.3% |

- **The steady run was past the knee.** Each half minute was worse than the last: 97.3% good at 325,000
  tokens/s, 90.7% at 334,000, and about 70% after the window. It was only 97.7% at 308,000.
- **Turns lose their cache although every gateway knows where it is.** The modelled rings lost 0.2%, but
  they are all alike. We take these to be turns that the router moved on purpose, off a ring that was slow
  or had a queue. We did not count them by cause, nor try keeping them there.
- **All 200 cuts came at the end of `drain_s`**, in answers whose gaps had been 0.24 to 1.33 s. They were
  on rings too slow to finish in 180 s. 114 were later turns.
- **A ring stopped decoding three times**, for up to 75 s, once with no reload under way. Its new requests
  still got their first token, and all its streams resumed at one instant. No request was called stalled.
  The records do not show the cause. [The planner's entry](../decisions/planner.md#wrong-guesses) has the likely one, which is fixed.
- `load` took 12.7 s when idle, with 2,656 trial chats. In the reload, traffic moved after 22 s, which
  includes 10 s of loading and up to 9 s of warming.

| What the rings share | |
|---|---|
| `status` under load | 0.5 to 0.8 s |
| `usage` under load | **21 and 30 s**, against a target of 3 |
| The loader | 0.8 of a core over both runs, and 390 MiB. At the peak, the thread that books usage was nearly always at work |
| The ledger | 530 MB for 1.4 million requests |
| A ring's machine | 2.2 cores |
| A gateway's machine, with its tunnel | 1.4 cores |

The usage report's 305,339 completed answers of the new generation, and its 200 failures, equal the
gateways' own counts. It named the destroyed machine's hosts as a gap.
