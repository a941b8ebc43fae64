"""The host tier's index with plain LRU, and with `head/tier/returns.py`.

    python -m journal.experiments.late_returns MOONCAKE_TRACE

Each figure is the prompt rows that are computed, as a percentage of those that no cache could save.
"""

import sys
from random import Random

from journal.experiments.second_chances import agents, computed, in_a_fixed_order, mooncake
from ringserve.head.tier.index import Index


def in_a_rough_order():
    random = Random(1)
    for start, _, blocks in in_a_fixed_order():
        yield (start := start + random.uniform(0, 60)), start + 1, blocks


if __name__ == "__main__":
    cases = {"Mooncake": mooncake(sys.argv[1]), "60 agents": agents(60), "100 agents": agents(100)}
    cases |= {"a fixed order": in_a_fixed_order(), "a rough order": in_a_rough_order()}
    for name, requests in cases.items():
        requests, cells = list(requests), []
        least = computed(requests, Index(), 10**12)
        for rows in 300_000, 1_500_000, 3_000_000, 6_000_000:
            plain = Index()
            plain._returns.is_yet_to_return = lambda _: False
            both = (100 * computed(requests, each, rows) / least for each in (plain, Index()))
            cells.append("; ".join(f"{each:.1f}" for each in both))
        print(name, *cells, sep=" | ")
