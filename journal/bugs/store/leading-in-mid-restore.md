# A loader took the lead in the middle of `pg_restore`

An independent tester, a model, found it (`operator`: `loader-leads-during-pg-restore.py`). The gateways gave their keys back
before `keys` had its primary key, the duplicates kept it from being made, and one key then got two answers.

A loader needed only the row of `leader`, which a dump restores before any index. Now it waits, and says why, until the journal's
tables have theirs. `test_no_loader_leads_before_a_dump_has_its_indexes` shows it. The cost is one more query in a standby's look.
