# One tenant's large documents got another's prompts refused

Found by an independent tester, a model: part `stress`, script `one-tokenizing-client-starves-another-tenant.py`.

**How it showed.** Beside two connections that tokenized 2 MB each, 259 of another tenant's 590 requests got 429.

**Cause.** Tenants took turns by jobs, whatever each cost.

**Fix.** The tenant with the least processor time, divided by its weight, goes next. In the script all 581 requests were good.

**Test.** `test_a_tenants_cheap_jobs_do_not_each_wait_for_a_dear_one_of_another_tenant`.

**Cost.** None measured. A job is not interrupted, so first tokens took 0.26 s against 0.04 s in the control.
