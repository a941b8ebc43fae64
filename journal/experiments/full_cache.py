"""Compares ways to admit sessions to a KV cache that is too small, for
journal/decisions/full-cache.md.

Run from the repository's root: PYTHONPATH=. python journal/experiments/full_cache.py
400 clients ask again as soon as an answer ends, or a second after a refusal. Time is simulated.
"""

import itertools
import math
import os
import statistics
import sys
from concurrent.futures import ProcessPoolExecutor

from ringserve.head import forecast
from ringserve.head.room import Room
from tests.head.ring import Pipeline

CACHE_ROWS = 300_000
CONTEXT = 32_768
WARM_S = 400
WINDOW_S = 800


def fixed(random):
    return {"prompt": 1000, "max_tokens": 1500, "options": {"ignore_eos": True}}


def unannounced(random):
    return {"prompt": 1000, "max_tokens": CONTEXT - 1000, "natural_length": 1500}


def spread(median, sigma):
    def draw(random):
        length = min(random.lognormvariate(math.log(median), sigma), 8000)
        return {"prompt": 1000, "max_tokens": CONTEXT - 1000, "natural_length": length}

    return draw


MIXES = {
    "1,500 fixed": fixed,
    "1,500 unannounced": unannounced,
    "chat": spread(130, 0.8),
    "reasoning": spread(1000, 1.0),
}
RESERVED = {"worst case": math.inf, "512 rows": 512, "nothing": 0, "forecast": None}


def reserve(most):
    """Replace the forecast by a fixed reservation for each answer."""

    def rows(session):
        made = session.ending.count
        return (
            len(session.tokens) + 16 + max(0, min(session.request.options.max_tokens, most) - made)
        )

    def overflows(room, new):
        started = (each for tenant in room._tenants for each in tenant.started)
        return sum(map(rows, started)) + rows(new) > CACHE_ROWS

    Room.would_overflow = overflows
    Room.will_fit = lambda room, new, steps: sum(not s.started for s in room._sessions) < 16


def measure(mix, policy):
    if RESERVED[policy] is None:
        forecast.DEVIATIONS = float(os.environ.get("DEVIATIONS", forecast.DEVIATIONS))
    else:
        reserve(RESERVED[policy])
    ring = Pipeline(cache_rows=CACHE_ROWS)
    clients = [None] * 400
    began = ring.now + WARM_S
    used = []
    for second in range(WARM_S + WINDOW_S):
        for number, request in enumerate(clients):
            if request is None or request.finished or request.ended:
                clients[number] = request = ring.ask(**MIXES[mix](ring.random))
                if request.ended:
                    del ring.requests[request.session]
        ring.run(1)
        if second >= WARM_S:
            used.append(ring.head.report(True, 0).cache_used)
    begun = [request for request in ring.requests.values() if request.times]
    tokens = sum(time >= began for request in begun for time in request.times)
    paused = [
        statistics.fmean(request.longest_gap > 2 for request in group)
        for group in (
            [request for request in begun if request.arrived < began],
            [request for request in begun if request.arrived >= began],
        )
    ]
    longest = max(request.longest_gap for request in begun if request.arrived >= began)
    figures = f"{tokens / WINDOW_S:,.0f} | {statistics.mean(used):.0%}"
    return f"| {mix} | {policy} | {figures} | {paused[0]:.1%} | {paused[1]:.1%} | {longest:.0f} |"


if __name__ == "__main__":
    cases = list(itertools.product(MIXES, sys.argv[1:] or RESERVED))
    print("| Answers | Set aside | Tokens/s | Cache used | Paused, cold | Later | Longest s |")
    with ProcessPoolExecutor(3, max_tasks_per_child=1) as pool:
        for line in pool.map(measure, *zip(*cases, strict=True)):
            print(line, flush=True)
