# `reference` broke a response over several lines

Found by an independent tester, a model: `reference-breaks-a-response-over-lines.py`.

**How it showed.** With `--api messages`, 3 bodies gave 9 lines. **Cause.** A call's `input` is the model's own JSON, with its line breaks.

**Fix.** The command prints them as spaces. **Test.** `test_the_reference_prints_one_line_for_a_call_with_line_breaks`. The script passes. **Cost.** None.
