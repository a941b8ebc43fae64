# Seven flaws of the masks for numbers, calls and classes

Found by an independent tester, a model: part `t-clients`. All are open.

| How it showed | Script | Cause |
|---|---|---|
| A line break after a call forces another | `newline-after-call-forces-another.py` | `_CALLS` allows white space there only before a call |
| 100000000 passes `multipleOf` 500000000 | `schema-numbers.py` | llguidance's remainders appear to wrap at 32 bits |
| An `integer` with `enum` may be `4.0` | `schema-numbers.py` | `exactly` ignores the type |
| `0.5e-3` is cut to `0.5` | `schema-numbers.py` | A first part must be in [1, 10) |
| `0.50` cannot end under `exclusiveMinimum: 0` | `positive-price-gains-a-digit.py`, `quarter-step-loses-half.py` | llguidance bars last zeros next to a bound |
| A tool that is not strict gets 400 | `loose-tool-refused.py` | llguidance refuses after the lenient reading |
| `[\s-']` is refused | `class-with-space-and-hyphen.py` | The hyphen makes a range with the last space |

**Tried.** A version 5 of the rules, with patterns of our own for ranges and an automaton for multiples. It agreed with exact
arithmetic on 480 seeded schemas. But the run of its other tests had failures, and one test grew to 17 GB and never ended,
probably where steps with many digits are still left to llguidance. Time ran out before that was understood.

**Tests.** These are expected to fail: `test_a_mask_takes_just_what_is_valid`, `test_an_answer_may_end_with_a_line_break_after_a_call`
and `test_a_tool_that_is_not_strict_may_have_any_step`.
