"""For 25 s, 8 lists a second arrive. Each has 40 short questions about a short text of its own.

Uncached, that is a quarter of the prefill of this ring, which has the Tessaly example's delays.
Plain calls run beside. In the control, a list's prompts have no block in common, so more rows run.
"""

import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from statistics import median

from rig import CONTROL, main, post

SECONDS, PER_S, TEXT = 25, 8, 16
QUESTIONS = int(os.environ.get("QUESTIONS", "40"))


def summary(futures):
    ends = [each.result() for each in futures]
    times = [took for status, took in ends if status == 200]
    statuses = dict(Counter(status for status, _ in ends))
    return median(times), f"{statuses}, median {median(times):.1f} s, most {max(times):.1f} s"


def scenario(rig):
    def timed(prompt):
        began, body = time.monotonic(), {"model": "m", "prompt": prompt, "max_tokens": 1}
        status, _ = post(rig.address("gw1"), body, timeout=200)
        return status, time.monotonic() - began

    rig.boot()
    hosts, delays = ["h1"] * 6 + ["h2"] * 6, "batch_ms = 8\nrow_us = 40"
    rig.run("load", rig.plan("a", 1, hosts=hosts, settings=delays, layers=12))
    rig.answer()
    timed([5] * 5000)  # The head learns the ring's speed.
    lists, plain = [], []
    with ThreadPoolExecutor(300) as pool:
        for n in range(SECONDS * PER_S):
            prompts = [[100 + n] * (TEXT - 1) + [q * CONTROL] + [q] * 4 for q in range(QUESTIONS)]
            lists.append(pool.submit(timed, prompts))
            if n % 4 == 0:
                plain.append(pool.submit(timed, f"Hello {n}"))
            time.sleep(1 / PER_S)
    usual, seen = summary(lists)
    return usual > 2, f"lists: {seen}; plain calls: {summary(plain)[1]}"


main(scenario)
