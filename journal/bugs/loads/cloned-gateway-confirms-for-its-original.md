# A gateway's clone confirmed a load for the machine that it was copied from

Found by an independent tester, a model, and then listed as a limit.

**How it showed.** Two machines ran on copies of one state folder. One was cut off together with an old ring. The other confirmed the
load under their common name, so it was complete while the first could still serve old weights.

**Cause.** Only a gateway with no memory counted as a new machine.

**Fix.** So does any gateway that dials from another IP address than its name last did. The earlier machine's lease is then waited out,
unless a host of the old ring confirms, which takes seconds.

Clones behind one NAT dial from one address, so a gateway also says which machine it is on: a hash of its host name, machine id and network
cards' addresses. A reboot keeps those, and a hypervisor gives a clone new cards. Another hash counts as another address does.

**An exact clone.** One that keeps all of those sends just what a reboot would. A reboot can prove nothing from its disk, since the copy may
be taken after the last write. So a gateway also names its boot: the kernel's boot id and its state folder's inode. When that changes with no
clean stop, the earlier boot counts as a gateway that is cut off. A reviewer, a model, proposed this.

| Option | Cost of a reboot |
|---|---|
| Count it as another machine | Every `recover` after a power cut makes a load wait a day |
| A number on disk that rises with each lease | None, but it misses a copy that is taken after the original was cut off |
| Heads refuse an earlier boot | The least, but heads of 0.14.0 would not, so the wait is needed too. Not built |
| **Await the earlier boot only for the rings of that time, and only until its lease ends** | Chosen. After `recover`, all hosts together can also answer for it |

**Cost.** After a gateway has moved, been renamed or booted again without a clean stop, the next load is complete twice `lease_s` later, and
`--until serving` waits until the old heads have closed. If an old ring's hosts are all lost too, the load is complete only after a day. All this
ends a day after the change. After `recover` from a log that predates a reboot, the load waits for every host, or for a day if one is lost.

**What a later tester found,** also a model (`reboot-and-move-hold-a-load-for-a-day.py`). After a reboot, a move of all of a ring's hosts held the next load for a day, though every node was up.
Only hosts that had stayed were asked. A host that the last move has left now answers too (`LiveRing.former_witnesses`, and `test_a_host_that_a_ring_has_left_answers_for_an_earlier_boot`).
With no witness, `--until serving` also took a ring for out of reach, and returned while a cut-off gateway gave old weights (`reboot-and-move-let-old-weights-answer.py`). It now asks the present hosts.
A removed ring's host that had the fence and was then switched off ended the count of its lease (`reboot-and-maintenance-hold-a-load-for-a-day.py --removed`), and no longer does.
If all of a ring's hosts return on new addresses, are switched off after a `drain`, or move twice before the first return (`second-move-holds-a-load-for-a-day.py`), the wait remains, and is a known issue. We kept the fix, since that is a wait while the new weights serve, and the old bug gave old weights.

**What no design can tell apart.** A copy of a running machine's memory sends the very bytes that its original would after a cut.
And the loader cannot wait for a boot whose record was lost with the log. That needs the loss of the store, or of a leader that ran without its
copy holders. Such a leader could refuse the lease, but then a gateway that reboots while holders are away could not serve, which is promised.
A reviewer, a model, rejected that second case as a limit: after `recover`, a load could always wait for every host or for a day. It is an open bug, and
`test_a_clone_whose_start_was_lost_with_the_log_is_awaited` is expected to fail.

**Tests.** `tests/loader/test_reboots.py`, `test_a_gateway_s_clone_does_not_confirm_for_the_machine_that_it_was_copied_from` and
`test_a_clone_behind_the_same_address_does_not_confirm_for_its_original`. On real processes with the old host paused, a gateway on a copied
state folder held the load up, and one on its own folder did not. No real NAT or hypervisor was tried. The simulator's gateways name no boot.
In a one-off run in which they did, and in which departed gateways' leases ended too, 120 seeds passed, half of them aimed at leases.
