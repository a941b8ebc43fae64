# `status` called a broken generation "serving"

Found by an independent tester, a model: `page`, entries 7 and 8, which have steps but no script.

**How it showed.** All its rings were broken, and only the page said so. Also: the page had no token gap during a long
answer, its title hid a lost loader, a load that waited for an absent host was 100% staged, and a model with no standby
"had none left".

**Cause.** Each showed the loader's intent, or only the part that had reported.

**Fix.** The state gains ", DOWN". The gap falls back on the rings' laps, the title says "Out of contact", absent hosts
count as not staged, and only a ring that a host has really left can have no standby left.

**Tests.** `test_a_generation_whose_rings_are_all_broken_is_not_just_called_serving`,
`test_a_load_that_waits_for_an_absent_host_is_not_shown_as_fully_staged`,
`test_the_token_gap_shows_during_a_long_answer_and_the_title_a_lost_loader`,
`test_a_model_that_never_had_a_standby_is_not_said_to_have_none_left`.

**Cost.** None.
