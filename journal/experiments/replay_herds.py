"""Where a lost ring's replays go, if every gateway places its own before any new report comes."""

from random import Random
from types import SimpleNamespace

from ringserve.gateway import balance

ROWS, ROWS_PER_S = 900, 15_000
CELLS = {
    "32 sound rings": (31, 32, 450, lambda n, random: random.uniform(0.9, 1.02)),
    "32, a fifth sick": (31, 32, 450, lambda n, random: 3 if n < 6 else random.uniform(0.9, 1.02)),
    "84 at capacity, one lost": (83, 96, 800, lambda n, random: 0.95 + random.expovariate(2)),
    "84 overloaded, nine lost": (75, 94, 5000, lambda n, random: random.uniform(1, 6)),
}


def place(rings, gateways, streams, strain, random):
    strains, counts = [strain(n, random) for n in range(rings)], [0] * rings
    salts = [random.getrandbits(64) for _ in strains]
    for _ in range(gateways):
        views = [
            SimpleNamespace(
                number=n,
                salt=salts[n],
                id=SimpleNamespace(generation=1),
                report=SimpleNamespace(strain=strains[n], replay_rows=0),
                unreported_rows=0,
                seconds_for=lambda rows: rows / ROWS_PER_S,
            )
            for n in range(rings)
        ]
        for _ in range(round(streams / gateways)):
            request = SimpleNamespace(
                nonce=random.randbytes(4), made=1, is_flex=False, avoids=lambda *_: False
            )
            ring = balance.best(0, request, views)
            ring.unreported_rows += ROWS
            counts[ring.number] += 1
    return max(counts), sum(n for n, s in zip(counts, strains, strict=True) if s == 3)


for name, cell in CELLS.items():
    for balance.REPLAY_RINGS in (999, 3):
        results = [place(*cell, Random(seed)) for seed in range(3)]
        print(f"{name}, best of {balance.REPLAY_RINGS}: (most on a ring, on sick rings) {results}")
