# A schema's impossible optional part ended an answer in 500

A lead of an independent tester, a model: part `t-clients`, from random requests, with no script.

**How it showed.** With an optional key whose `pattern` and `minLength` exclude each other, the model could write the key, and then
nothing but spaces. The answer ended in `model_error`, `NoExtensionBias`.

**Cause.** A part that nothing fits is left out of a grammar, but nobody asked whether several demands on one string or key can all be met.

**Fix.** From version 4, llguidance is asked about each such combination by itself. If a required part is impossible, the request gets 400.

**Test.** `test_an_optional_part_that_nothing_fits_leads_into_no_dead_end`.

**What failed.** My first test passed without the fix, since the dead end comes only after 24 spaces.

**Cost.** About 4 ms for each combination, when a schema is compiled.

**Still open.** The checks stop after about 300, and [their work is bounded](schema-checks-pass-time-limit.md). An earlier generation keeps its grammars.
`test_a_part_that_nothing_fits_is_found_after_hundreds_that_need_a_check` is expected to fail.
