# `up` put the old weights back after the upgrade from 0.5.0

Found by an independent tester, a model: part `operator`, script `up-after-upgrade-reloads-old-weights.py`.

**How it showed.** 0.5.0 ran `up v7.toml` and then `load v8.toml`. The same `up v7.toml` under a later release
loaded v7 over v8.

**Cause.** The digest in `up.json` covers parsed defaults, and 0.6.0 added two settings and changed two defaults.

**Fix.** `up` also accepts the digests that 0.5.0 could have stored for the same file. A bare `up` never loads the
example over a live load, whatever the digest.

**Test.** `test_a_plan_is_known_by_the_digest_that_0_5_0_stored_for_it`, whose digests were made by 0.5.0.

**Cost.** A changed example is no longer taken up by a bare `up` on a used folder.
