# One unreadable spare file kept a crashed run's gap open

A tester, which is a model, found it in this round's copies, and in the [receipts](bills-after-the-loss-of-every-copy.md) that were then undone. No release had it.

**How it showed.** With EIO on `receipts`, a killed gateway's gap never closed, and none of its 169 tokens was billed. With EIO on a record's copy, the gap stayed though the record was whole.

**Cause.** Both were read like a dead run's records, whose errors are retried for ever, and the receipts were read before those records.

**Fix.** A run can be closed without these files, so one that cannot be read counts as lost. Only a lack of descriptors or memory is retried. It costs nothing.

**Test.** `test_a_spare_file_that_can_never_be_read_keeps_no_dead_run_open`.
