"""The model writes two calls, and one lacks `<tool_call>` but has `</tool_call>`.

It is the second, or with --first the first. --control leaves out a brace instead.
"""

import sys

import rig as rigs
import scripted


def scenario(rig):
    calls = [
        f'<tool_call>\n{{"name": "book", "arguments": {{"entry": "{entry}"}}}}\n</tool_call>\n'
        for entry in ("debit Ann", "credit Bob")
    ]
    at = 0 if "--first" in sys.argv else 1
    calls[at] = calls[at].replace("{" if rigs.CONTROL else "<tool_call>", "", 1)
    rig.boot()
    scripted.load(rig, calls)
    tool = {"name": "book", "parameters": {"type": "object"}}
    asked = [{"role": "user", "content": "hello"}]
    bodies = {
        "chat/completions": {"messages": asked, "tools": [{"function": tool}]},
        "responses": {"input": asked, "tools": [{"type": "function", **tool}]},
        "messages": {
            "messages": asked,
            "max_tokens": 40,
            "tools": [{"name": "book", "input_schema": tool["parameters"]}],
        },
    }
    sound = []
    for api, body in bodies.items():
        status, answer = rigs.post(rig.address("gw1"), body | {"temperature": 0}, path=f"/v1/{api}")
        assert status == 200, answer
        choice = answer.get("choices", [answer])[0]
        end = choice.get("stop_reason") or choice.get("status") or choice["finish_reason"]
        print(api, end, choice.get("content") or choice.get("output") or choice["message"])
        sound += [api] * (end in ("tool_calls", "tool_use", "completed"))
    return (bool(sound), f"half of the pair passes for a sound answer in {sound}")


rigs.main(scenario)
