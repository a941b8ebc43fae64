"""What a tenant within its share is refused, beside another that overloads a simulated ring.

    python -m journal.experiments.door_neighbours [SEEDS]

It also runs in a checkout of 0.14.0, where each tenant had a door of its own.
"""

import sys
from concurrent.futures import ProcessPoolExecutor

from ringserve.protocol.sessions import Share
from tests.head.ring import Pipeline

NEIGHBOURS = {
    "prefill": lambda ring: ring.offer(12, 130, 500, 2, tenant="a"),
    "cache": lambda ring: ring.offer(6, 130, 10, 4000, tenant="a"),
    "decode": lambda ring: ring.offer(12, 130, 10, 1500, tenant="a"),
}


def every(ring, asked, gap_s, count, rows):
    asked += [ring.ask(rows, 4, tenant="b") for _ in range(count)]
    ring.after(gap_s, every, ring, asked, gap_s, count, rows)
    return asked


def among_idle(ring):
    for number in range(200):
        ring.after(number / 2, lambda name: ring.ask(30, 2, tenant=name), f"t{number}")
    return MODEST["long"](ring)


MODEST = {
    "long": lambda ring: every(ring, ring.offer(1, 100, 50, 2, tenant="b"), 25, 1, 7000),
    "idle": among_idle,
    "bursts": lambda ring: every(ring, [], 20, 20, 500),
    "burst": lambda ring: every(ring, [], 60, 32, 500),
    "weight": lambda ring: ring.offer(0.36, 100, 2500, 4, tenant="b", share=Share(weight=4)),
}


def run(neighbour, modest, seed):
    cache = {"cache_rows": 40_000, "context_tokens": 8192} if neighbour == "cache" else {}
    ring = Pipeline(2, step_s=0.004, row_s=5e-4, **cache)
    ring.random.seed(seed)
    flood = NEIGHBOURS[neighbour](ring)
    ring.run(30)
    asked = MODEST[modest](ring)
    ring.run(99)
    refusals, on_time = sum(bool(r.ended) for r in asked), sum(r.on_time for r in asked)
    return f"{refusals}/{on_time}/{len(asked)};{sum(r.on_time for r in flood[len(flood) // 4 :])}"


if __name__ == "__main__":
    seeds = range(int(sys.argv[1]) if sys.argv[1:] else 2)
    print("b's refused/on time/all; a's on time")
    with ProcessPoolExecutor(4) as workers:
        cases = [(neighbour, modest) for neighbour in NEIGHBOURS for modest in MODEST]
        jobs = [[workers.submit(run, *case, seed) for seed in seeds] for case in cases]
        for case, runs in zip(cases, jobs, strict=True):
            print("+".join(case).ljust(16), *(job.result().ljust(16) for job in runs), flush=True)
