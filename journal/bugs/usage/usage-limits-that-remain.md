# Limits of usage that remain

These were known limits. Each has a test in `tests/usage/test_known_issues.py` that is expected to fail. Nothing below
was built unless it says so.

**Tokens that a connection lost are billed.** No fix is exact. A connection that breaks after a write looks the same to the
gateway whether or not the client read it, and OpenAI's protocol has no receipt. Billing only what TCP acknowledged would
bill too little when only the acknowledgement was lost, and still too much behind a proxy. Bytes that the kernel never sent
are [no longer billed](unsent-tokens-billed.md), unless the answer's end is among them.

**A lost ledger with no backup lacks totals older than the logs.** It says so with a gap, and an exported period is refused by its digest.
The data is then on no disk. A fix is a second copy of all totals on other nodes, which is what `backup` makes.
The manual of 325b3d3 says that a lost ledger costs "nothing within the logs' retention". That totals are kept for ever says what the
ledger does not expire, not what outlives its disk. So this is a limit, and no broken promise.

**The ledger believes any host's log.** Rings are described by the logs themselves, so a thief could describe a new placement, and a
check needs a list from the journal. I built one: each run noted the rings that its host was given, and the ledger refused rows of any
other. `experiments/rings_given.patch` has it, with the tests below. It passed 200 simulated runs, and I did not keep either form:

| Case | By the link's name | By the name of the log's run |
|---|---|---|
| A host books rows to another ring | Refused | Refused |
| It does so under another host's run, whose number every greeting gives | Refused | **Booked** |
| A machine restarts under a new name with its old log, on real processes | **0 of 55 rows**, and a gap | 55 of 55 |
| The host had a run before the upgrade, whose rings nobody noted | **Booked** | **Booked** |
| The ledger was once rebuilt, so a log may be of a run that it never knew | **Booked** | **Booked** |
| The host bills tokens, as a head does for a lost gateway | **Booked** | **Booked** |

So one form drops an honest host's usage, and the other stops no thief. A fix needs a secret for each run, and signed placements and deliveries
that outlast rotations, in a new format of the log. Even then a thief could send a log of today's format, for as long as those must be read.
`test_a_renamed_host_s_earlier_log_is_booked` guards the honest case. It was [tried again](host-books-to-another-s-ring.md).

**Cost.** Not measured.
