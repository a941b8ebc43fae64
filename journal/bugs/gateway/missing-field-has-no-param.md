# A 400 for a missing field had no `param`

A lead of an independent tester, a model: part `clients`.

**How it showed.** In a `/detokenize` with no `tokens`.

**Cause.** `param` came from the path in the decoder's error, and a field that the body itself lacks has none.

**Fix.** The field's name is taken from the error's text.

**Test.** `test_a_missing_field_is_named`.
