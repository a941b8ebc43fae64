# A valid plan with many rings hung the loader, and could not be unloaded

Found by an independent tester, a model: `guards`, `large-plan-hangs-the-loader.py`.

**How it showed.** After a plan of 16,384 rings was saved, the loader answered nothing, also after a restart.

**Cause.** Each review searched all rings for each waiting ring, and so did each save.

**Fix.** Both look rings up by name, so the work is linear. A plan may have 1,024 rings, which is the most that the tests
review. A journal in which 0.14.0 had saved 16,384 rings opened and was unloaded in 7 s.

**Tests.** `test_rings_that_wait_for_their_hosts_cost_no_more_each_in_a_larger_plan` and
`test_a_plan_with_more_rings_than_the_loader_can_review_is_refused`.

**Cost.** A plan with over 1,024 rings is refused. One cell has about 96.
