# A returned host was shown nowhere

Found by an independent tester, a model: `page`, entry 5, which has steps but no script.

**How it showed.** A host that came back after a takeover did not appear until it was a standby again.

**Cause.** Only the plan's standbys were listed.

**Fix.** A note names it while it waits. The tester's guess that loads restart the wait was not checked.

**Tests.** `test_a_host_that_has_returned_is_shown_while_it_waits_to_be_a_standby`.

**Cost.** None.
