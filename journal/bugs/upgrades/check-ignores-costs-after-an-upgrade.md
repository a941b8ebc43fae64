# After an upgrade, `check --hosts` predicted no goodput

Found by an independent tester, a model: part `t-loader`, script `check-ignores-costs-after-upgrade.py`.

**How it showed.** With a Llama model that an earlier release had loaded, it asked for `--hosts` while the model runs.

**Cause.** Running stages' costs counted only for the same pin but for its digests, and a pin holds the version of the
arithmetic.

**Fix.** The arithmetic is left out of that comparison. The back end, shape and settings must still match.

**Test.** `test_a_check_has_the_running_stages_costs_after_an_upgrade_too` in `tests/loader/test_requests.py`.

**Cost.** The forecast uses the old release's speed.
