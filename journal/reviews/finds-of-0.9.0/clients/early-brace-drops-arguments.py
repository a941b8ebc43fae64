"""A call whose arguments have one brace too many is returned as sound, without all that follows the brace.

--control leaves that brace out.
"""
import calls
import tiny

got = calls.ask(["<tool_call>", '{"name": "delete_rows", "arguments": {"table": "users"' + "}" * (not tiny.CONTROL),
                 ', "where": "id = 7"}}', "</tool_call>"], "delete_rows", ["table", "where"])
bad = [api for api, (is_sound, answer) in got.items() if is_sound and "id = 7" not in str(answer)]
tiny.finish(not bad, f"APIs that tell the client to run the call with no `where`: {bad}; the chat has {got['chat'][1]}")
