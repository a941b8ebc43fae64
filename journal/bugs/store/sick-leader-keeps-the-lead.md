# A leader whose disk was full, dead or frozen never gave way

A model found it, as tester of 0.14.0.

**How it showed.** Keys got 503 and `usage` failed, beside two sound standbys, until that loader was stopped.

**Cause.** Its caches only reported their errors, while its heartbeats went on.

**Fix.** A sick leader offers the lead, and a sick standby lets the others go first. See [giving way](../../decisions/giving-way.md).

**Tests.** `test_a_loader_that_cannot_do_the_work_gives_way[failing disk]`, `test_a_sound_loader_soon_has_the_lead_for_good`, `test_slow_loaders_stop_passing_the_lead_round`.

**Cost.** A loader on a shared store syncs one byte each second.
