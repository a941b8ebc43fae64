"""OpenAI's `stream()` helpers give a choice's first log probability twice: Node's for every choice, and Python's for
all but choice 0. So a sum over them can rank the choices wrongly.

--control asks Python's for one choice, which is the only case that works.
"""
import helpers
import tiny

url = tiny.up(tiny.plan(tiny.model("m", tiny.random_weights(1))))
body = dict(model="m", messages=[{"role": "user", "content": "hi"}], seed=3, logprobs=True, logit_bias={"257": 4})
cases = [(helpers.by_python, 1)] if tiny.CONTROL else [(helpers.by_node, 1), (helpers.by_python, 3)]
right, seen = True, []
for ask, n in cases:
    whole, gathered = ([[t["logprob"] for t in c["logprobs"]["content"]] for c in each["choices"]] for each in ask(url, body | {"n": n}))
    right &= whole == gathered
    brief = lambda choices: [(len(each), round(sum(each), 1)) for each in choices]
    seen.append(f"{ask.__name__}, (count, sum): unstreamed {brief(whole)}, gathered {brief(gathered)}")
tiny.finish(right, "; ".join(seen))
