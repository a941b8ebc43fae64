# A drained ring that was switched off counted as recovering

Found by an independent tester, a model, by reading the code, with no script.

**How it showed.** On the loader's core, gateways were told for ever that the ring was on its way back. They
let requests wait longer for such a ring.

**Cause.** Its silent host has no stages, which looked like stages that start. A drained ring's hosts are
never suspected, so nothing said otherwise.

**Fix.** A drained ring with a silent host, and no move, is not recovering.

**Tests.** `test_no_request_is_told_to_wait_for_a_drained_ring_whose_host_is_off`.

**Cost.** Not measured.
