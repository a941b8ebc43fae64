# Under a response format, calls and JSON were confused

Found by an independent tester, a model, in the part `models`: `llama3-call-escapes-strict-schema.py`. The same
tester suspected the converse.

With Llama 3.1's format and `json_object`, a strict tool got `"all of it"` for an integer. That format has no marker,
so the grammar's branch for answers took any call, and the parser then read it as one. The parser also took valid
answers for calls: any object whose `name` was a tool's, and Mistral's marker inside a string.

An answer now cannot have both a tool's name and `parameters`, and under a schema the parser takes only what begins
as the grammar's calls do. My first fix allowed no call with spaces in it: the lexer takes the longest match, and the
answer's colon took its space with it. Calls now use the same marks.

Tests: `test_with_no_marker_what_looks_like_a_call_keeps_to_its_tool` and
`test_an_answer_in_json_is_never_read_as_a_call`. Cost: that one shape of answer, and a rise of `RULES`.
