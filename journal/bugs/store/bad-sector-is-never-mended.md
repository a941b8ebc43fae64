# A bad sector in a cache, or in the log's first page, was never mended

Found by an independent tester, a model: `operator2`, find 6, `bad-sector-in-a-cache-is-never-mended.py`.

**How it showed.** With one page unreadable, keyed requests got 503, or the ledger was down, or no loader led, until an operator deleted the file. A flipped bit there was mended in 8 s.

**Cause.** Only the log counted lasting read errors as damage, and only those that SQLite reports as corruption.

**Fix.** Both caches and the log use one rule, in `system/bad_sectors.py`: reads that keep failing are damage. That takes a minute for the log, and 5 s for a cache.
Our first version gave caches the minute too, but 0.14.0 had rebuilt one in 10 s. It also missed the code that SQLite gives for a first page.

**Tests.** `test_a_failed_read_is_damage_only_if_it_lasts` and `test_so_is_a_failed_read_of_a_cache`.

**Cost.** Two passing failures within two minutes cost a cache a rebuild.
