# Raising a tenant's rate did not let it back in

Found by an independent tester, a model: `raised-rate-keeps-tenant-locked-out.py`.

**Invariant.** A change of rate keeps the tokens that a tenant owes, on every node.

**How it showed.** A tenant that had used 2,008 tokens at 100 a minute was raised to 1,000,000, and got 429 for 19 more minutes, through restarts.

**Cause.** Debts were kept in seconds at the old rate, and nodes taught them to each other.

**Fix.** Debts still travel in seconds, which 0.14.0 reads, with their rate in a new optional field. A gateway whose keys file has another rate
rescales the debt and tells the loader, even if the tenant sends nothing.

**Test.** `test_a_changed_rate_keeps_the_tokens_owed_on_every_node`. The script passes.

**Cost.** One more number for each tenant in debt, in each status. Under a loader of 0.14.0, a debt keeps its old length, as before.
