# A halted loader told the operator to accept a gap, and a test failed now and then

Found by the full suite: `test_recover_changes_nothing_until_the_operator_confirms_or_names_a_plan`.

**How it showed.** After a second halt, `status` never had `halted` as its only problem. 18 runs, three at a time on one core, all passed.
Printing six answers in a row showed why: the first was `halted` alone, and the rest also had `usage_gap`.

**Cause.** The first recovery's gap appeared once the ledger's process had opened. The test passed only if it asked before that.
The problem tells the operator to run `usage --accept`, which a halted loader refuses.

**Fix.** A halted loader leaves that problem out. It returns after the recovery. The old test is unchanged.

**Test.** `test_a_recovery_can_be_repeated_and_a_later_halt_asks_for_nothing_that_it_refuses` waits for the ledger first.

**Cost.** None.
