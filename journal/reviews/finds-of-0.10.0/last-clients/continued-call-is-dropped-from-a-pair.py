"""The model writes two calls. `max_tokens` cuts the first, and the client sends the answer back.

With --control the first request has room for both.
"""

import rig as rigs
import scripted
import sdk

PIECES = [
    "<tool_call>",
    '\n{"name": "book", "arguments": {"entry": "debit Ann"}}',
    "\n</tool_call>\n",
    '<tool_call>\n{"name": "book", "arguments": {"entry": "credit Bob"}}\n</tool_call>',
]
TOOLS = [{"name": "book", "input_schema": {"type": "object"}}]


def scenario(rig):
    rig.boot()
    http = sdk.anthropic.DefaultHttpxClient(trust_env=False)
    url = f"http://{rig.address('gw1')}"
    client = sdk.anthropic.Anthropic(base_url=url, api_key="none", http_client=http)
    messages = [{"role": "user", "content": "Move 5 euros from Ann to Bob."}]
    how = {"model": "m", "tools": TOOLS, "extra_body": {"temperature": 0}}
    scripted.load(rig, PIECES, also={">": 1})
    answer = client.messages.create(messages=messages, max_tokens=20 if rigs.CONTROL else 1, **how)
    if answer.stop_reason == "max_tokens":
        print("cut:", [block.to_dict() for block in answer.content])
        messages.append({"role": "assistant", "content": answer.content})
        answer = client.messages.create(messages=messages, max_tokens=20, **how)
    made = [block.input["entry"] for block in answer.content if block.type == "tool_use"]
    return answer.stop_reason == "tool_use" and len(made) < 2, f"{answer.stop_reason}: {made}"


rigs.main(scenario)
