# A step or a bound led a model into zeros without end

Found by an independent tester, a model: part `v-grammar`, `step-leads-to-endless-zeros.py` and `bound-leads-to-endless-zeros.py`.

**How it showed.** Under a step of 0.01, SmolLM2 wrote `40.71000…` until `length`, and so with `0.5000…` under a `maximum` of 0.5.

**Cause.** The unreleased version 5 of the rules allowed any zeros there. A model that wanted another digit had only `0`.

**Fix.** A number ends at the last place of its step, or of a bound with a fraction, as in version 4.

**Test.** `test_a_model_that_wants_another_digit_is_not_led_into_zeros`.

**Cost.** `5.0` cannot be written under a step of 5, nor `0.50` under a `maximum` of 0.5. The values can.

**Still open.** Any zeros may follow a whole bound, as in version 4: that case of the test is expected to fail. A limit was not tried,
since an older generation's valid `1.000` must also pass the newest rules.
