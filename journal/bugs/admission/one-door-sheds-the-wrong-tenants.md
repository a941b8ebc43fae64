# The one door sheds tenants that are within their shares (open)

Found by a model, as tester: `fix-speed`, `flood-gets-a-tenant-below-its-share-refused.py` and `full-cache-of-one-tenant-sheds-anothers-burst.py`.
Both came with [one door for all tenants](../../decisions/one-door-for-all-tenants.md). 0.14.0 refuses neither tenant in those scripts.

**How it shows.** Beside a flood, a tenant that asked for a quarter of the ring got 429 for 22 of 70 short prompts. While one tenant was refused for a full cache, 38 of another's 96 prompts were refused too.

**Cause, by reading.** Once anybody has shut the door, it sheds every tenant that was not small in the last 10 s. One long prompt makes a tenant large, and refusals for cache hold the door as those for prefill do.

**No fix has been tried.** The door stays, since the old bug was worse: with many tenants, an overload left 1% of requests good.

**Tests.** `tests/known/test_one_door_for_all_tenants.py`, expected to fail.
