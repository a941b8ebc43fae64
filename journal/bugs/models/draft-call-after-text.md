# A draft call became a real one if text came before the thinking

Found by an independent tester, a model, in the part `models`: `draft-call-after-preamble.py`.

After `Well.<think>`, a call that the model then rejected was returned as `tool_calls`. The parser and the grammar
looked for thinking only at the very start. Both now follow the tags through all of the content.

Tests: `test_calls_are_told_from_content`, one of whose cases had asserted the old result, and
`test_a_strict_tool_leaves_thinking_free_and_holds_the_call_after_it`. Cost: a model that only mentions `<think>`
made no call until it closed the tag: see [bugs/models/mention-of-think.md](mention-of-think.md).
