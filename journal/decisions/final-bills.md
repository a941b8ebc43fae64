# Bills that are final

## The problem

Six ways were found to get a wrong bill that passed `--require-complete`. They had three causes.

- **Completeness was inferred.** The ledger tried to prove from other nodes' logs that a silent
  process had done nothing. That took 15 branches, each fix uncovered another, and one rewind was
  enough to hide a lost disk.
- **A request was booked whole at its first row.** A resend after an export changed the closed
  period, and so was in no bill.
- **A head's word billed tokens.** It goes on for a gateway that has lost power, so 1,500 delivered
  tokens were billed as 17,584.

This overturns "Completeness" and the head's part of "Who writes tokens down" in `usage-log.md`.

## Completeness is counted

A run is journaled when it joins, and a report waits for every run. The price is `--accept` for any
lost gateway or ring host, idle or not, and a gap no longer has a bound in rows.

The journal shares a disk with the ledger, so the list of runs needs a second copy. Giving every node
every run would send 530 assignments of 20 KB at each join in a fleet of 83 rings. So gateways have
all runs, and agents only the gateways' and their own: whoever is heard names a gateway, and the
report waits for that gateway. Beyond 500 ended runs, the oldest fold into one made-up run, which
only the ledger that dropped them knows to be booked.

## When a fact is dated

| Option | Why not |
|---|---|
| When the ledger books it | A ledger that is rebuilt from the logs gives other dates, so an export would not survive a lost disk |
| When the node logs it | A request that ended before `--until` would fall after it, by up to 4 s. Twelve stages also give one request twelve dates |
| The stage's own time for each row | Twelve dates again, a clock in every stage, and work in every step |
| **The request's arrival, or the log's last checkpoint if that is later** | Chosen |

The gateway's time travels in the row table, so all stages agree, and the numpy pass that drops
implied ranges still works. Checkpoints are at whole minutes, a minute late, so most requests have
one date. A request's count at a time is then a function of the facts dated before it, and a period
is a difference of two counts. The cost is that a period can hold a negative count.

A run that is behind when a later period closes is *cut* at its position, and the rest of its log is
dated when it comes. Cuts go to the journal, and from there to the gateways. My first plan had only
one "closed" time in the ledger. That keeps a period final until the ledger is lost, and no longer.
A ledger that has been lost makes no cut by itself, since it would move rows that its predecessor
had shown. The simulator then found, in 1 run of 6,000, that an old copy of a ledger does not know
that it is one. So the journal and the gateways also keep how far periods are closed.

## Who says what was passed on

| Option | Why not |
|---|---|
| The head, within a window after the gateway's last word | Overbills by the window: 3 s is 60% in the case above |
| The gateway logs each stream every second | 64,000 facts a second for the ledger, and 3 GB a day for one ring |
| A note of the open streams, overwritten twice a second by a thread | Built first. An independent check killed a gateway, and all 15 streams were billed 3 or 4 tokens short in a complete report |
| A mapped file on the disk, which each token updates | A page fault on a stalled disk stops the whole process |
| **The same in `/dev/shm`, and a log entry at each end** | Chosen. The successor logs what is left there, and the head's host keeps a copy of each end. The file exists only while requests run |

I also first billed the cached count of a request's earliest attempt, so that a replay could not
find its own rows cached. The same check showed bills of 0 where the response had said 608: the
tenant paid for our crash. Only a second sending lowers the count now.

In the power-loss case the bill is now 1,590 tokens for 1,590 received. A count costs the gateway
0.2 µs for each token, and a slot 4 µs twice for each request.

The second record of the last stage's rows moved from a file to memory, because the agent's event
loop writes it. It is now lost if the head's agent is killed while the last host loses its disk,
which the report names as a gap.

## Speed and size

`experiments/ledger_report.py 83 64000 50`, on the loader alone, with a load of 11 to 20 on 32 cores:

| | First report | Later ones |
|---|---|---|
| 0.5.0, which books rows alone | 4.7 s | 4.4 to 4.8 s |
| Now, with each stream's tokens too | 3.7 s | 5.2 to 5.4 s |
| Now, after 50 gateways have gone with 20,000 cancelled requests | 3.9 s | 5.0 to 5.2 s |

Gone gateways no longer cost anything, and a period that has ended needs no collection. But the aim
of 3 s for a report of 64,000 running sessions is missed again. The profile is flat: 1.1 s in SQLite,
0.9 s to unpack, 0.5 s in numpy and 2.2 s in the loop over requests. Booking in the store's order
gained nothing that I could measure, and turning the garbage collector off gained 0.3 to 0.7 s.

