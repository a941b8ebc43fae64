# A rebuilt ledger gave other lines for an exported period

It was a stated limit of 0.8.0, which a review by a model listed as a bug.

**How it showed.** The ledger was lost with some logs. Once the gaps were accepted, an earlier export passed
`--require-complete` again, with fewer tokens.

**Cause.** 0.8.0 had given up the digests that nodes kept, since 0.7.0 had also used them to drop gaps, which hid faults.

**Fix.** Each node logs a hash of the export when it stores that export's mark. A rebuilt ledger reads those with the
rest of the logs. A hash can only add a gap, which cannot be accepted, and never removes one.

**Test.** `test_a_rebuilt_ledger_repeats_an_export_or_calls_it_incomplete`.

**Cost.** About 50 bytes in each node's log for each export. Exports of 0.8.0 have no hash, and a hash covers only its
own query.
