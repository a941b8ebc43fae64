"""A model always thinks, and its template opens the block, as R1's and Olmo's do. `max_tokens` cuts
a chat in its thinking, and the client sends that very message back to be continued.

With --control it sends the thought as a `thinking` part.
"""

import rig as rigs
import scripted

TEMPLATE = (
    "{% for m in messages %}<|im_start|>{{ m.role }}\n{{ m.content }}<|im_end|>\n{% endfor %}"
    "{% if add_generation_prompt %}<|im_start|>assistant\n<think>\n{% endif %}"
)
PIECES = ["Maybe it is 7.", " No, 12.", "</think>", "It is 12."]


def scenario(rig):
    def ask(messages, **more):
        body = {"model": "m", "messages": messages, "temperature": 0, **more}
        status, answer = rigs.post(rig.address("gw1"), body, path="/v1/chat/completions")
        assert status == 200, answer
        return answer["choices"][0]["message"]

    rig.boot()
    scripted.load(rig, PIECES, TEMPLATE, also={".": 1})
    asked = [{"role": "user", "content": "What is 5 + 7?"}]
    print("cut:", cut := ask(asked, max_tokens=1))
    if rigs.CONTROL:
        cut = {"role": "assistant", "content": [{"type": "thinking", "thinking": cut["reasoning"]}]}
    rest = ask([*asked, cut], continue_final_message=True, max_tokens=20)
    return "Maybe" in (rest["content"] or ""), rest


rigs.main(scenario)
