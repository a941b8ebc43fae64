# Parameters that may be null escaped a strict tool's schema

Found by an independent tester, a model: part `clients`, script `nullable-parameters-escape-the-call.py`.

**How it showed.** With the type `["object", "null"]` a model wrote `null`. That came back as `{}`, which lacked a required
key, or in Mistral's format as no call at all.

**Cause.** The tool's own `type` replaced the grammar's `object`, but only an object is read as arguments.

**Fix.** Both types now apply, from version 3 of the rules. An earlier generation ends such an answer in `model_error`.

**Test.** `test_a_call_s_arguments_are_an_object_even_if_its_schema_allows_more`. Cost: under a grammar, a tool whose
parameters can be no object gets a 400.
