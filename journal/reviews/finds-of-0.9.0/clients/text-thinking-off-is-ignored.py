#!/usr/bin/env python3
"""A thinking model whose template has no switch and does not open the block: the model writes <think> itself.

Right: under `enable_thinking: false` and `reasoning_effort: "none"` the answer has no thinking, or the field is refused by name.
--control: the template opens <think> for the model."""
from tiny import *

HMM, ANSWER, THINK, THOUGHT = range(259, 263)
template = ("{% for m in messages %}<|im_start|>{{ m.role }}\n{{ m.content.split('</think>')[-1] }}<|im_end|>\n{% endfor %}"
            "{% if add_generation_prompt %}<|im_start|>assistant<|sep|>" + ("<think>" if CONTROL else "") + "{% endif %}")
following = {SEP: [THINK, ANSWER], THINK: HMM, HMM: THOUGHT, THOUGHT: ANSWER, ord("\n"): ANSWER, ANSWER: END}
url = up(plan(model("thinks", scripted_weights(following, 263), template, ["let me see", "42"], ["<think>", "</think>"])))
assert "let me see" in str(chat(url)[1]["choices"][0]["message"])
said = []
for option in ({"chat_template_kwargs": {"enable_thinking": False}}, {"reasoning_effort": "none"}):
    code, body = chat(url, **option)
    assert code in (200, 400), body
    said.append(str(body["choices"][0]["message"]) if code == 200 else "400")
finish(not any("let me see" in each for each in said), f"with thinking turned off in each way, the answers are {said}")