A second try took a quarter off, and still misses the aim. Old and new ran alternately, three times
each, with 50 gateways gone and a load of 19 to 25 on 32 cores:

| | First report | Its CPU time | Later ones | Their CPU time |
|---|---|---|---|---|
| Before | 4.7 to 4.8 s | 4.6 to 4.7 s | 5.4 to 5.7 s | 5.3 to 5.5 s |
| After | 3.5 to 3.7 s | 3.3 to 3.5 s | 4.0 to 4.4 s | 3.8 to 4.2 s |

An earlier series, at a load of 19 to 45, gave 3.5 to 5.7 s before and 3.2 to 4.3 s after. The same
code's CPU time varied by 1.7 times with the machine's other work. So to compare single changes,
the variants booked the same recorded logs at the same time on one core. Each left the same rows in
every table that booking writes.

| Change | CPU time of booking | Kept |
|---|---|---|
| Counts go straight into the totals, with no dictionary for each request and hour | 3% less | Yes |
| Facts become objects 1,000 at a time, and not all at once | 19% less | Yes |
| SQLite is given an adapter for `bytes` | 3% less | Yes |
| Batches of 250 | No gain | No |
| Deliveries packed in an array too, and all facts grouped by request with numpy | No gain | No |
| Totals written in order, no count taken back for a new request, and `min` written out | No gain | No |
| Tenants share the keys of their totals, or changes are listed and summed at the end | No gain | No |

I expected most from numpy and from the totals' keys, and was wrong about both. Of a later report's
3.8 s, about 1.7 s is a floor for this format: 0.2 s to wait for the nodes, 0.3 s to unpack, 0.15 s
to sift ranges, 0.85 s in SQLite with the commit, and 0.15 s to judge and read. The rest is about
33 µs of Python for each request, with no large part. Counting nothing at all would save only about
a third of booking. So 3 s with room to spare needs booking in several processes, or a format in
which a running request's details are not rewritten for each report. Neither has been tried.

I expected less code, and was wrong again. Gaps went from 318 lines to about 200. But reading the
older formats, the reporter's thread, the streams' file, reserved room and dated counts took more: `usage/` went from
2,759 lines to 3,300, and the batches added 40. A search for unused names found none.

## A cut that a lost ledger had passed

Seed 650277789625 changed a complete period. A gap was accepted, its log came after all and was dated then, and later
the ledger and that log were both lost. The new ledger stopped at the same position, found the accepted cut there,
and called the run written off.

We had taken it for a fault of accepting. Writing the test showed two more of its kind, which no seed had found:

- A cut that nobody accepted hid the same loss. It ended the gap where the host left its ring, though the late log
  had been booked after that.
- The made-up run for all that the journal has dropped is always at position 0. Once its gap was accepted, it was
  written off for every later loss of the ledger too.

One rule covers all three: **a cut that had resumed before the ledger forgot counts for nothing.** The run is then
like any other that a new ledger lacks, and its gap goes on until it reports or is accepted. Dropping more runs
resumes the made-up run's cut.

| Option | Why not |
|---|---|
| Any resumed cut counts for nothing | Records that a dead agent left behind resume its cut without moving its position. An accepted gap would open again with nothing lost |
| Keep the second acceptance in the ledger, as for a hole in a log | The journal would not know it, so a third loss would date the log into a closed period |
| Replace the cut's accepted gap | Earlier exports list that gap, and would change |

These three were weighed and not built. A position may now have several cuts, told apart by a number at the end of
the stored array. It defaults to 0, so 0.6.0's stores open.

The property test had missed all this because its lost ledger always got every log back. A second state machine
loses the end of a log too. It fails without the rule, and the seed passes with it on the source where it had failed.

**That first fix had a fault of its own**, which an independent review found. What a dead run left unlogged is logged by
its successor, and resumed the dead run's cut without moving its position. After a ledger's loss the cut looked passed,
a needless gap opened, and once that was accepted, the next loss dated those rows anew. 0.6.0 had a plainer form of it:
accept the gap after the host has returned, lose the ledger, and a complete period loses those rows. No state machine
had ever made such an entry. Both now do.

So those entries count as the continuation of the dead run's log. An account and each of its cuts say how many they had,
a cut dates only the later ones, and a cut is carried past each, at about 100 bytes in the journal. Carrying only accepted
cuts left a needless gap. A reviewer's random search changed a complete period in 90 of 829 runs on 0.6.0, and in none of
782 with this. Cuts that 0.6.0 made have no count, and are read
as having had none. For those, a ledger's loss may ask for a second acceptance, and the plainer fault remains.
