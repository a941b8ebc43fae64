"""Replaces stop-token-makes-a-draft-call.py, which demands that late thinking comes back as content. After a full stop it may
now come back apart, and then never reaches the parser of calls. So this also asks after a colon, where it is still content.
No answer may have a call, whatever its finish reason. --control gives the tag as a stop string."""
import tiny

pieces = ["Let me see.", "<think>", "I could write ", "<tool_call>", '{"name": "drop_table", "arguments": {"table": "users"}}',
          "</tool_call>", " but that would lose data.", "</think>", "I will not drop it."]
url = tiny.up(tiny.plan(tiny.scripted("m", pieces, tiny.HERMES)))
schema = {"type": "object", "properties": {"table": {"type": "string"}}, "required": ["table"], "additionalProperties": False}
asked, made = [{"role": "user", "content": "hello"}], []
for lead, strict in [(lead, strict) for lead in ("Let me see.", "Let me see:") for strict in (False, True)]:
    if lead != pieces[0]:
        pieces[0] = lead
        assert not (done := tiny.run("load", tiny.plan(tiny.scripted("colon", pieces, tiny.HERMES))))[0], done
    tool = {"name": "drop_table", "strict": strict}
    bodies = {
        "chat/completions": dict(messages=asked, max_tokens=40, tools=[{"type": "function", "function": tool | {"parameters": schema}}]),
        "responses": dict(input=asked, max_output_tokens=40, tools=[tool | {"type": "function", "parameters": schema}]),
        "messages": dict(messages=asked, max_tokens=40, tools=[tool | {"input_schema": schema}]),
    }
    status, whole = tiny.post(url, bodies["chat/completions"] | {"temperature": 0})
    message = whole["choices"][0]["message"]
    forms = [(None, "".join(pieces))] + [("".join(pieces[2:-2]), lead + pieces[-1])] * lead.endswith(".")
    assert (message.get("reasoning"), message["content"]) in forms and whole["choices"][0]["finish_reason"] == "stop", whole
    for api, body in bodies.items():
        as_text = {"stop_sequences" if api == "messages" else "stop": ["</tool_call>"]}
        stop = as_text if tiny.CONTROL else {"stop_token_ids": [259 + pieces.index("</tool_call>")]}
        status, answer = tiny.post(url, body | stop | {"temperature": 0}, f"/v1/{api}")
        assert status == 200, answer
        end = answer.get("stop_reason") or answer.get("status") or answer["choices"][0]["finish_reason"]
        print(lead, api, strict, end, said := answer.get("content") or answer.get("output") or answer["choices"][0]["message"])
        made += [(lead, api)] * ("'name': 'drop_table'" in str(said))
tiny.finish(not made, f"the draft became a sound call in {made}")
