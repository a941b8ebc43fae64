# Thousands of tenants nearly stopped the ring

Found by an independent tester, a model: `stress`, `many-tenants-stop-the-ring.py`.

With 3,000 tenants of one prompt each, a running stream had silences of seconds, and nothing was refused for 30 s.

Each tick worked out every tenant's wait from all tenants' queues, and a tenant with no queue was predicted not to wait at all.
The waits now come from one sorted pass, and the queues are kept in order. A tenant with no queue is refused at once if one
turn for each of the others would outlast the limit on waiting.

The script then passed, but its open requests kept growing. Every new queue started at the front's virtual time, so a prompt that a step
had cut in two was passed by newcomers without end. They now start where all queues would be if they were served at once.

Tests: `test_thousands_of_tenants_cost_each_tick_little_and_the_excess_is_refused_at_once` and
`test_a_prompt_that_has_had_one_turn_is_not_passed_for_ever_by_new_tenants`.

Such prompts may wait up to 80% of `queue_s`, so they can miss the first token's target.
