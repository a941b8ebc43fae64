"""A continued message ends in `<tool_call>`, and the model writes the rest and ends its answer.

With --control nothing is continued, and the model writes the marker too.
"""

import rig as rigs
import scripted


def scenario(rig):
    rig.boot()
    rest = ['{"name": "book", "arguments": {}}', "\n</tool_call>"]
    scripted.load(rig, ["<tool_call>\n"] * rigs.CONTROL + rest)
    body = {
        "messages": [{"role": "user", "content": "hello"}],
        "tools": [{"function": {"name": "book", "parameters": {"type": "object"}}}],
        "temperature": 0,
    }
    if not rigs.CONTROL:
        body["messages"].append({"role": "assistant", "content": "<tool_call>\n"})
        body["continue_final_message"] = True
    status, answer = rigs.post(rig.address("gw1"), body, path="/v1/chat/completions")
    assert status == 200, answer
    [choice] = answer["choices"]
    return choice["finish_reason"] == "length", f"{choice['finish_reason']}: {choice['message']}"


rigs.main(scenario)
