# The balancer never used a gateway that had a new address

Found by an independent tester, a model: `deploy`, `balancer-ignores-replaced-gateway.py`.

**How it showed.** After a lost gateway was replaced under its name, the installer said that the balancer needed no
restart.

**Cause.** HAProxy resolves names only when it starts or reloads, and no file had changed.

**Fix.** The balancer's installer always reloads it.

**Tests.** `test_a_service_restarts_only_for_what_it_does_not_read_again` in `tests/deploy/test_installers.py`.

**Cost.** One reload in each run. A new address is still not followed until that installer runs.
