"""Of two parallel calls only the second has a result, as when a user interrupts a tool loop. In all three APIs the model
then reads it as the first call's result.

--control sends an empty result for the other call.
"""
import json
import tiny

url = tiny.up(tiny.plan(tiny.model("m", tiny.random_weights(1), tiny.HERMES)))
CALLS, SCHEMA = {"call_1": {"who": "Ann"}, "call_2": {"who": "Bob"}}, {"type": "object", "properties": {"who": {"type": "string"}}}
FIRST, LAST = ({"role": "user", "content": text} for text in ("What do Ann and Bob owe?", "Stop. Who owes what so far?"))


def answers(done):
    results = [(i, "owes 900" * (i == done)) for i in CALLS if i == done or tiny.CONTROL]
    functions = {i: {"name": "debt", "arguments": json.dumps(a)} for i, a in CALLS.items()}
    bodies = {
        "chat/completions": dict(max_tokens=60, tools=[{"type": "function", "function": {"name": "debt", "parameters": SCHEMA}}], messages=[
            FIRST, {"role": "assistant", "tool_calls": [{"id": i, "function": f} for i, f in functions.items()]},
            *({"role": "tool", "tool_call_id": i, "content": t} for i, t in results), LAST]),
        "responses": dict(max_output_tokens=60, tools=[{"type": "function", "name": "debt", "parameters": SCHEMA}], input=[
            FIRST, *({"type": "function_call", "call_id": i, **f} for i, f in functions.items()),
            *({"type": "function_call_output", "call_id": i, "output": t} for i, t in results), LAST]),
        "messages": dict(max_tokens=60, tools=[{"name": "debt", "input_schema": SCHEMA}], messages=[
            FIRST, {"role": "assistant", "content": [{"type": "tool_use", "id": i, "name": "debt", "input": a} for i, a in CALLS.items()]},
            {"role": "user", "content": [{"type": "tool_result", "tool_use_id": i, "content": t} for i, t in results]}, LAST]),
    }
    for api, body in bodies.items():
        status, answer = tiny.post(url, body | {"seed": 5, "ignore_eos": True}, f"/v1/{api}")
        assert status == 200 or (status == 400 and not tiny.CONTROL), answer
        yield api, status == 200 and (answer.get("choices") or answer.get("content") or answer["output"][-1]["content"])
    yield "tokenize", tiny.post(url, bodies["chat/completions"], "/tokenize")[1].get("tokens")


ann, bob = dict(answers("call_1")), dict(answers("call_2"))
same = [api for api in ann if ann[api] and ann[api] == bob[api]]
tiny.finish(not same, f'"Ann owes 900" and "Bob owes 900" are the same to: {same}')
