# `--amend --keep-hosts` moved a canary

Found by an independent tester, a model: `rollouts`, `amend-keep-hosts-moves-canary.py`.

**How it showed.** An amendment of one limit moved a canary from its own host to the main generation's, and
exited 0.

**Cause.** `--keep-hosts` asked for the rings in service, which leave canaries out, but an amendment changes the
newest load.

**Fix.** With `--amend` it asks for the newest load's hosts.

**Tests.** `test_an_amendment_keeps_the_hosts_of_the_load_it_amends` in `tests/cli/test_keep_hosts.py` checks
the question that is asked. The tester's script shows the hosts.

**Cost.** Not measured.
