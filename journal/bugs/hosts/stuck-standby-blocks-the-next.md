# A standby with a stalled disk kept the next one out

An independent tester, which is a model, found it (`core` of the review of 0.9.0: `stuck-standby-blocks-the-next.py`). The second standby took over after 186 s, too late for the streams.

**Cause.** A standby was given up only after three starts of `place_s` each.

**Fix.** One whose stage has not started after 15 s and twice the load time gives way, if a later standby holds the weights. Only later ones count, or
standbys that are all slow would take turns for ever.

**Tests.** `test_a_standby_whose_stages_never_start_gives_way_to_the_next`, `test_standbys_that_are_all_slow_to_start_do_not_take_turns`.

**Cost.** Streams still pause for that long.
