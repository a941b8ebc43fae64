# Another model's load wiped a canary's comparison

Found by an independent tester, a model: `page`, entry 3, which has steps but no script.

**How it showed.** After one request to a second model, both lines of the first became "before the canary".

**Cause.** All models shared one newest generation.

**Fix.** Each model has its own, and its own window.

**Tests.** `test_another_model_s_load_leaves_a_canary_s_comparison_alone`.

**Cost.** None.
