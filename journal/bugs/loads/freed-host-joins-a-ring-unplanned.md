# A host that recovers after a load can get a stage of a ring that does not name it

Open, and no fix was tried. The simulator found it, at seed 280879763831 of 10,000 fresh ones.

**How it showed.** Standby h1 took over from h2. Generation 2 put that ring on h1 and h3. Then h3 died, h2 recovered and became a standby, and h2 took h3's stage.

**Cause.** A plan that has a standby in use looks like one of `--keep-hosts`, and so inherits the hosts for which its own stand in (`placements.as_placed`,
`standbys.has_left`). The load's notes and the checker know only of hosts that recovered before it was saved. Whether K2 had this cause is not known.

**Not kept.** [A patch](../../experiments/excuse_a_host_that_recovers_later.patch) let the checker accept that host. That is less strict, so the checker stays as it was.

**Test.** `test_a_host_that_recovers_after_a_load_gets_no_stage_of_a_ring_that_does_not_name_it` is expected to fail. It plays
that scene directly, since a seed plays another run after any change to the simulator.
