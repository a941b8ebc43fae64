"""Of two parallel calls the second is malformed. The answer finishes with `tool_calls`, and has only the first.

--control writes the second one properly.
"""
import calls
import tiny

second = '{"name": "book", "arguments": {"entry": "credit Bob"}}'
second = second if tiny.CONTROL else second.replace('{"entry"', '"entry"')
got = calls.ask(['<tool_call>{"name": "book", "arguments": {"entry": "debit Ann"}}</tool_call>', f"\n<tool_call>{second}</tool_call>"], "book", ["entry"])
bad = [api for api, (is_sound, answer) in got.items() if is_sound and str(answer).count(": 'call_") < 2]
tiny.finish(not bad, f"APIs that call the answer sound with one call of two: {bad}; the chat has {got['chat'][1]}")
