# A canary made a third generation on a host

Found by an independent tester, a model: `loader`, `three-generations-on-a-host.py`.

**How it showed.** A held load started beside a serving generation and one that was being placed.

**Cause.** A load waited only for a drain, and a held load does not supersede the one before it.

**Fix.** A held load also waits for an earlier load on its hosts.

**Tests.** `test_a_canary_waits_for_a_load_that_is_being_placed_on_its_hosts` in
`tests/loader/test_placement.py`.

**Cost.** Not measured.
