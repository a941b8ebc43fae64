# After an old dump was restored, a final export came out lower

Found by an independent tester, a model, in the part `operator`, with `old-dump-changes-a-final-export.py`.
`old-dump-makes-the-ledger-damaged.py` showed the same cause.

**How it showed.** A complete export had 40 tokens where it once had 80.

**Cause.** A dump of format 7 lacks `usage_final`, so `pg_restore --clean` left that table, which vouched for the period.

**Fix.** The migration drops the tables of format 8 first.

**Tests.** `test_a_dump_of_format_7_that_is_restored_in_place_gives_no_lower_export`.

**Cost.** None.
