# The Node example ended a stream early with no error

Found by an independent tester, a model: `clients`, `node-example-ends-stream-early.py`.

**How it showed.** Text with `data: [DONE]` between two U+2028 ended the stream.

**Cause.** With the flag `m`, JavaScript's patterns end a line there too.

**Fix.** All three patterns end lines at a line feed alone.

**Tests.** `test_an_answer_s_text_is_never_taken_for_a_line_of_the_stream` in `tests/client/test_leaving.py`.

**Cost.** None.
