# Nothing bounded how often one request could crash a stage

Found by a model, as tester, beside [a stack that overflowed](../models/long-prompt-overflows-a-stack.md).

One prompt crashed a stage ten times in 130 s, with neither an answer nor an error. Every second crash emptied every tenant's cache.

**Cause.** A head knew only that an epoch had ended, and ran the same rows again. The keeper took a second crash for a sign of bad memory.

**Fix.** A stage notes in its shared memory which step it is computing. If it dies there by SIGSEGV, SIGABRT, SIGILL, SIGFPE or an
unexpected exception, its agent names those batches to the head, and keeps the stage's memory, which the next process verifies. The head gives each of
their requests a strike. From two strikes on, suspects run in up to four steps of their own. A request ends in `model_error` when a stage
crashes on its rows alone, for at least its third strike. Strikes are forgotten after ten minutes with no crash.

A kill, SIGBUS and a failed checksum give no strike, since they say nothing about a request.

**A second tester,** also a model, retried the request after each 500, and nobody else got an answer in 100 s. Each repeat crashed the stage again,
and the crashes raised its back-off to 10 s. The head now ends a tenant's repeats of that prompt at once, and such crashes add no back-off
(`test_a_repeat_of_a_fatal_prompt_ends_with_no_crash_for_its_own_tenant_only`, `test_only_a_crash_on_no_request_s_rows_delays_the_next_start`).
Each different fatal prompt still costs every ring that it reaches three to five restarts of a stage.

**A healthy host was replaced.** That tester also saw a second fatal prompt make the loader move the stage to a standby, which lost the cache
(`crash-probe-changes.py standby`). Each restart was a short stop of that host, and counted for at least 0.5 s, though three took 0.17 s.

- The head now counts the crashes that come again on the same rows of a request, in the optional `RingReport.repeated_crashes`. When that rises, the loader
  clears the ring's short stops. A stop also counts only from the end of the one before, so the report comes before they can add up to 4 s.
- Excusing every crash on rows was not chosen, nor every crash that ends a request. A host with a bad processor would then keep its place for ever.
  For the same reason the count stands still once eight requests have ended this way with no answer finished between them.
- On real processes the third fatal prompt moved the stage. Now twelve move nothing, and the cache stays (one run each). The tests are in
  `tests/health/test_crashes.py` and `tests/head/test_suspects.py`.
- The cost: a client that keeps sending fatal prompts also hides another host's short stops. A loader of 0.14.0 ignores the count.

**Not chosen.** Ending all the requests of the third fatal step would end innocent streams, which replay in the same batches. Asking the
agent which steps the stage held is not exact either: it holds up to three, and may not have said that the first is done.

**Tests.** `test_a_request_that_keeps_crashing_a_stage_ends_alone_and_empties_no_cache` on real processes, and
`test_only_the_stream_that_crashes_a_stage_ends`, which finds one stream of 50 in five crashes at most.

**Cost.** Two stores for each layer. A host whose processor crashes a lone request's steps three times ends that request.

**The excuse was too wide.** At first any finished answer renewed it. A tester, a model, gave one host a back end that crashed on long prompts (`bad-host-ends-sound-requests.py`): 173 sound requests got 500s
beside an idle standby, where 0.14.0 moves the stage in 4 s. Now only the first eight ended requests are excused, until ten minutes pass with no crash
(`test_a_host_that_crashes_only_on_long_prompts_is_not_excused_for_ever`). The script's stage now moves after 7 s, but 24 requests fail first, so it still exits with 1. In one of a later tester's three runs the stage had not moved after 71 s and 10 errors, which was not traced. And more fatal prompts than that spend a standby again, which is a known issue.
Only a move can tell the two cases apart. Excusing again once the crashes have followed the stage was not built.
