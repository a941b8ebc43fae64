# The manual's `lm_eval` command got a 401

Found by an independent tester, a model: `user`, `scoring-snippet-sends-no-key.py`.

**How it showed.** The command for scoring a held canary failed on any gateway with API keys.

**Cause.** `lm_eval`'s `header` replaces its `Authorization` header.

**Fix.** The command puts the key in `header`, and the guide says that `lm_eval` prints it.

**Tests.** The tester's script, which reads the guide. The project has none, since only the manual changed.

**Cost.** None.
