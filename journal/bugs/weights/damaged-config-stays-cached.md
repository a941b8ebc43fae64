# A damaged config or index stayed in the cache

Noticed by reading, while fixing [damage on the way from a bucket](damage-on-the-way-from-a-bucket.md).

**How it shows.** A mock of S3 sends `config.json` or the index with a wrong first byte, once. The next command fails too, with "is not JSON".
It passes once the cache is cleared.

**Cause.** `_Download._names` parses both files before `_is_current` checks them, and only that check drops a receipt.

**Fix.** If they cannot be parsed, their receipts go, so the next command fetches them again. It costs nothing.

**Test.** `test_a_config_or_index_that_arrived_damaged_is_fetched_again` fails without the fix.
