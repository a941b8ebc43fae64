# The arithmetic changed between BF16 and float32, and nothing said so

Found by two independent testers, both models: in the check of 0.12.0, and by `training-example-switches-to-float32.py`.

**How it showed.** Loading `plan show`'s output for a generation from before 0.12.0 turned float32 into BF16. The training example
turned BF16 into float32, and doubled the cache.

**Cause.** `precision = "auto"` follows `config.json`, which did not count before 0.12.0. The example saved BF16 tensors, but
`save_pretrained` wrote the trainer's own `dtype` there.

**Fix.** The loader compares each load's precision with the last one's. If the weights and settings are the same, it refuses the change
until the plan states a precision, or the command has `--force`. With other weights, the result has a note. The example saves the
right `dtype`, and prints notes.

`plan show` does not print the precision. A plan with it would have other settings, so it could neither amend nor join the running
load, and no manifest would match it.

**Test.** `test_a_change_of_precision_that_the_plan_does_not_ask_for_is_noted_or_refused`.
