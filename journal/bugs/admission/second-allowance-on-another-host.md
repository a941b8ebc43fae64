# A head on another host gave a tenant a second allowance

Found by an independent tester, a model: `guards`, `canary-doubles-a-tenants-limits.py`. The first fix covered heads
that share a host.

**How it showed.** A tenant with `sessions = 1` ran one session in each generation.

**Cause.** Such heads have no link.

**Fix.** A gateway tells the head what the tenant holds under the ring's other heads: its own requests, and what those
heads report of other gateways'.

**Test.** `test_a_canary_gives_a_tenant_no_second_allowance`, through two gateways.

**Cost.** Another gateway's sessions count one report late, both as they start and as they end.

**0.13.0 and 0.14.0** lacked this fix, which was deleted to save lines. 0.15.0 has it again, with two changes. A head counts for a gateway only while that
asks, which it does only while the ring has a head on another host. And flex work, which starts long after it is sent, gets the present count with each
`Confirm`: an older head's flex work goes first. `tests/gateway/test_freed_allowances.py` has those tests. A head or gateway of 0.14.0 ignores the new fields.
