# An `integer` with `enum` or `const` could be written `4.0`

Found by an independent tester, a model: part `t-clients`, `schema-numbers.py`.

**How it showed.** The mask took `4.0`, though an `integer` has only digits.

**Cause.** `numbers.exactly` ignored the type.

**Fix.** It writes only digits where the schema allows no other numbers.

**Test.** `test_how_a_number_may_be_spelled`.

**Cost.** Only under version 5 of the rules, so a running generation needs a new load. Until then, such an answer ends in `model_error`.
