# Four small slips in reading answers

Found by an independent tester, a model: part `clients`, leads from reading the code.

With `parallel_tool_calls` false, a malformed first call was forgotten once two sound ones followed. The parser now keeps what it
knew when the second began (`test_a_malformed_first_call_shows_though_only_one_call_is_allowed`).

Continued thinking lost the line breaks at its cut, which were taken for a tag's. They now stay
(`test_continued_thinking_keeps_the_line_breaks_at_its_cut`).

With `skip_special_tokens` false, `<|python_tag|>` made Llama's call content. With tools it now stays silent
(`test_a_grammar_lets_llama_begin_a_call_with_its_silent_marker`).

The 400 for options that allow no token had no `param`. It names `stop_token_ids`
(`test_a_stop_token_that_a_schema_needs_gets_400`).
