# A rebuilt ledger drops a late log from the next bill

A lead of an independent tester, a model, in the part `operator`.

**How it shows.** A period is exported with a node's gap accepted. The node's log then comes, and is billed in the next
period. A ledger that is rebuilt from an earlier backup dates it in the exported period, so neither bill has it.

**Cause.** Facts are dated no earlier than the end of the closed periods when they are booked. Only the lost ledger knew
which stretch of which log came after which export.

**Fix.** The ledger notes a `Delay`, which is a stretch of a log and its earliest date. It does so when it books a stretch late,
and at an export for the rest of each log that is away. Nodes store these from `Booked` and `Witness`, and offer them to every
ledger. After a loss, a ledger reads no log [until most nodes have offered](late-log-is-read-before-its-delay.md).

**Wrong guesses.** The first design told only the late node. That misses a log which only the rebuilt ledger ever gets. A plain
"from this position on" is wrong twice: what a killed run left is in the next run's log, and a fast clock's date can be taken back.

**Options that were not built.** Dating all that is read again in the open period would bill a second time what the exports had.

**Tests.** `tests/usage/test_late_dates.py`, with `test_a_late_log_stays_in_the_next_bill_when_the_ledger_is_rebuilt` and one on
real processes.

**What failed.** A plain delay for a log that has been away since a restore [billed an export twice](second-restore-bills-an-export-again.md).

**Left.** 0.9.0 noted nothing of the logs that it booked late. For those, or if every node that knew is away, the export's hash
still shows that it cannot be repeated.

**Cost.** The ledger has format 9 (780bd9d8 is the last with 8), and the wire version 6. Each booking reads one more table, which
is usually empty. Speed was not measured. A stolen credential can offer false delays, which move usage but never past the present.
