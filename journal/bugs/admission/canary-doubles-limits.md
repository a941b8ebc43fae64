# A canary doubled a tenant's limits

Found by an independent tester, a model: `guards`, `canary-doubles-a-tenants-limits.py`.

**How it showed.** With `sessions = 3`, six streams ran on one ring.

**Cause.** Each generation's head counted only its own sessions.

**Fix.** The agent shows a head those of the same ring's other generations whenever it judges a session. A generation
whose head is on another host is still not counted.

**What else was weighed or tried.** The claims that heads share for weights were not used: they are a tick old, so a
burst would pass, and they include other rings.

**Tests.** `tests/gateway/test_limits_beside_a_canary.py`, whose case of two hosts is expected to fail.

**Cost.** In a reload, a tenant's draining answers count against its limits.
