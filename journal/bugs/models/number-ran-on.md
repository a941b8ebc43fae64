# A schema let a number run to `max_tokens`

Known bug K75.

**How it showed.** After `8.5` under a maximum of 1, any number of zeros was allowed, since an exponent could still follow.

**Cause.** Runs of digits had no limit.

**Fix.** A run ends at about 400 digits, which any 64-bit float fits.

**Still open.** Some valid spellings are barred, such as `0.5e2` under a minimum of 1, so a model may be steered to another valid
value. No grammar mends both halves: one that takes every spelling must let `0.000...` go on for ever. Allowing zeros after a
bound, as in `0.50`, was tried and undone. It leads a model that wants a further digit into zeros, as
`test_a_model_that_wants_another_digit_is_not_led_into_zeros` shows. Wider exponents and `1.0` for an integer were not tried.

**Tests.** `test_a_number_cannot_run_on_for_ever`. `test_a_valid_number_may_be_spelled_in_any_way` and
`test_a_valid_value_may_be_spelled_in_any_way` are expected to fail.

**Cost.** A number with a longer run cannot be written.
