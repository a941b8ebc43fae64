# A bucket's settings were mixed up, or ended in a panic

**Found by** an independent tester, a model (`outside`: `url-keys-are-mixed-with-the-environment.py` and
`endpoint-without-scheme-panics.py`).

**How it showed.** Right keys in a URL got 403 beside `AWS_SESSION_TOKEN` or `AWS_SKIP_SIGNATURE`. An endpoint with no scheme gave
a Rust panic, and `--json` no JSON.

**Cause.** Only the two keys overrode the environment. A panic is no `Exception`.

**Fix.** A URL's keys are given as a whole credential. The usual mistakes are refused by the variable's name, and any other panic
becomes an error.

**Tests.** `test_a_bucket_gives_only_the_model_and_vouches_for_a_manifest` and `test_a_malformed_setting_is_named` in
`tests/weights/test_pinning.py`.

**Cost.** None.
