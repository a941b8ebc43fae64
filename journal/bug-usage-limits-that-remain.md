# Limits of usage that remain

These were known limits. Each has a test in `tests/usage/test_known_issues.py` that is expected to fail. Nothing below
was built unless it says so.

**Tokens that a connection lost are billed.** No fix is exact. A connection that breaks after a write looks the same to the
gateway whether or not the client read it, and OpenAI's protocol has no receipt. Billing only what TCP acknowledged would
bill too little when only the acknowledgement was lost, and still too much behind a proxy. Bytes that the kernel never sent
are [no longer billed](bug-unsent-tokens-billed.md), unless the answer's end is among them.

**A lost ledger with no backup lacks totals older than the logs.** It says so with a gap, and an exported period is refused by its digest.
The data is then on no disk. A fix is a second copy of all totals on other nodes, which is what `backup` makes.
The manual of 325b3d3 says that a lost ledger costs "nothing within the logs' retention". That totals are kept for ever says what the
ledger does not expire, not what outlives its disk. So this is a limit, and no broken promise.

**The ledger believes any host's log.** Refusing a host that was never placed in a ring needs a list that the ledger can trust.
Rings are described by the logs themselves, so that a ledger can be rebuilt without the journal, and a thief could describe a new
placement. The journal forgets earlier placements and old runs, so the ledger must take logs that it cannot check, and a thief
could send one of those. A head's host also keeps a copy of gateways' deliveries, which name no ring. A fix needs signed
descriptions of rings and signed deliveries, which is a new format of the log. It is possible, and was not done.

**Cost.** Not measured.
