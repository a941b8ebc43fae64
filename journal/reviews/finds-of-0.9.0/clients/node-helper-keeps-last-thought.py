"""OpenAI's Node `stream()` helper gives only the last token of a model's thinking, as if that were all of it.

--control uses the Python helper.
"""
import helpers
import tiny

url = tiny.up(tiny.plan(tiny.scripted("m", ["<think>", "It is", " not", " safe", "</think>", "No."])))
body = dict(model="m", messages=[{"role": "user", "content": "hi"}], temperature=0)
whole, gathered = (each["choices"][0]["message"].get("reasoning_content") for each in (helpers.by_python if tiny.CONTROL else helpers.by_node)(url, body))
assert whole == "It is not safe", whole
tiny.finish(whole == gathered, f"the thinking is {whole!r} unstreamed, and {gathered!r} gathered")
