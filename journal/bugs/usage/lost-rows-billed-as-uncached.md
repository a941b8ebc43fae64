# Rows that were lost with a head were billed as uncached

It was a known issue of 0.9.0. It came with [an earlier fix](own-prefill-billed-as-cached.md).

**How it showed.** Rows were sent and never ran, and another request computed them before the replay. They were in neither `rows` nor `cached_tokens`.

**Cause.** The gateway took every row that a head had sent for the request's own.

**Fix.** It does so only among the rows that the new head inherited. The ledger also bills as cached whatever no attempt ran.

**Tests.** `test_rows_that_were_lost_unrun_and_then_found_cached_are_billed_as_cached`, `test_a_replay_takes_off_only_the_rows_that_its_head_cannot_vouch_for`.

**Cost.** A delivery has `n`, since a prompt's further choices skip all of it.
