# A schema let a number run to `max_tokens`

Tried for every spelling, and fixed in part. Known bug K75.

**How it showed.** After `8.5` under a maximum of 1, any number of zeros was allowed, since an exponent could still follow.

**Cause.** Runs of digits had no limit.

**Fix.** A run ends at about 400 digits, which any 64-bit float fits.

**Still open.** Some valid spellings are barred, such as `0.5e2` under a minimum of 1, so a model may be steered to another valid
value. No grammar mends both halves: one that takes every spelling must let `0.000...` go on for ever. Allowing zeros after a
bound, as in `0.50`, was tried and undone. It leads a model that wants a further digit into zeros, as
`test_a_model_that_wants_another_digit_is_not_led_into_zeros` shows.

**Narrowed.** A bounded number's exponent may reach 307, where `1e100` used to stop at `1e10`. A listed multiple with no bound on its
side may have an exponent up to 9, so `5e3` no longer stops at `5` (`test_how_a_number_may_be_spelled`).

**Tried.** [A patch](../../experiments/every_spelling.patch) took `0.5e2`, `0.50`, `1.0` for an integer, and unnamed keys first.
A scripted model that wanted `0.5` under a minimum of 1 then wrote zeros until `max_tokens`, and one that left out a required key
wrote other keys until then. Both give valid JSON without the patch. At `0.`, a model that means `0.5e2` and one that means `0.5` look
the same to a mask. `1.0` would reach clients as a float where they asked for an integer.

**Tests.** `test_a_number_cannot_run_on_for_ever`. `test_a_valid_number_may_be_spelled_in_any_way` and
`test_a_valid_value_may_be_spelled_in_any_way` are expected to fail.

**Cost.** A number with a longer run cannot be written. Since the wider exponents and [the further checks](intricate-schema-ends-in-an-error.md),
schemas with hundreds of bounded numbers take about three times as long. A tester measured 5.6 s for 900, against 1.6 s in 0.9.0.
The two changes were not timed apart.

**Tried again, with a real model.** [A patch](../../experiments/wider_spellings.patch) lets the part before an exponent be from 0.01 to 100, where it is from 1 to 10. That is bounded, so every answer can end.
SmolLM2-135M-Instruct [answered 36 questions](../../experiments/spellings_of_a_model.py) greedily, under three pairs of bounds. With no mask, 15 answers were valid.

| | Today | With the patch |
|---|---|---|
| Valid answers that the mask kept | 13 of 15 | 15 of 15 |
| Answers that were still writing digits after 24 tokens | 6 of 36 | 13 of 36 |
| `0.5` under a minimum of 1 | `1` or `1.5` | `0.500000000000000010000…` |

The two that it mends were copied from the question, and the model wrote no exponent of its own accord. It did often want a value out of bounds, and the patch then leaves it no way to end but an exponent that it
does not think of. A mask cannot tell the two apart at `0.5`. The patch would also raise `RULES`, so 0.14.0 and 0.15.0 could not serve one generation. It was not kept.

**Tried a third time, with the run bounded.** That patch let an out-of-range first part have 400 digits. [This one](../../experiments/short_spellings.patch) allows it four characters, so it must come to its exponent. The same 36 questions:

| | Today | With the patch |
|---|---|---|
| Valid answers that the mask kept | 13 of 15 | 15 of 15 |
| Answers that were still writing digits after 24 tokens | 6 of 36 | 9 of 36 |
| `0.5` under a minimum of 1 | `1` or `1.5` | `0.50e+000…`, which must become 5 or more |
| `1500` under a maximum of 10 | `10` | `15.0E-01` |
| `85` under a maximum of 1 | `8.5000…` | `85.0E-00100` |

It mends two copied spellings, and changes twelve other answers. Ten of those had been a bound or near one, and now get an exponent that the model did not mean.

**Why no mask is right for both.** A mask decides on `0`, `.` and `5` before it can know whether `e2` follows. If it bars them, it steers the model that means `0.5e2`. If it allows them, the model that means `0.5`
can end only with an exponent, and gives 5, 50 or 500. One of the two is always steered, and the second was the commoner here. Only taking tokens back would serve both: the ring would hold a number's tokens, and rewind if it
ended out of range. That is a new kind of decoding, and was not built. Like either patch, it [picks other tokens](thinking-budget-cuts-a-character.md), so no release that serves a generation together with 0.14.0 can have it.
