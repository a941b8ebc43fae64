# The hosts of a drained ring were problems in `status`

Found by an independent tester, a model: `loader`, `drained-ring-hosts-are-problems.py`.

**How it showed.** After `drain --ring`, stopping its host made `status --check` exit 3.

**Cause.** Only hosts that were drained by their own name were excused.

**Fix.** A host is also excused if all its rings are drained.

**Tests.** `test_the_hosts_of_a_ring_that_is_drained_by_name_can_stop` in `tests/loader/test_placement.py`.

**Cost.** Not measured.
