# In a reload, a tenant's flex work got all its other requests refused

Found by an independent tester, a model: `record2`, find 4, `reload-lets-flex-work-shut-its-tenant-out.py`. [An earlier fix](flex-multiplies-a-tenants-limits.md) caused it, and 0.14.0 does not have it.

**How it showed.** A tenant with `sessions = 4` had four long flex streams and three chats. From 20 s into a drain, every chat got 429: 116 of 139.

**Cause.** A drain promoted flex sessions up to the tenant's whole limit, and promoted sessions counted against its ordinary requests.

**Fix.** No flex work counts against an ordinary request. A drain promotes a paused session only into a free place, or if none of that tenant's runs on the draining head.

**What else was weighed.** A promoted session could become flex work again when its tenant needs the place. It would have to rest first, a state that the choices of one request already use to wait for each other. We did not build that.

**Test.** `test_a_drain_s_flex_work_does_not_shut_its_tenant_s_other_requests_out`.

**Cost.** A promoted session does not pause, so in a drain a tenant can be beyond its limit by those that it has. That is one if it stays at its limit, and at worst the limit again. It is a known issue, with an expected failure.
A drain lasts longer while the tenant's other requests leave its flex work few places.
