"""What many tenants near their share get, beside a flood on a simulated ring.

    python -m journal.experiments.door_shares [FIRST_SEED [SEEDS]]

Each cell has the many's prompts refused and on time, in %, the flood's part of what was read and
its max-min fair part, in %, and the prompts a second that were read, and read on time.
"""

import sys
from concurrent.futures import ProcessPoolExecutor

from tests.head.ring import Pipeline

ROWS, SECONDS = 1000, 150
CASES = {  # Tenants, their prompts a second in all, prompts at once (0: at random), the flood's.
    "40 in pairs": (40, 3, 2, 7, {}),
    "40 at random": (40, 3, 0, 7, {}),
    "40 at 0.7": (40, 2.1, 0, 7, {}),
    "40, a large flood": (40, 3, 0, 30, {}),
    "40, of later turns": (40, 3, 0, 7, {"later_turn": True}),
    "40 over theirs": (40, 7, 0, 7, {}),
    "8 at random": (8, 2.6, 0, 7, {}),
    "3 at random": (3, 2.2, 0, 14, {}),
    "1 over its": (1, 2.5, 0, 14, {}),
}


def run(case, seed):
    tenants, per_s, at_once, flood_per_s, fields = CASES[case]
    ring = Pipeline(2, step_s=0.004, row_s=2.65e-4)
    ring.random.seed(seed)
    flood, many = ring.offer(flood_per_s, SECONDS, ROWS, 4, tenant="flood", **fields), []
    for n in range(round(per_s * SECONDS)):
        turn = n // at_once if at_once else ring.random.randrange(tenants)
        at = turn * at_once / per_s if at_once else ring.random.uniform(0, SECONDS)
        ring.after(at, lambda t: many.append(ring.ask(ROWS, 4, tenant=t)), f"t{turn % tenants}")
    began = ring.now + 30
    ring.run(SECONDS + 30)
    flood, many = ([r for r in each if r.arrived > began] for each in (flood, many))
    read = sum(r.finished for r in flood + many)
    fair = max(1 / (tenants + 1), 1 - len(many) / read)
    refused, good = sum(bool(r.ended) for r in many), sum(r.on_time for r in many)
    taken, all_good = sum(r.finished for r in flood), sum(r.on_time for r in flood + many)
    return (
        f"{refused / len(many):.0%} {good / len(many):.0%}; {taken / read:.0%} {fair:.0%}; "
        f"{read / (SECONDS - 30):.2f} {all_good / (SECONDS - 30):.2f}"
    )


if __name__ == "__main__":
    first, count = (*map(int, sys.argv[1:]), *(0, 1)[len(sys.argv) - 1 :])
    with ProcessPoolExecutor(4) as workers:
        jobs = [[workers.submit(run, c, s) for s in range(first, first + count)] for c in CASES]
        for case, runs in zip(CASES, jobs, strict=True):
            print(case.ljust(20), *(job.result().ljust(32) for job in runs), flush=True)
