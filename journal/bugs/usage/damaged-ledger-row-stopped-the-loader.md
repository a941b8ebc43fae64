# A damaged row of the ledger stopped the loader at every start

Found by an independent tester, which is a model (`t-operator`, `flipped-bit-in-store.py`).

**Cause.** A row that did not decode raised an error that the ledger's service did not catch.

**Fix.** It is a fault of the store: `status` shows `ledger_down` with the cure, and the loader goes on.
`test_a_damaged_row_is_a_fault_of_the_store_that_names_its_cure` shows it. Nothing is booked until the ledger is restored or removed.

With `--total`, the same script made 34 tokens 98 in a complete report. Each total now has a stamp, which is a sum of its
numbers, and a report fails on one that does not match: `test_a_damaged_total_is_in_no_report`. Totals that only an older
release wrote have no stamp, and details have none either. There, only an export's digest shows damage that still decodes.

**Cost.** Not measured.
