# A head on another host gave a tenant a second allowance

Found by an independent tester, a model: `guards`, `canary-doubles-a-tenants-limits.py`. The first fix covered heads
that share a host.

**How it showed.** A tenant with `sessions = 1` ran one session in each generation.

**Cause.** Such heads have no link.

**Fix.** A gateway tells the head what the tenant holds under the ring's other heads: its own requests, and what those
heads report of other gateways'.

**Test.** `test_a_canary_gives_a_tenant_no_second_allowance`, through two gateways.

**Cost.** Another gateway's sessions count one report late, both as they start and as they end.

**Since 0.13.0** this is a stated limit, and the fix and its tests have gone: see journal/decisions/smaller-serving-path.md.
