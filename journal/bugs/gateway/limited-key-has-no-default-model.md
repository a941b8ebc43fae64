# A key with `models` could not use its listed default, and was told of other models

Found by an independent tester, a model: `limited-key-has-no-default-model.py`.

**Invariant.** A key's default model is the first that `/v1/models` lists for it, and no error names a model that it may not use.

**How it showed.** A request with no `model` got a 403 that named a hidden model, and a mistyped name got a 404 that listed them all.
A forbidden model that was down gave a 503 after 10 s.

**Cause.** Routing knew nothing of grants, which were checked only once a ring had been chosen.

**Fix.** The default and the listed names come from the key's own models, and a forbidden model is refused before any wait.

**Tests.** `test_a_key_gets_only_its_models_and_is_told_of_no_other` and `test_a_forbidden_model_is_refused_at_once_while_it_is_down`. The script passes.

**Cost.** None.
