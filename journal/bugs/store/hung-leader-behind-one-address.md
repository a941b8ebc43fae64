# Nodes needed 13 to 23 s to leave a hung leader behind a shared address

A known issue, noted when silent links were first kept.

**Cause.** A node did not dial the address of its silent link, so that a loader's pause brought no storm of handshakes.

**Fix.** If the cluster lists one address, the node dials it after 3 s of silence, and keeps the old link meanwhile. A loader on SQLite
says in its greeting that it can have no standby, and is spared.

**Test.** `test_the_loaders_one_address_is_dialled_again_soon_after_the_leader_hangs`. It was not tried behind a real balancer.

**Cost.** A lone loader on PostgreSQL gets a handshake from each node after a pause of over 3 s.

**Later.** A dial that the balancer sent to the hung leader still took 10 s to fail. While a dial of a shared address has no answer, another
now begins about every 2 s. A shorter limit was not chosen, since a busy loader would then finish no handshake. A loader that is slow to
answer gets about four more dials for each link, unless it has said that it is alone.
`test_a_dial_that_a_balancer_sends_to_a_hung_loader_holds_up_no_other` failed without this. It uses real sockets, and no real balancer.
