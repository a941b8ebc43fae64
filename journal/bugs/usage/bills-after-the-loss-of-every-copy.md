# After the loss of every copy, bills can change, come twice or lack a name (one part fixed)

A model that listed 0.14.0's known bugs called these three a bug.

**A model was billed as `#1`,** if its hosts' disks were lost with the store. Only hosts logged models' names. Gateways now do too, and the journal's or a host's
name outranks theirs. `test_a_gateway_s_log_names_the_model_once_the_store_and_every_host_s_disk_are_lost` shows it. It costs a gateway one entry for each new placement.

**An export can change, and a late log can be billed again.** These stay open. Take a host that is written off, and two histories. In one, a period is exported, and
then the host's log comes. In the other, the log comes first. The period must lack its rows in the first, and have them in the second. The nodes' logs are the same in both,
so once every copy of the store is gone, no ledger can be right in both. A log that comes after the recovery is the same case: whether it was billed depends on an export
that its node never heard of.

**What was considered.** Each option keeps one more copy of some of the store's facts, and so changes only how many disks must be lost.

| Option | Verdict |
|---|---|
| Nodes keep hashes of exports, as in 0.10.0 | They refuse a changed export, and cannot restore it. Today it lists the loss, which says as much. They caused several of that release's known issues |
| Nodes keep `closed`, and the ledger drops a late log's facts before it | Any look closes a period, so that does not show that it was billed. It would trade a double bill, which the manual warns of, for a silent loss |
| Nodes keep when each part of their log was booked | An export would have to wait for every node to store that. That is the log again, with every node as a holder |

**The third was then built, and undone.** An export need not wait for the nodes, so it is cheaper than that verdict says. [The patch](../../experiments/usage_receipts.patch) has each node keep *receipts*,
which it sends with any stretch of its log that a ledger asks for again.

- The ledger tells a node when a closed period has moved some of its facts, and to which date. A rebuilt ledger dates them no earlier.
- It tells every node the end of the last report that was final with an end of its own. If a stretch from before that comes after the loss was accepted, it is left out, under an accepted gap.

Both known tests passed with it, as did 150 simulated runs. Within half an hour a tester, which is a model, showed three wrong bills on real processes. 0.14.0 is right in the first and the last.

| Case | Result | Cause |
|---|---|---|
| A late log only repeats what its head had logged, and the head's disk is lost with the store | Exports of 100 and 0 tokens became 0 and 100, so the next invoice repeats the last | A receipt is for a stretch, but whether a fact was late depends on each request, and on other nodes' logs |
| The leader is lost within 10 s of leaving exported usage out | 110 tokens for 10 | The new receipt for that stretch hid the old export |
| The late log was booked under 0.14.0, or its receipt is damaged | 100 tokens that no export had were dropped | A node takes the lack of a receipt to mean that nothing was late |

The last two can be mended: a node would vouch only for stretches that it was told were on time. The first needs a receipt for each request, with its earlier count, which is the ledger's details again.
And to leave usage out is wrong for an operator who never invoiced that export, or who follows the manual and credits the difference, which no node can know. Even the patch left two cases: a log that
first comes after the loss, and a request that ran across the export's end.

So both bugs stay open. `backup` is the copy that helps. The first two tests of `tests/known/test_usage_that_nothing_kept.py` are expected to fail.
