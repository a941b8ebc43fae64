# `drill` takes a model's URL for a path

Still open, and no fix was tried. A tester of 0.8.0, a model, saw it once (part `guards`).

**How it shows.** `drill PLAN` exits with 1, since `up` cannot read `run/http:/127.0.0.1:PORT/config.json`.

**Cause.** `Drill` writes its own plans with `Path(plan.model)`, which drops a slash.

**Test.** `test_a_drill_loads_its_plan_s_url` is expected to fail.
