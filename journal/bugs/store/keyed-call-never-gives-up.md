# A change that was under way when the lead was lost got 504 for ever

A model found it, as tester of 0.14.0.

**How it showed.** With PostgreSQL stopped, the control API said `still_running` for all 90 s watched, so `Control` never gave up or tried another loader.

**Cause.** A link becomes patient once it has sent a change.

**Fix.** A call with a key stays impatient, since its caller can repeat it anywhere. It gets 503 after 6 s with no leader.

**Tests.** `test_a_keyed_call_gives_up_once_no_loader_leads`.
