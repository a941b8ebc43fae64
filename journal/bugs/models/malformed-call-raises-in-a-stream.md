# A malformed call raised in Anthropic's stream helper

A lead of an independent tester, a model: part `clients`.

**How it showed.** `messages.stream()` raised `ValueError`, so its caller never saw `max_tokens`.

**Cause.** The helper parses each part of a call's input, and the stream passed on whatever the model wrote.

**Fix.** `/v1/messages` sends the input when the call ends, just as the whole answer has it.

**Tests.** `test_a_malformed_call_comes_whole_through_anthropic_s_stream`.

**Cost.** In that API, arguments come in one piece.
