# A starting node deleted a crashed gateway's counts

Found by an independent tester, a model, in the part `bills`, with `neighbour-deletes-crashed-gateways-counts.py`.

**How it showed.** A gateway was down for 25 hours, and an agent on its machine started first. Clients had read 401
tokens, and 1 was billed.

**Cause.** Every node removed any usage file in `/dev/shm` that its own clock took for a day old.

**Fix.** That sweep is gone. The next run on the same state folder deletes a file, once it has logged it durably.

**Test.** `test_a_neighbour_leaves_a_crashed_gateway_s_counts_however_old_they_are`.

**Cost.** The files of a killed node that never returns stay in memory until a reboot.
