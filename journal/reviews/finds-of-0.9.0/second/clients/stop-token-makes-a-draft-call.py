"""After some text the model thinks, drafts a call, decides against it, and answers. With `</tool_call>` in
`stop_token_ids`, all three APIs tell the client to run the draft. --control gives the same tag as a stop string."""
import tiny

pieces = ["Let me see.", "<think>", "I could write ", "<tool_call>", '{"name": "drop_table", "arguments": {"table": "users"}}',
          "</tool_call>", " but that would lose data.", "</think>", "I will not drop it."]
url = tiny.up(tiny.plan(tiny.scripted("m", pieces, tiny.HERMES)))
schema = {"type": "object", "properties": {"table": {"type": "string"}}, "required": ["table"], "additionalProperties": False}
asked, made = [{"role": "user", "content": "hello"}], []
for strict in (False, True):
    tool = {"name": "drop_table", "strict": strict}
    bodies = {
        "chat/completions": dict(messages=asked, max_tokens=40, tools=[{"type": "function", "function": tool | {"parameters": schema}}]),
        "responses": dict(input=asked, max_output_tokens=40, tools=[tool | {"type": "function", "parameters": schema}]),
        "messages": dict(messages=asked, max_tokens=40, tools=[tool | {"input_schema": schema}]),
    }
    status, whole = tiny.post(url, bodies["chat/completions"] | {"temperature": 0})
    assert whole["choices"][0]["message"]["content"] == "".join(pieces) and whole["choices"][0]["finish_reason"] == "stop", whole
    for api, body in bodies.items():
        as_text = {"stop_sequences" if api == "messages" else "stop": ["</tool_call>"]}
        stop = as_text if tiny.CONTROL else {"stop_token_ids": [259 + pieces.index("</tool_call>")]}
        status, answer = tiny.post(url, body | stop | {"temperature": 0}, f"/v1/{api}")
        assert status == 200, answer
        end = answer.get("stop_reason") or answer.get("status") or answer["choices"][0]["finish_reason"]
        print(api, strict, end, said := answer.get("content") or answer.get("output") or answer["choices"][0]["message"])
        made += [api] * (end in ("tool_calls", "tool_use", "completed") and "'name': 'drop_table'" in str(said))
tiny.finish(not made, f"the draft became a sound call in {made}")
