# A stop token that a grammar needed was barred

Found by an independent tester, a model: part `fixes-text`, scripts `stop-token-leaves-no-token.py` and `closing-tag-as-stop-token-is-barred.py`. It came with this round's fixes.

**How it showed.** With a strict tool, the model had to spell `</tool_call>` in pieces, and went on. With `}` under a schema, the request got 500.

**Cause.** [The fix for cut JSON](stop-token-cuts-json.md) barred stop tokens until the whole grammar was complete.

**Fix.** The closing tag is allowed where a grammar of calls takes it and not the opening one, which rules out a free string.
An `enum` or `pattern` that spells that very tag [could still be cut](stop-token-cut-an-enum.md) by it. Options that leave no token get a 400.

**Tests.** `test_a_call_s_closing_tag_may_be_a_stop_token` and `test_a_stop_token_that_a_schema_needs_gets_400`, on real processes.
