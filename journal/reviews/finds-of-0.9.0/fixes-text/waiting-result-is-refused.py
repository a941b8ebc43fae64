"""Two calls; the second's result comes first, then some text of the user's, then the first's result. All three APIs give
400, though that call of the latest answer is waiting. --control sends the results in the order of the calls."""
import json
import tiny

TEMPLATE = tiny.HERMES.replace("{{ m.content }}", "{{ m.tool_call_id }} {{ m.content }}")
url = tiny.up(tiny.plan(tiny.model("m", tiny.random_weights(1), TEMPLATE)))
CALLS, SCHEMA = {"call_1": {"who": "Ann"}, "call_2": {"who": "Bob"}}, {"type": "object", "properties": {"who": {"type": "string"}}}
FIRST, NOTE = ({"role": "user", "content": text} for text in ("What do Ann and Bob owe?", "In euros, please."))
a, b = sorted(CALLS, reverse=not tiny.CONTROL)
functions = {i: {"name": "debt", "arguments": json.dumps(v)} for i, v in CALLS.items()}
around = lambda result: [result(a), NOTE, result(b)]
bodies = {
    "chat/completions": dict(max_tokens=20, tools=[{"type": "function", "function": {"name": "debt", "parameters": SCHEMA}}], messages=[
        FIRST, {"role": "assistant", "tool_calls": [{"id": i, "function": f} for i, f in functions.items()]},
        *around(lambda i: {"role": "tool", "tool_call_id": i, "content": "900"})]),
    "responses": dict(max_output_tokens=20, tools=[{"type": "function", "name": "debt", "parameters": SCHEMA}], input=[
        FIRST, *({"type": "function_call", "call_id": i, **f} for i, f in functions.items()),
        *around(lambda i: {"type": "function_call_output", "call_id": i, "output": "900"})]),
    "messages": dict(max_tokens=20, tools=[{"name": "debt", "input_schema": SCHEMA}], messages=[
        FIRST, {"role": "assistant", "content": [{"type": "tool_use", "id": i, "name": "debt", "input": v} for i, v in CALLS.items()]},
        *around(lambda i: {"role": "user", "content": [{"type": "tool_result", "tool_use_id": i, "content": "900"}]})]),
}
got = {api: tiny.post(url, body, f"/v1/{api}") for api, body in bodies.items()}
refused = {api: answer["error"]["message"] for api, (status, answer) in got.items() if status != 200}
tiny.finish(not refused, f"refused: {refused}")
