# `deploy write` gave Prometheus another tenant's key

Found by an independent tester, a model: `guards`, `prometheus-gets-another-tenants-key.py`.

**How it showed.** Once `alice` had `monitor = true`, her key replaced that of `prometheus`.

**Cause.** The first monitor by name was taken.

**Fix.** The tenant `prometheus` is taken, or else the only monitor. Among several others the command refuses to guess.

**Tests.** `test_prometheus_gets_its_own_tenant_s_key_and_no_other_by_guess`.

**Cost.** None.
