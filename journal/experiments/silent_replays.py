"""How long begun answers are silent after a slow, overloaded ring has lost its cache.

Run from the repository's root: `python -m journal.experiments.silent_replays CASE`.
"""

import sys

import numpy as np

from tests.head.ring import Pipeline

CASES = {
    # A row's cost, the replays of each tenant, new prompts a second of each, and limits.
    "three": (4e-4, {"big": 1700, "mid": 500, "small": 200}, {"big": 6, "mid": 3, "small": 1}, {}),
    "slow": (1e-3, {"big": 600, "mid": 200, "small": 30}, {"big": 6, "mid": 3, "small": 1}, {}),
    "streams": (4e-4, {"big": 2400}, {"big": 6, "small": 1}, {}),
    "one": (4e-4, {"big": 2400}, {"big": 6}, {}),
    "others": (4e-4, {"big": 800}, {"big": 6, "mid": 10, "small": 10}, {}),
    "cache": (4e-4, {"big": 800}, {"big": 6, "mid": 3, "small": 1}, {"cache_rows": 100_000}),
}

row_s, replays, rates, limits = CASES[sys.argv[1]]
ring = Pipeline(12, step_s=0.008, row_s=row_s, **limits)
draw = ring.random.lognormvariate
begun = [
    ring.replay(int(draw(3.8, 0.8)) + 33, int(draw(4.3, 0.8)) + 2, tenant=tenant)
    for tenant, count in replays.items()
    for _ in range(count)
]
began = ring.now
new = {tenant: ring.offer(rate, 200, 100, 70, tenant=tenant) for tenant, rate in rates.items()}
ring.run(200)
ring.run_dry()
first = [each.times[0] - began for each in begun]
rows = sum(len(each.prompt) for each in begun)
print(
    f"{sys.argv[1]}: least {rows * row_s:.0f} s; resumed at p50, p90, last:",
    np.percentile(first, (50, 90, 100)).round(),
    f"later gap {max(each.longest_gap for each in begun):.0f} s;",
    f"all done {max(each.times[-1] for each in begun) - began:.0f} s;",
    {t: (len(r), sum(x.finished for x in r), int(sum(x.good for x in r))) for t, r in new.items()},
)
