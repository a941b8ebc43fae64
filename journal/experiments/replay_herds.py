"""Where a lost ring's replays go, if every gateway places its own before any new report comes.

A ring reads its replays shortest first, at the speeds that `replay_burst.py` gave. A starved ring
is slower by twice its stolen share, and its strain follows its share of late requests.
"""

from random import Random
from types import SimpleNamespace

import numpy as np

from ringserve.gateway import balance

ROWS_PER_S, TRIP_S, NOTICED_S = 20_000, 0.3, 0.75
MEASURED = [(0.01, 0.06)] * 13 + [(0.035, 0.07)] * 8 + [(0.1, 0.13)] * 30
MEASURED += [(0.22, 0.25)] * 16 + [(0.4, 0.7)] * 13
"""Stolen and late shares of the rings of `where-the-time-goes-cell.md`."""
CELLS = {
    "32 sound rings": (31, 32, 450, [(0, 0.01)]),
    "32, a fifth sick": (31, 32, 450, [(0, 0.01)] * 4 + [(0.3, 1)]),
    "84 as measured, one lost": (83, 96, 750, MEASURED),
    "84 as measured, nine lost": (75, 94, 5000, MEASURED),
}
RULES = {
    "best of all": (999, 0, False),
    "best of three": (3, 0, False),
    "and only unusual strain": (3, 2 / 3, False),
    "and as if all had sent": (3, 0, True),
    "both": (3, 2 / 3, True),
    "both, best of two": (2, 2 / 3, True),
    "at random": (1, 0, False),
}


def place(rings, gateways, streams, kinds, counts_all, random):
    kinds = [random.choice(kinds) for _ in range(rings)]
    strains = [0.95 + 2 * late * random.uniform(0.5, 1.5) for _, late in kinds]
    salts, queues = [random.getrandbits(64) for _ in kinds], [[] for _ in kinds]
    report = {"replay_rows": 0, "free_cache_rows": 1e9}
    for _ in range(gateways):
        views = [
            SimpleNamespace(
                number=n,
                salt=salts[n],
                id=SimpleNamespace(generation=1),
                report=SimpleNamespace(strain=strains[n], **report),
                unreported_rows=0,
                seconds_for=lambda rows: rows / 8000,
            )
            for n in range(rings)
        ]
        for _ in range(round(streams / gateways)):
            rows = random.lognormvariate(6.35, 0.8)
            request = SimpleNamespace(
                nonce=random.randbytes(4), made=1, rows=rows, is_flex=False, avoids=lambda *_: False
            )
            ring = balance.best(0, request, views)
            ring.unreported_rows += rows * (gateways if counts_all else 1)
            queues[ring.number].append(rows)
    pauses = [
        NOTICED_S + (TRIP_S + rows / ROWS_PER_S) / (1 - 2 * stolen)
        for (stolen, _), queue in zip(kinds, queues, strict=True)
        for rows in np.cumsum(sorted(queue))
    ]
    within = 100 * np.mean(np.array(pauses) <= 2)
    return max(map(len, queues)), within, *np.percentile(pauses, [50, 99])


for name, cell in CELLS.items():
    print(f"{name}: most on a ring; % within 2 s; median and p99 pause")
    for rule, (balance.REPLAY_RINGS, balance.USUAL_SHARE, counts_all) in RULES.items():
        results = [place(*cell, counts_all, Random(seed)) for seed in range(5)]
        print(f"  {rule:24}", *np.mean(results, axis=0).round(1))
