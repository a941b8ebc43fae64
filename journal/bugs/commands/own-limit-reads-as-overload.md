# One tenant's own limit read as an overload of the cluster

Found by an independent tester, a model: `page`, find 5.

**How it showed.** A tenant with `sessions = 2` ran 10 clients on an idle cluster. `status` said that 224 requests were refused as `overloaded`, and named nobody.

**Cause.** A head gives the same code for a tenant's limit as for its own, and clients rely on that code.

**Fix.** Gateways count the 429s of tenants that have limits, in the optional field `GatewayStatus.limited`. The problem names the two with the most.
It names a ring only if one is nearly full, so the two cases read differently. It does not say which of the tenant's limits was reached.

**Tests.** `test_refusals_for_one_tenant_s_own_limit_name_that_tenant` and `test_refusals_name_a_tenant_only_while_one_with_limits_has_them`.

**Cost.** None.
