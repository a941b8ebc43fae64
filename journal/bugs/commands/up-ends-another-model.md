# `up PLAN` retired a model that the operator had loaded

**Found by** an independent tester, a model (`operator`: `up-ends-another-model.py`).

**How it showed.** With its own model unloaded, `up` replaced the only other one, on other hosts.

**Cause.** It passed `--replace` whenever one model was live.

**Fix.** It does so only if the history shows that model to be the last that `up` loaded.

**Tests.** `tests/cli/test_up_beside_other_models.py`.

**Cost.** `up` is refused if its plan needs the hosts of such a model.
