# A lookahead or a recursive definition still led into a dead end

Found by an independent tester, a model: part `g-gateway`, script `impossible-part-still-a-dead-end.py`.

**How it showed.** The model wrote an optional key with the pattern `^(?=.{8,}$)\d{4}$`, and the answer ended in 500. So did a key that
required an impossible definition which in turn held that key.

**Cause.** [The earlier fix](impossible-optional-part.md) checked only strings with several demands, and a lookahead is a second demand within one.
A shape that was written while its ancestor was open was remembered, though nothing turned out to fit the ancestor.

**Fix.** From version 4, a pattern with a lookahead is checked too, and so is one with an empty class, which my first fix missed. When nothing fits a recursive shape, the shapes within it are written afresh at their next use.

**Tests.** `test_an_optional_part_that_nothing_fits_leads_into_no_dead_end` and `test_a_part_that_requires_an_impossible_one_which_holds_it_is_left_out`.

**Cost.** One check, about 4 ms, for each string with a lookahead.
