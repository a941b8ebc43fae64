"""A new cluster gets three lists of 8 prompts. Each list has an opening of its own. No fault.

Each bill must be exact: the opening runs once and is cached 7 times, and `rows` follows the formula.
This replaces `list-bills-its-own-rows-as-cached.py`, which wants a count of 0. That was a sentence
of an unreleased manual, and neither 0.8.0 nor 0.9.0 promises it.

--control gives each prompt its own opening, and then no token may count as cached.
"""
import books
from rig import CONTROL, Broken, main

LISTS, PROMPTS, OPENING, TOKENS = 3, 8, 2000, 4


def scenario(rig):
    rig.boot()
    rig.run("load", rig.plan("a", 1))
    stated = []
    for number in range(LISTS):
        starts = [number + 10_000 * i * CONTROL for i in range(PROMPTS)]
        prompts = [[*range(start, start + OPENING), 7 + i] for i, start in enumerate(starts)]
        status, body = rig.ask(prompt=prompts, max_tokens=TOKENS, ignore_eos=True)
        if status != 200:
            raise Broken(str(body))
        stated.append(body["usage"]["prompt_tokens_details"]["cached_tokens"])
    cached = 0 if CONTROL else (PROMPTS - 1) * OPENING
    rows = PROMPTS * (OPENING + TOKENS) - cached
    lines = books.report(rig, "--by", "request")["requests"]
    billed = [(line["cached_tokens"], line["rows"], line["repeated_rows"]) for line in lines]
    is_exact = stated == [cached] * LISTS and billed == [(cached, rows, 0)] * LISTS
    return not is_exact, f"stated {stated}; billed (cached, rows, repeated) {billed}"


main(scenario)
