# A dump under a running leader left every loader crashing

An independent tester, a model, found it (`loader`: `dump-under-a-running-loader-stops-every-loader.py`). The leader's ledger made
its tables again between the dump's DROP and CREATE, the dump added a second row to `usage_ledger`, and reading it ended each loader.

Now that is damage to the ledger alone, with a message that names the cure, and commands go on.
`test_a_ledger_that_a_dump_has_doubled_does_not_end_the_loader` shows it. It costs nothing.

The cause is gone too. A ledger that has seen its tables on a server makes them again only while the journal has its key, which a dump
drops first and makes last. `test_the_ledger_makes_no_tables_while_a_dump_is_restored_under_its_leader` shows it. It costs one query when they are missing.
