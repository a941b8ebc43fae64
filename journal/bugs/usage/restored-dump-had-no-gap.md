# A store restored from a dump or a copied folder lacked usage, and the report said complete

Found by an independent tester, a model (`u-operator`, `restored-dump-bills-nothing-as-complete.py`).

**How it showed.** A store was dumped, nodes served and stopped, and the dump was restored. The report had 50 of 250 tokens and no gap.

**Cause.** The ledger knew only the copies that `ringserve backup` marks. The journal noticed the others, and did not tell it.

**Fix.** If the journal has noted a restore, other than a promotion, and the ledger has booked nothing since, the ledger makes
the same two gaps as for a marked backup.

**Test.** `test_a_copy_that_the_journal_has_noticed_is_a_restored_ledger`.

**Cost.** A store that is only moved looks the same. If every node was stopped meanwhile, reports need one `--accept`.
