"""The model mentions the marker between two sound calls. Both calls come back whole, but all three APIs say that the answer
was cut. --first has the mention begin a line before a lone call. --control leaves the marker out of the sentence."""
import sys
import tiny

call = '<tool_call>\n{"name": "book", "arguments": {"entry": "%s"}}\n</tool_call>'
marker = "call" if tiny.CONTROL else "<tool_call>"
pieces = [call % "debit Ann", f"\nThe credit needs a {marker} block too.\n", call % "credit Bob"]
if "--first" in sys.argv:
    pieces = [f"Yes.\n{marker} blocks are how I use tools.\n", call % "debit Ann"]
url = tiny.up(tiny.plan(tiny.scripted("m", pieces, tiny.HERMES)))
schema, asked, cut = {"type": "object"}, [{"role": "user", "content": "hello"}], []
for api, body in {
    "chat/completions": dict(messages=asked, tools=[{"type": "function", "function": {"name": "book", "parameters": schema}}]),
    "responses": dict(input=asked, tools=[{"type": "function", "name": "book", "parameters": schema}]),
    "messages": dict(messages=asked, max_tokens=40, tools=[{"name": "book", "input_schema": schema}]),
}.items():
    status, answer = tiny.post(url, body | {"temperature": 0}, f"/v1/{api}")
    assert status == 200, answer
    end = answer.get("stop_reason") or answer.get("status") or answer["choices"][0]["finish_reason"]
    print(api, end, answer.get("content") or answer.get("output") or answer["choices"][0]["message"])
    cut += [api] * (end not in ("tool_calls", "tool_use", "completed"))
tiny.finish(not cut, f"sound calls are reported as cut in {cut}")
