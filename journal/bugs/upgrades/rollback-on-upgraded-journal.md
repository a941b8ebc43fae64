# On an upgraded journal, a rollback loaded the current weights again

Found by an independent tester, a model: `rollouts`, `rollback-on-old-journal-reloads-current-weights.py`.

**How it showed.** Under 0.6.0, B took over and a load of C failed. After the upgrade, `rollback` exited 0 and B
still served.

**Cause.** The old loader had written "superseded" on B, and the new one took any stopped load for one that a
later load had displaced.

**Fix.** A load is displaced only if a ring that served has left service. The restoration uses the same test.

**Tests.** `test_a_load_that_an_earlier_release_called_superseded_...` in
`tests/loader/test_succession_after_faults.py`.

**Cost.** Not measured.
