"""What a head makes of the stamps that a survey finds."""

from random import Random

import numpy as np

from ringserve.head.survey import whole_prefixes
from ringserve.rows import STAMP


def forest(random, count):
    """Stamps of long chains and a few branches, in blocks of any order."""
    stamps = np.zeros(count, STAMP)
    written = [0]
    for block in random.sample(range(1, count), count - 1):
        parent = written[-1] if random.random() < 0.95 else random.choice([0, *written])
        digest = int.from_bytes(stamps["digest"][parent].tobytes()[:8], "little")
        stamps[block] = random.randbytes(16), digest, parent, random.randrange(50)
        written.append(block)
    return stamps


def test_only_whole_chains_are_restored_and_children_are_evicted_first():
    for seed in range(30):
        random = Random(seed)
        stamps = forest(random, 400)
        parents = stamps["parent"].tolist()
        lost, rewritten, taken = (set(random.sample(range(1, 400), 2)) for _ in range(3))
        stamps[list(lost)] = np.zeros((), STAMP)
        for block in rewritten - lost:
            stamps[block] = random.randbytes(16), 0, 0, 1
        expected = set()
        for block in range(1, 400):
            chain = [block]
            while block not in rewritten and parents[chain[-1]]:
                chain.append(parents[chain[-1]])
            if (lost | taken).isdisjoint(chain) and rewritten.isdisjoint(chain[1:]):
                expected.add(block)
        order = {block: at for at, block in enumerate(whole_prefixes(stamps, taken).tolist())}
        assert order.keys() == expected
        children = (block for block in order if stamps["parent"][block])
        assert all(order[block] < order[stamps["parent"][block]] for block in children)
