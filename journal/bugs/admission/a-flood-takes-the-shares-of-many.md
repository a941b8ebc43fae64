# A flood takes the shares of many tenants

Found by a model, as tester: `fix-streams`, `flood-takes-the-shares-of-many-tenants.py`. It came with [one door for all tenants](../../decisions/one-door-for-all-tenants.md). It is **fixed in part**.

**How it shows.** Forty tenants each asked for about a whole share, beside one flood. A third of their prompts got 429, and the flood got 14 shares. 0.14.0 refused none of theirs.

**Cause.** A shut door shed all tenants that are not modest alike, so room went to whoever asked most often.

**Fix.** Behind a shut door, a [greedy](../../decisions/one-door-for-all-tenants.md#greedy-tenants) tenant gets a prompt in only when no other waits.
That is one which has been let in for well over its max-min fair part.

| Real processes, from 70 to 190 s, one run each | The forty's refusals, of 398 | The flood's shares |
|---|---|---|
| Before | 163 | 16 |
| After, before later turns were counted apart | 79 | 6 |

They asked for 1.05 to 1.08 shares in those runs, so some refusals are fair. The script still reports the bug, since its limits are 10% and 5 shares.

**Still open.**

- Until the door shuts, and whenever it tries opening, a flood may queue as a fixed pool of clients would. The others are shed while that queue is read.
  In the script's first 80 s, a first version of the fix only took the refusals from 83 to 68 of 266. `test_a_flood_leaves_many_tenants_their_shares_from_its_start` is an expected failure.
  Not tried: giving a greedy tenant's late prompts no part of the line, so that they get their 429 at 36 s.
- Tenants that together ask for the whole ring overfill a short queue by chance.
- A flood keeps 5% of the ring beyond its share, so many floods together keep much. Later turns that find anything in the cache are not held back. Neither was measured.

**Cost.** While a tenant is greedy the ring is sometimes idle, so it reads a few percent fewer prompts. The decision has the figures.

**Tests.** `tests/head/test_greedy_tenants.py`.
