# A cell's ledger booked without a pause, and past its capacity its details grew

[The run of 84 rings](../../measurements/the-cell-at-its-limits.md) showed 0.97 of a core at 1,500 requests a second, and a report of 7 s. A model found the second part by reading the code.

**Cause of the load.** A node's report ended at its log's last sync, and said `more` if any later entry was in memory. A busy gateway or head nearly always has one. The ledger takes `more` for
a backlog, and books at once. So among 180 such nodes it never gathered reports, and rewrote each request for each host that reported it. No profile showed that, and no benchmark: their made-up nodes have no real log.

**Fix.** A report goes on past the last sync and a segment's end. Booking also skips a request that has not changed, and has a shortcut for the cached count of a plain one.

`experiments/ledger_in_a_cell.py 1500 50` has the real ledger and 600 real reporters, all on four cores of a busy machine. Old and new ran in turn. Every total was right.

| | Cores | Bookings a second | A report |
|---|---|---|---|
| Before | 0.87, 0.88, 0.80 | 4.2, 4.4, 6.2 | 32.0, 23.1, 21.0 s |
| After | 0.44, 0.42, 0.42 | 0.8, 0.7, 0.7 | 7.8, 10.0, 6.5 s |
| The first change alone, one run of 60 s | 0.42, from 0.77 | 1.0, from 4.1 | 8.8 s, from 10.6 |

A report that takes over 15 s here meets the end of the traffic, when all requests end at once, so the first row overstates it. The last row is the fairer comparison, and **a report is still slow.**
In one of 6.9 s, 1.9 s went to the nodes, which shared three cores, and 4.1 s to booking some 50,000 running requests. That part's profile is flat. Under 3 s needs booking in several processes, which was not tried.

`experiments/ledger_booking.py` times booking alone. In one run each, side by side, the small changes took the steady work from 7.3 to 6.2 s, and two reports' from 5.3 to 3.3 s, with the same rows.
`INSERT OR FAIL`, which spares SQLite a statement's journal, gained nothing.

**Past its capacity.** At 7,000 requests a second for a minute, usage waited in the nodes' logs. The ledger took 1.4 GB, since a transaction has at most 128 MiB of logs and each node one report waiting.
A report took 132 s, the books were complete 147 s after the end, and the totals were right. A node's log has its stated limit, past which the ledger names a gap.

**But details had no bound.** With a backlog, expiry had one turn of 2,000 deletions for each booking, however large. Now each booked request owes two deletions, and past 200,000 of those
expiry goes first. That is shown by a test alone, since nothing expires in a ledger's first 15 minutes.

**Cost.** A report now waits up to 1.5 s to be booked, as was always intended. So a node that stops waits up to 4 s for the ledger, not 2. Nodes of 0.14.0 still keep the ledger busy.

**Tests.** `tests/usage/test_busy_ledger.py`.
