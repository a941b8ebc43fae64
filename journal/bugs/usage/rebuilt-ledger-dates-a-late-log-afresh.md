# A rebuilt ledger drops a late log from the next bill

Open. A lead of an independent tester, a model, in the part `operator`.

**How it shows.** A period is exported with a node's gap accepted. The node's log then comes, and is billed in the next
period. A ledger that is rebuilt from an earlier backup dates it in the exported period, so neither bill has it.

**Cause.** Facts are dated no earlier than the end of the closed periods when they are booked. Only the lost ledger knew
which stretch of which log came after which export.

**Options that were not built.** No code was tried.

- Dating all that is read again in the open period would bill a second time what the exports had.
- Nodes log an export's hash, but the late node was away then, and a hash says nothing of positions in logs.
- `Booked` could give the earliest date of each stretch, for the node to store and send with that stretch again. This
  looks right. It changes the log's format and two messages, and the test's made-up nodes would have to do it too.

**Test.** `test_a_late_log_stays_in_the_next_bill_when_the_ledger_is_rebuilt` is expected to fail.
