"""The first request that a new cluster ever gets is a list of prompts with a common opening. No fault.

--control gives each prompt its own opening.
"""
import books
from rig import CONTROL, Broken, main


def scenario(rig):
    rig.boot()
    rig.run("load", rig.plan("a", 1))
    prompts = [[*range(start := 10_000 * i * CONTROL, start + 2000), 7 + i] for i in range(8)]
    status, body = rig.ask(prompt=prompts, max_tokens=4, ignore_eos=True)
    if status != 200:
        raise Broken(str(body))
    [line] = books.report(rig, "--by", "request")["requests"]
    return line["cached_tokens"] > 0, f"the cluster's only request is billed: {books.brief(line)}"


main(scenario)
