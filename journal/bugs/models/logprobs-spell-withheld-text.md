# Log probabilities spelled hidden thinking and stop strings

Found by two independent testers, which are models: `logprobs-show-hidden-thinking.py` of part `models`, and `logprobs-spell-withheld-text.py` of part `clients`.

**How it showed.** The tokens in `logprobs` held all that the content left out.

**Cause.** A token's note was written before its text was judged.

**Fix.** A note waits for its token's text, and is cut to the part that is sent. The same goes for `stop_token_ids`.

**Tests.** `test_log_probabilities_spell_just_the_content`. `tests/api/test_text_on_a_ring.py` has it on real processes.

**What failed.** At first half a character's note waited too. An existing test objected, rightly: that half is not withheld.
