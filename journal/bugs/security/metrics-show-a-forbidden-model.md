# A key with `models` saw other models' generations in `/metrics`

Found by an independent tester, a model: `metrics-show-a-forbidden-model.py`.

**Invariant.** Without `monitor`, a key's page has no line of a model that it may not use.

**How it showed.** 47 lines had the requests, refusals and latency of a forbidden model's generation.

**Cause.** The lines of generations never asked the grant.

**Fix.** The tally remembers each generation's model for as long as it keeps its counts, and the page filters by it.

**Test.** `test_a_key_sees_no_generation_of_another_model_even_once_it_has_ended`. The script passes.

**Cost.** None.
