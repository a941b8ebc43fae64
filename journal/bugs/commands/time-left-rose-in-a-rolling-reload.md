# The time left rose in a rolling reload

Found by an independent tester, a model: `page`, entry 2, which has steps but no script.

**How it showed.** It went from 2 s to 12 s while the real time fell from 17 s to 2.

**Cause.** The estimate came from the rate of placing stages, which stands still while a ring drains.

**Fix.** While new rings wait their turn, it is the sum of the old rings' longest answers, a group at a time.

**What else was weighed or tried.** The longest answer alone would be right with no new traffic, but would start again
at each ring under real traffic.

**Tests.** `test_the_time_left_of_a_rolling_reload_does_not_rise_while_its_answers_end_on_time`.

**Cost.** With no new traffic it is too high, since the later rings' answers end meanwhile.
