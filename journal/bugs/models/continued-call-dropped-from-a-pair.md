# After a continued call, the next one passed for the whole answer

Found by an independent tester, a model: part `last-clients`, script `continued-call-is-dropped-from-a-pair.py`.

**How it showed.** An answer was cut in the first of two calls, and continued. The rest of that call came as text, and the second came alone with `tool_use`.

**Cause.** [An earlier fix](continued-call-finished-with-length.md) kept the rest of a continued call from counting as malformed, even if other calls followed.

**Fix.** A call that follows such a rest makes the answer finish with `length`. That holds for Mistral's formats too, which have no closing marker.

**Test.** `test_a_later_call_does_not_pass_for_all_calls_if_the_first_was_continued`, on real processes. It fails without the fix.

**Cost.** In Mistral's formats, so does any call after a continued text that mentions `[TOOL_CALLS]`.
