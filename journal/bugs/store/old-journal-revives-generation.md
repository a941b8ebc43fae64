# After a restore, a generation that had been replaced answered again

A known limit, reproduced by an independent tester, a model: part `record`, script
`k10-old-generation-after-restore.py`.

**How it showed.** Generation 2 completed while h1 and g0 were stopped. The loader came back from a backup with just
those two, and generation 1 answered.

**Cause.** A new leader listened for 5 s, and then took silence for "nothing happened".

**Fix.** `loader/catching_up.py`. Loads from before a known loss are journaled as doubted, and gateways are told
that their rings rest. The doubt ends when every known node has reported or is forgotten, when the operator loads
that plan, or when a gateway shows a ring that answered through the loss. A rebuilt journal learns the gateways'
names from the runs that nodes remember. Holding back every assignment was rejected, since `unload` must succeed and
failovers must go on. The first form of the gateway's proof was wrong: a ring that the loader had itself brought
back vouched for itself at the next reconnect.

**Test.** `test_a_load_that_may_have_been_replaced_waits_for_the_absent_nodes`, and the three after it in
`tests/loader/test_catching_up.py`.

**Cost.** After a restore, a cluster that was not answering stays down while any known node is away, until an
operator acts. The journal's format is 4. **Still open:** a loss that nothing reveals (a snapshot of the block
device), and a later load known only to nodes that no reachable disk has heard of. Nothing in reach then differs
from a plain restart.

**Afterwards.** An independent tester of the fix, a model, found three faults in it. A host that died with the
PostgreSQL primary stopped all service, since its broken ring could not vouch
(`one-machine-with-database-stops-service.py`): a gateway that ran on through the loss now does, with one of the
ring's hosts or every other gateway. With two dead hosts, `forget` and `replace` pointed to each other
(`restore-with-two-dead-hosts-refuses-every-repair.py`): `forget` now writes such a host off, and an amendment
vouches. A copy that `rsync` put back went unnoticed (`rsync-restore-goes-unnoticed.py`): each load and retirement
now rewrites the anchor, which costs one more commit. Each has a test in the same file.

A second tester, also a model, showed that one host is too few: a load needs only one of the ring's hosts too, and
they may differ (`unfenced-host-vouches.py`). It now takes all of them:
`test_a_host_that_a_later_load_did_not_fence_does_not_vouch_for_a_backup`. The looser rule stays for PostgreSQL,
where a promotion loses nothing unless the replica had stopped being synchronous.

**Why the snapshot stays open.** One machine runs h2 and gateway g2. In one history the power fails, and all but that
machine come back. In the other, a load completes on that machine while h1 and g1 are off, it dies, and the loader's
block device is put back. The loader, h1 and g1 then have the same bytes and the same clocks in both. The first
must serve with no operator, so the second does. A new boot or mount does not tell them apart, since the power cut has
both. The same holds for a number that is used again when every disk is put back.
