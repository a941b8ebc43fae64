# Replays waited behind the prompts of hundreds of tenants

**Found by** a model, in the records of [the run of 84 rings](../../measurements/the-cell-at-its-limits.md).

**How it showed.** A tenth of the lost rings' streams paused for over 61 s, though no ring had more than 108 of them to replay.

**Cause.** Replays led only while all of them could be read in a second, or every tenant had some. That was meant to keep one tenant's flood from delaying others.
With 1,200 tenants, about 30 replays were too many, and then they took turns with every tenant's new prompts.

**Fix.** Replays lead while some tenant's own are few. A flood's still do not. [The decision](../../decisions/pauses-in-a-cell.md#a-tenth-of-the-cell) has the figures.

**Test.** `test_the_replays_of_many_tenants_pass_the_prompts_of_many_others`.

**Cost.** New prompts wait for those replays, as they always have on a ring with one tenant.
