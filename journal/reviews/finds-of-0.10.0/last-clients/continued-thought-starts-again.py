"""A model thinks in plain-text tags that its template does not name, as tuned Qwen2.5 models do.

`max_tokens` cuts its thinking, and the client sends the answer back, with thinking asked for.
With --control the template names the closing tag.
"""

import rig as rigs
import scripted

PIECES = ["<th", "ink>", "First add;", " then halve.", "</think>", "12"]


def scenario(rig):
    rig.boot()
    template = scripted.HERMES + "{% set tag = '</think>' %}" * rigs.CONTROL
    scripted.load(rig, PIECES, template, also={";": 3})
    asked = [{"role": "user", "content": "hello"}]
    body = {"model": "m", "temperature": 0, "thinking": {"type": "adaptive"}}

    def ask(messages, limit):
        more = {"messages": messages, "max_tokens": limit}
        status, answer = rigs.post(rig.address("gw1"), body | more, path="/v1/messages")
        assert status == 200, answer
        return answer["content"]

    first = ask(asked, 3)
    rest = ask([*asked, {"role": "assistant", "content": first}], 20)
    thought = "".join(block.get("thinking", "") for block in first + rest)
    return thought != "First add; then halve.", f"the thinking adds up to {thought!r}"


rigs.main(scenario)
