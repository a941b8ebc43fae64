# A very intricate schema ended in `model_error`

Known bug K75, and later K41, which the model that wrote the grammars had recorded.

**Invariant.** A schema that a gateway lets in leads no answer into a dead end, and meets no bound but the stated ones on time and memory.

**Causes.**

1. A step of 12345.67 used up the lexer's fuel on a vocabulary with tokens of three digits.
2. The search for parts that nothing fits had a budget, and took later parts on trust.
3. llguidance allows 2,000 items in a row of its parser by default. So every object with about 2,000 properties, and every `anyOf` with as many branches, failed at its first token.

**A wrong guess.** [Refusing past the budget was rejected](../../decisions/what-a-text-cannot-show.md), since sound schemas of that size "work today". They did not: the third cause ended them all.
The expected failure showed that error, and was taken for the second cause.

**Fix.** A mask has four times the fuel, within the same 2 s. A row may be as large as a grammar. The parts that were taken on trust are checked together in one grammar, and
the request gets a 400 if one is empty or that check runs out of fuel. Leaving the part out would change the grammar, and so perhaps an answer of a running generation. A sound schema's grammar is unchanged.

**Tried.** With no bound on single checks, 4,000 such properties took 4.6 s of a gateway's 16 s. With twenty times the fuel, a step of 262139 took 3 s for one mask, so time ends it anyway.

**Tests.** `test_thousands_of_parts_that_need_a_check_are_served_unless_nothing_fits_a_late_one`, `test_a_value_may_begin_in_thousands_of_ways` and `test_a_step_that_is_let_in_works_with_any_vocabulary`.
On real processes, `wide-schema-ends-in-an-error.py` gave two 500s, and now gives a 200 and a 400.

**Cost.** In single runs, writing the grammar for 10,000 such properties took 4.0 s, against 2.1 to 3.0 s. With SmolLM2's vocabulary, the dearest mask took 0.12 s for 2,500 keys and 0.73 s for 10,000.
A schema with a late part that nothing fits is refused, even if the model would not have picked that part.
Schemas with hundreds of bounded numbers take [about three times as long](number-ran-on.md).
