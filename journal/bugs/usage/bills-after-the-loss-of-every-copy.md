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

None was built. `backup` is the copy that helps. The first two tests of `tests/known/test_usage_that_nothing_kept.py` are expected to fail.
