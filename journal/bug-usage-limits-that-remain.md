# Limits of usage that remain

These were known limits. Each has a test in `tests/usage/test_known_issues.py` that is expected to fail. I reasoned about
each, and built none of the options below.

**Tokens that a connection lost are billed.** No fix is exact. A connection that breaks after a write looks the same to the
gateway whether or not the client read it, and OpenAI's protocol has no receipt. Billing only what TCP acknowledged would
bill too little when only the acknowledgement was lost, and still too much behind a proxy.

**A lost ledger with no backup lacks totals older than the logs.** It says so with a gap, and an exported period is refused by its digest.
The data is then on no disk. A fix is a second copy of all totals on other nodes, which is what `backup` makes.

**Full disks.** With no spare record a start fails by name, and on a full copy-on-write file system a stage may be killed before its row
leaves. Neither makes a bill wrong. I had no such file system to try `FS_NOCOW_FL` on.

**The ledger believes any node's log.** Checking a part against its ring's hosts would be little gain: rings are described by
the logs themselves, so that a ledger can be rebuilt without the journal, and a head's host keeps a copy of gateways' deliveries, which
name no ring. Refusing another name's runs would drop the usage of a node that was renamed on its disk. A fix needs signed
descriptions of rings and signed deliveries, which is a new format of the log. It is possible, and was not done.
