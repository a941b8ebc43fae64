# A very intricate schema ended in `model_error`

Known bug K75, and later K41, which the model that wrote the grammars had recorded.

**Invariant.** A schema that a gateway lets in leads no answer into a dead end, and meets no bound but the stated ones on time and memory.

**Causes.**

1. A step of 12345.67 used up the lexer's fuel on a vocabulary with tokens of three digits.
2. The search for parts that nothing fits had a budget, and took later parts on trust.
3. llguidance allows 2,000 items in a row of its parser by default. So every object with about 2,000 properties, and every `anyOf` with as many branches, failed at its first token.

**A wrong guess.** [Refusing past the budget was rejected](../../decisions/what-a-text-cannot-show.md), since sound schemas of that size "work today". They did not: the third cause ended them all.
The expected failure showed that error, and was taken for the second cause.

**Fix.** A mask has four times the fuel, within the same 2 s. A row may be as large as a grammar. The second cause is open.

**Landed and undone.** `1dbaa465` checked the parts that were taken on trust together, and gave a 400 if one was empty. A tester, a model, showed that it refused small sound schemas which 0.14.0 serves
(`sound-schema-is-refused-since-the-upgrade.py`). Five `patternProperties` are enough, since each pair of patterns makes a part that is rightly empty, and that no model need pick.
Leaving such a part out would change the grammar, and so perhaps an answer of a running generation.

**Tried.** With no bound on single checks, 4,000 such properties took 4.6 s of a gateway's 16 s. With twenty times the fuel, a step of 262139 took 3 s for one mask, so time ends it anyway.

**Tests.** `test_thousands_of_parts_that_need_a_check_are_served`, `test_a_value_may_begin_in_thousands_of_ways`, `test_a_step_that_is_let_in_works_with_any_vocabulary` and
`test_a_schema_whose_patterns_no_key_fits_in_pairs_is_served`. `test_a_part_that_nothing_fits_is_left_out_after_thousands_that_need_a_check` is expected to fail.

**Cost.** With SmolLM2's vocabulary, the dearest mask took 0.12 s for 2,500 keys and 0.73 s for 10,000.
