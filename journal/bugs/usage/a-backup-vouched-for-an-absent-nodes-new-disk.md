# A backup vouched for an absent node's new disk

An independent tester, a model, found it in the part `fixes-store`, with `absent-gap-closes-with-a-new-disk.py`.

**How it showed.** Nodes that were absent at a restore served 40 tokens, and returned with empty disks. The period was
then complete with none.

**Cause.** Any old run of that name counted as proof that the disk reached back, even one known only from the backup.

**Fix.** Only the runs in the node's last offer count.

**Test.** `test_a_run_in_a_backup_does_not_vouch_for_an_absent_node_s_new_disk`, in one process.

**Cost.** The ledger's process remembers each node's last offer.
