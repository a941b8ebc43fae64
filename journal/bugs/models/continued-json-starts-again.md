# A continued answer under a schema began its JSON again

Found by an independent tester, a model: part `models`, script `continued-json-starts-again.py`.

**How it showed.** The message became `{"town": {"town": "Lund", "rain": true}`, with `stop`.

**Cause.** A grammar sees only the tokens after the prompt.

**Fix.** Continuing a message gets a 400 with a schema or a required call. The latter would have begun inside a cut call, or inside thinking.
Advancing the grammar over the text would be a new feature.

**Tests.** `test_json_under_a_schema_cannot_be_continued` and `test_a_required_call_cannot_continue_thinking`.

**Cost.** Plain text could be continued with a required call, and now cannot.
