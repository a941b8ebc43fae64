"""A list has 100 variants of one text, each with another sentence masked, from first to last.

The ring has the 12 stages and the delays of the Tessaly example. `--second` sends an unrelated
prompt of 20,000 tokens 2 s later. The control sends the same variants in reverse order.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, main, post

COUNT, SENTENCE = 100, 16


def scenario(rig):
    def timed(prompt):
        began, body = time.monotonic(), {"model": "m", "prompt": prompt, "max_tokens": 1}
        status, answer = post(rig.address("gw1"), body, timeout=200)
        return status, round(time.monotonic() - began, 1), answer.get("usage", answer)

    rig.boot()
    hosts, delays = ["h1"] * 6 + ["h2"] * 6, "batch_ms = 8\nrow_us = 40"
    rig.run("load", rig.plan("a", 1, hosts=hosts, settings=delays, layers=12))
    rig.answer()
    timed([5] * 5000)  # The head learns the ring's speed.
    text = [100 + i for i in range(COUNT * SENTENCE)]
    prompts = [
        text[: i * SENTENCE] + [7] * SENTENCE + text[(i + 1) * SENTENCE :] for i in range(COUNT)
    ]
    with ThreadPoolExecutor() as pool:
        asked = pool.submit(timed, prompts[:: -1 if CONTROL else 1])
        time.sleep(2)
        second = timed([9] * 20_000) if "--second" in sys.argv else None
        status, took, usage = asked.result()
    return status != 200 or took > 15, f"{status} after {took} s, {usage}; the second: {second}"


main(scenario)
