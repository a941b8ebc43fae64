# A costly pattern failed in one attempt and passed in another

This was a known issue.

llguidance bounds the work of one mask, and that work depends on what earlier masks left in its cache. A resumed
answer skipped those masks. With a low bound, I saw it fail at five places where the unbroken answer passed. A
resumed answer now makes every mask again, in its own process, which no other answer shares, while the head runs its
row again.

Test: `test_a_resumed_answer_meets_a_bound_on_work_just_where_an_unbroken_one_does`. Cost: resuming takes one mask
for each token so far.
