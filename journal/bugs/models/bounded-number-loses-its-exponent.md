# A number with bounds lost its exponent

Found by an independent tester, a model: part `t-clients`, `schema-numbers.py`.

**How it showed.** Under a `minimum` of 0, `0.5e-3` came out as `0.5`.

**Cause.** A first part had to be in [1, 10).

**Fix.** It may also be any number within the bounds, with the exponents that must keep it there.

**Test.** `test_how_a_number_may_be_spelled`.

**Cost.** Only under version 5 of the rules, so a running generation needs a new load.

**Still open.** `0.5e2` under a `minimum` of 1, `1e100`, and exponents under a step: `test_every_valid_number_can_be_written` is expected to fail.
If any first part were allowed, a model that began a number too large would be led on to an exponent.
