# The one door sheds tenants that are within their shares

Found by a model, as tester: `fix-speed`, `flood-gets-a-tenant-below-its-share-refused.py` and `full-cache-of-one-tenant-sheds-anothers-burst.py`.
Both came with [one door for all tenants](../../decisions/one-door-for-all-tenants.md). 0.14.0 refuses neither tenant in those scripts.

**How it shows.** Beside a flood, a tenant that asked for a quarter of the ring got 429 for 22 of 70 short prompts. While one tenant was refused for a full cache, 38 of another's 96 prompts were refused too.

**Cause.** Once anybody had shut the door, it shed every tenant that was not small in the last 10 s. One long prompt makes a tenant large.
And while the door existed at all, for any reason, no tenant got the allowance for a burst. So a flood of streams did the same, which the tester had not tried.

**Fix.** The door is not for a [modest](../../decisions/one-door-for-all-tenants.md#modest-tenants) tenant: one that has asked for under 80% of its share in 30 s.
It is not shed, and its queue always counts as a burst.

**A second cause.** The expected failure for the full cache also failed on 0.14.0, with 9 refusals. `Room` judged a tenant's share of the cache as if all its waiting prompts
would be held at once. It now counts only as many as the ring can read during the new one's answer, at its `max_tokens`.

**Cost.** An overload from many tenants has up to 4% fewer good tokens a second in simulation, and 2% on average. A short answer behind its tenant's long ones can be taken, and refused later.

**Tests.** `tests/head/test_modest_tenants.py`.
