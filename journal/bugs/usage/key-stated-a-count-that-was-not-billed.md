# A keyed request with `n` stated cached tokens that were not billed

Found by an independent tester, a model: `fixes-bills`, `unanswered-key-states-a-count-that-is-not-billed.py`.

**How it showed.** A key was bound after its client had left, and the host restarted. The resend, with `n` = 2, stated
1,600 cached tokens and was billed none.

**Cause.** [A fix](resend-stated-another-count.md) always stated the key's count, but told the ledger of it only for a
single choice.

**Fix.** `settle_cached` spreads a bound key's count over the request's prompts.

**Tests.** `test_the_ledger_is_told_a_bound_key_s_count_for_several_choices`.

**Cost.** None.
