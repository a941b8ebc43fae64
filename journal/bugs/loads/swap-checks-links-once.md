# A swap stopped a ring for one whose link had failed meanwhile

A lead of an independent tester, a model (`core`), reproduced on the loader's core.

A swap dialled its new links once, before it read the weights. Now it dials them again just before it drains, and waits while one is down.

`test_a_swap_stops_no_ring_for_one_whose_link_has_failed_since_it_was_checked` shows it. It costs one more round of questions
for each ring, while the old one still serves.
