# OpenAI's stream helper for Node kept only the last piece of the thinking

Tried, undone, and then fixed. Found by an independent tester, a model: part `clients`, script `node-helper-keeps-last-thought.py`.

**Cause.** The helper overwrites each field of a delta that it does not know.

**Tried.** The helper takes a choice's `message` in place of what it has gathered. So with
[a patch](../../experiments/node_marks_and_restated_thinking.patch), the first chunk after thinking also had the message so far.
But the helper appends deltas to that very object, so the chunk had changed when `toReadableStream()` passed it on. A second helper then
gathered `1212 euros` for `12 euros`. A tester, a model, found that: `fixes-text`, `relayed-node-stream-repeats-text.py`.

**Weighed.** One delta with all the thinking would stop it from streaming. Deltas that repeat it would break listeners that join them.
A whole `message` in the last chunk was not tried: it would replace the text and calls that the helper has gathered and parsed.

**Tests.** `test_the_stream_helper_for_node_gathers_all_the_thinking` is expected to fail.
`test_a_stream_that_node_s_helper_passes_on_has_its_text_once` fails with the patch. Both use real processes.

**Fixed later,** by the last option. For this helper, which names itself in a header, the last chunk has the whole `message` and an empty delta. So nothing is
appended to that object, and the helper parses calls and JSON from the message when it finishes. Both tests pass, as does
`test_the_stream_helper_for_node_gathers_the_whole_answer_and_its_ids`. The first had come to expect another script's text, which its mark had hidden.
The cost is that such an answer is sent twice, and kept until it ends.
