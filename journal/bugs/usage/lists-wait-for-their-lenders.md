# Lists wait too long for the rows that their prompts share

Found by an independent tester, a model: `last-fixes-bills`, `lists-with-an-opening-overload-an-idle-ring.py` and
`list-of-variants-takes-a-trip-for-each-prompt.py`. [The fix of a list's cached count](list-caches-itself.md) caused both. No release had them.

**How they showed.** With 8 lists a second, each of 40 short prompts with an opening, the median answer took 14.6 s in place of 0.5 s,
and some got 429. A list of 100 variants of one text took 24 s in place of 7 s.

**Causes.** A step looks at the first 32 sessions of a tenant's queue. Prompts that awaited their lender filled those places, so a tenant
got one list for each trip round the ring. And among prompts of equal length the earlier one lent, so each variant awaited the one before it.

**Fix.** The queue passes over prompts whose lender's rows are in flight. Where prompts part, the lender is one that goes on with
most of them, so at most half wait again. The cached count is the same as before. The scripts now give 0.3 s and 6.4 s.

**Tests.** `test_lists_that_await_their_openings_do_not_hold_up_each_other` and `test_a_list_of_variants_takes_no_trip_for_each`.
Both fail without the fix. They use simulated time, since on real processes only a timed test could show a delay.

**Cost.** A list that branches evenly can still wait for 7 trips. The queue passes over 1,024 prompts at most, so a tenant with more than
that awaiting lenders waits another trip. Naming the lenders of the largest list, 128 variants of 16,384 tokens, takes the head 80 ms.
