# A gateway's clone confirmed a load for the machine that it was copied from

Found by an independent tester, a model, and then listed as a limit.

**How it showed.** Two machines ran on copies of one state folder. One was cut off together with an old ring. The other confirmed the
load under their common name, so it was complete while the first could still serve old weights.

**Cause.** Only a gateway with no memory counted as a new machine.

**Fix.** So does any gateway that dials from another IP address than its name last did. The earlier machine's lease is then waited out,
unless a host of the old ring confirms, which takes seconds.

Clones behind one NAT dial from one address, so a gateway also says which machine it is on: a hash of its host name, machine id and network
cards' addresses. A reboot keeps those, and a hypervisor gives a clone new cards. Another hash counts as another address does.

Tying the lease to a boot was the other idea. The loader cannot tell a clone from a reboot, so every reboot would leave a lease to wait out.

**Still open.** A clone that keeps all of those, behind the same address, sends just what a reboot would. A virtual machine that is frozen with its clock keeps its lease, and no
design can see that from inside it.

**Tests.** `test_a_gateway_s_clone_does_not_confirm_for_the_machine_that_it_was_copied_from` and
`test_a_clone_behind_the_same_address_does_not_confirm_for_its_original`. `test_an_exact_clone_behind_the_same_address_does_not_confirm_for_its_original`
is expected to fail. No real NAT or hypervisor was tried.

**Cost.** After a gateway has moved to another address or machine, or got a new host name, without a clean stop, the next load is complete twice `lease_s` later. If the
old ring's hosts are all lost too, it takes a day.
