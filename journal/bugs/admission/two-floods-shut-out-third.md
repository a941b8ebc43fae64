# Two floods shut a third tenant out

Found by an independent tester, a model: `stress`, `two-floods-shut-out-a-third-tenant.py`.

With `sessions = 100`, one tenant took 100 and another all 25 of the reserve. A third got only 429.

The first tenant below its share could take the whole reserve. Of its second half, each now leaves as many as it has. The first half
is free as before, or a tenant with many sessions could never grow towards its share.

Test: `test_two_floods_leave_sessions_for_further_tenants`.

The reserve is finite: each further flood halves what is left, until answers end.

**Cost.** Not measured.
