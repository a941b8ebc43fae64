"""The model writes two framed calls, and the second lacks its first brace. All three APIs report a sound answer with only the
first call. --xml writes the second in Qwen3-Coder's way instead. --control leaves out the arguments' brace, which gives `length`."""
import sys
import tiny

second = '"name": "book", "arguments": {"entry": "credit Bob"}}'
if "--xml" in sys.argv:
    second = "<function=book>\n<parameter=entry>\ncredit Bob\n</parameter>\n</function>"
if tiny.CONTROL:
    second = '{"name": "book", "arguments": "entry": "credit Bob"}}'
pieces = ['<tool_call>\n{"name": "book", "arguments": {"entry": "debit Ann"}}\n</tool_call>', f"\n<tool_call>\n{second}\n</tool_call>"]
url = tiny.up(tiny.plan(tiny.scripted("m", pieces, tiny.HERMES)))
schema, asked, sound = {"type": "object"}, [{"role": "user", "content": "hello"}], []
for api, body in {
    "chat/completions": dict(messages=asked, tools=[{"type": "function", "function": {"name": "book", "parameters": schema}}]),
    "responses": dict(input=asked, tools=[{"type": "function", "name": "book", "parameters": schema}]),
    "messages": dict(messages=asked, max_tokens=40, tools=[{"name": "book", "input_schema": schema}]),
}.items():
    status, answer = tiny.post(url, body | {"temperature": 0}, f"/v1/{api}")
    assert status == 200, answer
    end = answer.get("stop_reason") or answer.get("status") or answer["choices"][0]["finish_reason"]
    print(api, end, answer.get("content") or answer.get("output") or answer["choices"][0]["message"])
    sound += [api] * (end in ("tool_calls", "tool_use", "completed"))
tiny.finish(not sound, f"half of the pair passes for a sound answer in {sound}")
