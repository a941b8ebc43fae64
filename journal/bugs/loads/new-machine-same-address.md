# `load` succeeded while a host's old machine still answered, if the new one had its DNS name

Found by an independent tester, a model: part `core`, script `new-machine-at-same-address-silences-ring.py`.

**How it showed.** A partition took a gateway and h1. A new machine took h1's name and address, `load` exited 0, and
the old pair went on answering from the old generation.

**Cause.** A new machine was noticed only by a change of address, but nodes advertise their host name by default. So
it counted as a witness of the fence.

**Fix.** The journal keeps the IP address that each node dials from. One that joins with no memory from another is a
new machine, and that holds for gateways too. Taking every empty disk for a new machine was tried first: a random
test then had a load that needed `forget` after two wiped disks.

**Test.** `test_a_new_machine_at_the_same_address_does_not_silence_the_old_ones_ring`.

**Cost.** One journal entry when a node's IP address changes. A new machine that takes the old one's IP address too,
or shares its NAT, is not noticed.
