# `--keep-hosts` threw the ring's spare away

Found by independent testers, which are models: `operator`, `ci-reload-drops-the-spare.py`; `record`,
`same-load-reloads-after-failover.py`.

**How it showed.** After a failover, the reload from CI left the ring with no standby, and the same command
made a new generation.

**Cause.** A proven spare was kept only if the plan named it as a host, which `--keep-hosts` had just undone.

**Fix.** A spare is also kept if the standby that replaced it is among the ring's hosts. Standbys that are in
use no longer make two plans differ.

**Tests.** `test_a_load_on_todays_hosts_keeps_the_spare_and_can_be_repeated` in `tests/loader/test_placement.py`.

**Cost.** Not measured.
