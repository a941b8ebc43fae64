# A burst from 1,500 tenants stalled the head, and its healthy host was replaced

Found by an independent tester, a model: `many-tenants-stall-the-head.py`.

**Invariant.** With ten times the tenants, a tick costs about ten times as much, and a new request no more.

**How it showed.** 2,000 tenants each sent two short prompts. The head stood still for over 2 s at a time, and the loader spent a standby.

**Cause.** Each tick forecast the wait of every tenant with a late prompt, and each forecast walked all tenants four times. So did each
new request, and each choice of a session to preempt.

**Fix.** The queues' rows and weights are kept in one array, so a forecast is one vector operation. The sums of weights and of decode rows are kept
as tenants come and go, and other heads' weights come from the last tick. Victims are chosen 32 at a time from the 32 weakest tenants.

**Tests.** `test_ten_times_the_tenants_with_late_prompts_cost_a_tick_ten_times_and_a_request_no_more` and `test_a_victim_costs_no_walk_over_all_tenants`
count lines of Python. The script passes.

**Cost.** A few microseconds for each forecast on a ring with few tenants.
