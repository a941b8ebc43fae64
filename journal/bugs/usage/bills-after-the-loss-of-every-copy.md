# After the loss of every copy, bills can change, come twice or lack a name (narrowed)

A model that listed 0.14.0's known bugs called these three a bug.

**A model was billed as `#1`,** if its hosts' disks were lost with the store. Only hosts logged models' names. Gateways now do too, and the journal's or a host's
name outranks theirs. `test_a_gateway_s_log_names_the_model_once_the_store_and_every_host_s_disk_are_lost` shows it. It costs a gateway one entry for each new placement.

**An export could change, and a late log could be billed again.** The first analysis left both open. Take a host that is written off, and two histories. In one, a period is exported, and
then the host's log comes. In the other, the log comes first. The period must lack its rows in the first, and have them in the second. The nodes' logs are the same in both,
so once every copy of the store is gone, no ledger can be right in both. A log that comes after the recovery is the same case: whether it was billed depends on an export
that its node never heard of.

**What was considered first.** Each option keeps one more copy of some of the store's facts, and so changes only how many disks must be lost.

| Option | Verdict |
|---|---|
| Nodes keep hashes of exports, as in 0.10.0 | They refuse a changed export, and cannot restore it. Today it lists the loss, which says as much. They caused several of that release's known issues |
| Nodes keep `closed`, and the ledger drops a late log's facts before it | Any look closes a period, so that does not show that it was billed. It would trade a double bill, which the manual warns of, for a silent loss |
| Nodes keep when each part of their log was booked | An export would have to wait for every node to store that. That is the log again, with every node as a holder |

The last verdict was wrong: an export need not wait. A node that has not heard is no worse off than before.

**Fix.** The nodes' logs need not be the same in both histories. Each node now keeps *receipts* (`usage/receipts.py`), and sends them with any stretch that a ledger asks for again.

- The ledger tells a node when a closed period has moved some of its facts, and to which date. A rebuilt ledger dates them no earlier. So the first export still lacks them, and the next still has them.
- It tells every node the end of the last report that was final with an end of its own. A plain look does not count. The node notes that with its booked positions. If that stretch
  comes after the loss was accepted and the period has closed again, its facts from before that end are left out. The period in which they belong lists the loss, and the open one lists
  an accepted gap that says what was left out. So an operator who never invoiced that export is told.
- The log wins. A receipt is sent only once the store has confirmed what it says, is read only for a stretch that the ledger lacks, and can neither open a period nor date a fact earlier.
  No stored fact counts differently, and 0.14.0 ignores the three new fields.

**What stays open.**

- A log that first comes after the loss has no receipt. It is dated in its own period, whose earlier export lacked it. The state machine of `test_final.py` found this once it demanded equal lines.
  Other nodes would have to keep the list of written-off runs, which is the store's log again.
- A request that ran across the export's end has a later count that includes its earlier one. To bill the difference needs details that count in no period, which 0.14.0 would count.
- A node that leaves within a round of an export, or is killed as it is told of a late stretch, has no receipt. A receipt that a second total loss needs may have been replaced.

**Tests.** `tests/usage/test_receipts.py`, whose first two tests were expected to fail. The first two of `tests/known/test_usage_that_nothing_kept.py` show what is left.

**Cost.** Each node writes and syncs one small file after each export. The answer to a late stretch waits until the store has confirmed the closed period.
