# `multipleOf` let invalid numbers through

Found by an independent tester, a model: part `t-clients`, `schema-numbers.py`.

**How it showed.** 100000000 passed a step of 500000000, and 14 one of 3e-10.

**Cause.** llguidance's remainders appear to wrap at 32 bits.

**Fix.** An automaton of our own lists the multiples. Where that takes over 1,000 states, llguidance gets only steps that it can divide by, and others are refused by name.

**Test.** `test_just_the_valid_decimals_can_be_written`.

**Cost.** Only under version 5 of the rules, so a running generation needs a new load. Steps such as 1000003 over a wide range are refused now. A running generation still takes them, and its answers are not checked against them. A grammar with a step can take 100 kB, where it took 100 bytes.

**Wrong guess.** The first attempt guarded only the 32 bits. With a step of 1000003, a test grew to 17 GB inside llguidance.
The limits on remainders come from trying steps. The first limits were [too strict](large-steps-refused.md).
