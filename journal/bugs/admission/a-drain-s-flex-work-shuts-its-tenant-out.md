# In a reload, a tenant's flex work got all its other requests refused

Found by an independent tester, a model: `record2`, find 4, `reload-lets-flex-work-shut-its-tenant-out.py`. [An earlier fix](flex-multiplies-a-tenants-limits.md) caused it, and 0.14.0 does not have it.

**How it showed.** A tenant with `sessions = 4` had four long flex streams and three chats. From 20 s into a drain, every chat got 429: 116 of 139.

**Cause.** A drain promoted flex sessions up to the tenant's whole limit, and promoted sessions counted against its ordinary requests.

**Fix.** No flex work counts against an ordinary request. A drain promotes a paused session only into a free place, or if none of that tenant's runs on the draining head.

That left a known issue: a promoted session did not pause, so a tenant could have twice its limit. Now it is preempted and becomes flex work again while its tenant is beyond a limit.
Prompts that waited for its rows then read them themselves. This second part ran only in simulation.

**Tests.** `test_a_drain_s_flex_work_does_not_shut_its_tenant_s_other_requests_out`, and the last four of `tests/head/test_allowance.py`.

**Cost.** One flex session of each tenant always goes on, so in a drain a tenant can be beyond its limit by that one.
A drain lasts longer while the tenant's other requests leave its flex work few places.
