# `usage --by request` lists one request under two names (documented)

A tester, which is a model, saw a request under its hash in one period, and under its completion's id in the total ([record](../../reviews/finds-of-0.15.0/record/FINDS.md)).

**Cause.** Hosts know only a request's hash, and the id comes with a gateway's first word. A period can end between the two, and then has only rows.

**Why it stays.** That period is final before the ledger knows the id, so its line cannot have it. To list every request by its hash, or to add a column, would change final exports.
No count is wrong. `--request` takes the hash and shows the id, and the manual now says so.
