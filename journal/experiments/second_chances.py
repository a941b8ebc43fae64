"""The host tier's own index on real and made traffic, as it is and with second chances.

    python -m journal.experiments.second_chances MOONCAKE_TRACE

Each figure is the prompt rows that are computed, as a percentage of those that no cache could save.
A block here is 512 rows. With chances, the end of a later turn passes through the queue again.
"""

import heapq
import json
import sys
from pathlib import Path

from ringserve.head.tier.index import Index
from ringserve.proof.bench.traffic import Agent

BLOCK, TOKEN_S = 512, 0.18


class WithChances(Index):
    def __init__(self, most):
        super().__init__()
        self.most, self.turns, self.left = most, {}, {}

    def extend(self, digests, end, tenant):
        before, start = self._match(digests, end)
        turns = self.turns.get(before, 0) + 1 if start > 1 + 0.3 * end else 0
        if run := super().extend(digests, end, tenant):
            self.turns[run], self.left[run] = turns, min(turns, self.most)

    def _evict(self, spared, taker):
        while self.left.get(run := next(iter(self._runs))):
            self.left[run] -= 1
            self._touch(run)
        return super()._evict(spared, taker)


def mooncake(file):
    for entry in map(json.loads, Path(file).read_text().splitlines()):
        start = entry["timestamp"] / 1000 * 8
        yield start, start + 1 + entry["output_length"] * TOKEN_S, entry["hash_ids"]


def agents(count):
    for number in range(count):
        agent, now, own = Agent(1, number), number * 0.3, 1000 * number + 1000
        rows = 4000 + agent.first.user.count(" ")
        while now < 2400:
            turn = agent.next_turn()
            own, rows = (own + 1, 4000) if turn.restarts else (own, rows)
            start, rows = now + turn.pause_s, rows + turn.user.count(" ") + turn.answer_tokens
            now = start + 1 + turn.answer_tokens * TOKEN_S
            yield start, now, [(own, agent.topic)[n < 7] * 999 + n for n in range(rows // BLOCK)]


def in_a_fixed_order(count=400):
    for number in range(8 * count):
        blocks = [number % count * 999 + n for n in range(40 + number // count)]
        yield number, number + 1, blocks


def computed(requests, index, rows):
    index.quota, running, total = rows // BLOCK, [], 0
    for start, end, blocks in sorted(requests):
        while running and running[0][0] <= start:
            ended = heapq.heappop(running)[1]
            index.extend(ended.__getitem__, len(ended), 0)
        digests = [each.to_bytes(16) for each in blocks]
        total += len(blocks) - len(index.places(digests.__getitem__, 0, len(blocks)))
        heapq.heappush(running, (end, digests))
    return total


if __name__ == "__main__":
    cases = {"Mooncake": mooncake(sys.argv[1]), "60 agents": agents(60), "100 agents": agents(100)}
    for name, requests in (cases | {"a fixed order": in_a_fixed_order()}).items():
        requests = list(requests)
        least = computed(requests, Index(), 10**12)
        for rows in 1_500_000, 3_000_000, 6_000_000, 12_000_000:
            indexes = Index(), WithChances(1), WithChances(3)
            print(
                name, rows, *(f"{100 * computed(requests, i, rows) / least:.1f}" for i in indexes)
            )
