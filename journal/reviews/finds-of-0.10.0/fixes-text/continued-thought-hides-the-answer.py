"""A model with no thinking gets a chat whose last message was cut in another model's thinking.

The request to /v1/messages asks for no thinking. --control says `disabled` outright.
"""

import rig as rigs
import scripted


def scenario(rig):
    rig.boot()
    scripted.load(rig, ["It is", " Paris."])
    thought = {"type": "thinking", "thinking": "They ask about France.\n", "signature": "x"}
    messages = [
        {"role": "user", "content": "What is the capital of France?"},
        {"role": "assistant", "content": [thought]},
    ]
    body = {"model": "m", "messages": messages, "max_tokens": 20, "temperature": 0}
    if rigs.CONTROL:
        body["thinking"] = {"type": "disabled"}
    status, answer = rigs.post(rig.address("gw1"), body, path="/v1/messages")
    assert status == 200, answer
    text = "".join(block.get("text", "") for block in answer["content"])
    billed = answer["usage"]["output_tokens"]
    return text != "It is Paris.", f"{answer['content']}, {answer['stop_reason']}, {billed} tokens"


rigs.main(scenario)
