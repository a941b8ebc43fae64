# Flex work multiplied a tenant's `sessions` and `cache_rows`

Found by an independent tester, a model: `flex-doubles-a-tenants-sessions.py` and `reload-doubles-a-flex-tenants-sessions.py`.

**Invariant.** A tenant's limits hold over both tiers, and over all the generations and placements of a ring.

**How it showed.** With `sessions = 2`, four answers ran if two were flex, and also if a flex tenant's ring was reloading.

**Cause.** There were two counts. The one for ordinary requests ignored flex work, and the one for flex work saw only its own head's.

**Fix.** `head/allowance.py` has the only count. Flex work starts below the limit of both tiers. An ordinary request is not refused because of flex
work, since that tier is to yield. Instead the next tick pauses the tenant's newest flex sessions.

A tenant that stays at its limit on the new generation would then starve its flex streams on the old one, until the drain cut them. So a drain still
promotes them after its patience. At first they then counted as ordinary sessions, which [shut the tenant out](a-drain-s-flex-work-shuts-its-tenant-out.md).

**Tests.** `tests/head/test_allowance.py`. Both scripts pass.

**Cost.** A tenant can be beyond its limit for one tick, or after such a promotion until its running answers end. A paused flex answer is fetched or computed again.
