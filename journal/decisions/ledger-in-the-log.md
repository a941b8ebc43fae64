# The ledger in the log

## The problem

The ledger was a database of its own, which could go back without the journal. Each patch had added a mechanism: a count of
commits in the marks, witnesses of final periods, hashes of exports in the nodes' logs, the dates of late logs on every node, and
a wait for most nodes before reading any log. Three wrong bills were still known. A late log could be in no bill. A host that lost
power had no gap of its own after a recovery. A full ledger forgot what a written-off gateway could still resend.

## What goes into the log

Booking a fact takes back its request's old count and adds the new one. So a leader needs each request's details exactly as they
were at the totals that it inherits.

| Option | Cost | Verdict |
|---|---|---|
| Totals and positions only. A new leader reads the details again from the nodes' logs | Reasoned only. About half an hour with no report at 30 million requests | Lost |
| The same, with the last 15 minutes of details | Reasoned only. The same traffic as below, and a small store | Lost: one empty disk would make final exports by request unrepeatable |
| **Every changed row, details too** | 70 B a request and 0.01 of a core at 1,900 requests a second | Chosen |

Reading again was the plan, and it fails when it matters most. If a host or gateway dies with the leader, the rebuilt details lack
facts that the totals have. The running requests' next facts are then either billed twice or dropped, and a 410 for resends does not
help requests that are already running. Nothing can be booked until each absent log has come or is given up. A late log's dates
depend on when it was first booked, so those dates would have had to stay. And a converted ledger's details are in no log that
gives them back exactly.

The price is room on the copy holders: up to half of the ledger's file, which is about 6 GB at 30 million requests. The 70 B are
of made-up requests, whose ids compress well. We expect twice that of real ones, and have not measured it.

## How

- Triggers note the rowid of each changed row. A record has those rows' present values, so applying it needs none of the
  booking logic, and the conversion of old ledgers only copies rows.
- Booking runs ahead of the log, and a record follows every 10 s. One record for each transaction would be simpler, but a
  request's facts arrive in about three transactions, and booking would stop whenever holders were away.
- A cache that is ahead of a log which has moved on is rebuilt. An undo log would double each update, to save a deposed
  leader minutes in which it is only a standby. Rebuilding ran at about 110,000 requests a second, in a ledger that fitted in memory.
- Restating everything at once would need a record of gigabytes. Instead a record restates the rows of the oldest records that
  are still current. Details die in order, so little but totals is carried forward.
- A record is appended in parts of 1 MiB, so that no journal entry waits behind a report's 6 MB.

## The three bills

- **A late log** is booked once, in the same record as its position, and nothing books it again.
- **After a recovery** the ledger believes no word of the journal that a run was idle. The recovery's own gap was meant to go,
  but stays: nothing else covers a node that nobody remembers.
- **A written-off gateway** can touch only requests born within its lease, so only their details are kept, and a full ledger waits.
  A host has no lease, so its bound is the time at which it left its rings. The limit of 35 days stays, or each destroyed disk
  would keep a week of details for ever.

After the loss of every copy, an export that came after the backup can now change, and it lists that loss. Before, a hash on the
nodes made it incomplete for good.

## A report's time

`bench control`, with 1,000 light hosts and 64,600 running sessions, on 4 cores of a machine that was fully busy. The runs alternated.

| | Seconds |
|---|---|
| 0.10.0 | 4.28, 3.25, 3.30 |
| The ledger in the log | 4.11, 3.66, 3.74 |

**The target of 3 s is missed.** The 22 s of the real fleet are from before the ledger had its own process, and that run was not repeated.
`experiments/ledger_in_the_log.py` gives the ledger's CPU time alone: 1.7 to 2.9 s to book the running requests, by how busy the
machine is, and 0.2 to 0.4 s to log them. Appending took another 0.2 s, and starting the command 0.3 s.

Asking the nodes before waiting for the ledger's thread removes a wait that was 0.4 s in one trace. Choosing a record's rows in SQL
saved 0.04 s. Booking's profile is flat: SQLite 28%, zlib 12%, and no other function above 9%. More needs a second booking process.
A part of an hour is read from details, at about 20 µs a request, which is minutes at this rate.

## Wrong guesses

- A check on real processes found that two overlapping reports stopped all booking, which no test had tried.
  One node's answer was held for the others, while the second report waited for that node.
- We thought that a run in the backup stood for its node after a recovery. If that run ended first, the node could return on an old
  disk with no gap. It now gets a stand-in at that point.
- A leader with a fast clock can die before its first record, and leave nodes with checkpoints in the future. The ledger now
  learns of that from the checkpoints.
- Not every reader of old data could become a conversion. Logs of 0.5.0 can arrive from a node at any time, and exports up to 0.7.0
  are known only by digests. Their readers are live code, in `usage/earlier`.
