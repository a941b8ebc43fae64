# Numbers that a mask still mishandles (open)

Found by an independent tester, a model, in part `x-grammar`. No fix was tried. The tests are in `tests/api/test_numbers.py`, and are expected to fail.

| Script | How it shows | Cause | Test |
|---|---|---|---|
| `far-past-a-bound-never-ends.py` | SmolLM2 wants 8.5 under a `maximum` of 1, and writes digits until `length`. Earlier rules do that too | A first part that only an exponent or a later digit could make valid has no limit on its length | `test_a_number_outside_its_bounds_cannot_run_on` |
| `accepted-step-dies-with-three-digit-tokens.py` | A step of 12345.67 or 2**24 ends in `model_error`. Earlier rules do that too | The limits on remainders were found with tokens of one digit | `test_a_step_that_is_taken_can_be_enforced` |
| `price-step-between-bounds-refused.py` | A step of 999.99 from 0 to a million gets 400, which version 4 enforced with tokens of one digit | [The refusal of costly steps](bounded-step-fails-in-the-answer.md) goes by the count of remainders alone | `test_a_price_is_a_step_between_distant_bounds` |

That refusal stays: with tokens of three digits, version 4 failed on 999.99 within the answer, and a 400 is the lesser harm.

**Cost.** None, as nothing changed.
