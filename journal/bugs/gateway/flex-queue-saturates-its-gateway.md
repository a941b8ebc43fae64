# A long flex queue saturated its gateway, and a long flex prompt could start again for ever

An independent tester, a model, gave both as leads (part `stress`). The first was then measured for [the table of sizes](../../decisions/sizes.md).

**Invariants.** A tick compares the rings once for each obstacle, and not for each request. Flex work gives up what has run for newer weights only once.

**How it showed.** With 8,000 waiting requests and 84 full rings, each tick took 1.4 s. And a prompt that took longer to read than the time between loads left each drain.

**Cause.** Every waiting request chose among all rings at every tick. Only a request with a token counted as having restarted.

**Fix.** Requests for the same model, generation and side of a canary form a line, or another one while they await their rate. Once one finds no room, the rest of its
line is passed over. At most 512 start in one turn. A request whose prefill has begun counts as restarted too, and then stays in a drain while another ring serves its model.

**Tests.** `test_a_queue_compares_the_rings_once_a_tick_and_holds_up_no_other_line`, `test_a_long_queue_starts_over_several_ticks_and_in_order` and
`test_flex_work_gives_up_what_has_run_for_new_weights_only_once`.

**Cost.** A queue starts at about 2,000 requests a second at most. A drain may wait for a flex prompt that has restarted before.
