"""Both tiers evict the least recently used prefix, and a long one costs the head little."""

from array import array
from random import Random

import pytest

from ringserve.backends.answer import Options
from ringserve.head.tier.index import Index
from ringserve.head.work import Work
from ringserve.protocol.sessions import Open
from ringserve.rows import BLOCK_ROWS, cache_blocks
from tests.head.effort import lines_run
from tests.head.ring import RING


class Caches:
    """A head's two tiers, with stages that take no time and never fail."""

    def __init__(self, device_rows, host_rows=0):
        self.work, self.random = Work(cache_blocks(device_rows)), Random(0)
        self.work.tier.index.quota = host_rows // BLOCK_ROWS

    def text(self, rows):
        return array("I", self.random.randbytes(4 * rows))

    def begin(self, tokens):
        work, number = self.work, self.random.getrandbits(60)
        request = Open(RING, number, bytes(16), "t", tokens.tobytes() + bytes(4), Options(1))
        work.add(session := work.prepare(0, request, 0))
        assert session.started or work.allocator.start(session)
        self._transfer()
        self.found = session.sent
        session.sent = len(tokens)
        work.rows_returned(session, len(tokens))
        return session

    def turn(self, tokens):
        """Return how many of the tokens were cached."""
        self.work.close(self.begin(tokens))
        self._transfer()
        return self.found

    def _transfer(self):
        for transfer in self.work.tier.take_transfers(RING, 1):
            self.work.transferred(transfer)


@pytest.mark.parametrize("rows", [(496, 0), (176, 480)], ids=["device", "host"])
def test_the_least_recently_used_prefix_goes_first(rows):
    caches = Caches(*rows)
    first, second, third, fourth = (caches.text(160) for _ in range(4))
    for prompt in (first, second, third, first, fourth):
        caches.turn(prompt)
    assert [caches.turn(prompt) for prompt in (fourth, first, third, second)] == [160, 160, 160, 0]


def test_a_conversation_leaves_the_host_tier_whole_before_a_later_one_loses_a_block():
    caches = Caches(1616, 3200)
    old, later = caches.text(1600), caches.text(1600)
    for rows in range(160, 1601, 160):
        caches.turn(old[:rows])
    for prompt in (later, caches.text(1600)):
        caches.turn(prompt)
    assert [caches.turn(prompt) for prompt in (later, old)] == [1600, 0]


def test_eviction_leaves_only_whole_prefixes():
    caches = Caches(60 * BLOCK_ROWS)
    work, random, running, contents = caches.work, caches.random, [], {}
    for _ in range(2000):
        path = random.choices([0, 0, 1], k=random.randrange(12))
        session = caches.begin(array("I", [each for each in path for _ in range(BLOCK_ROWS)]))
        for index, block in enumerate(session.blocks):
            written = path[: index + 1], session.blocks[:index]
            assert index >= caches.found // BLOCK_ROWS or contents.get(block) == written
            contents[block] = written
        running.append(session)
        cached = work.cache._keys.keys()
        assert all(cached >= set(contents[block][1]) for block in cached)
        while len(running) > random.randrange(4):
            work.close(running.pop(random.randrange(len(running))))
        work.cache.check_invariants(running)


def test_the_next_turn_of_a_long_context_runs_little_python_for_each_block():
    caches = Caches(200_000, 400_000)
    context = caches.text(100_000)
    caches.turn(context)
    assert lines_run(lambda: caches.turn(context + caches.text(600))) < 3 * 6250


def test_conversations_that_return_in_a_fixed_order_get_some_hits_from_a_full_cache():
    index, hits = Index(), 0
    index.quota = 90
    for turn in range(100):
        digests = [bytes([turn % 10, block] * 8) for block in range(10)]
        hits += index.length(digests.__getitem__, 10)
        index.extend(digests.__getitem__, 10, 0)
    assert hits


def in_order(caches, conversations, rounds):
    """The share of the last round's tokens that were cached."""
    for _ in range(rounds):
        found = sum(map(caches.turn, conversations))
    return found / sum(map(len, conversations))


def test_a_tier_that_all_would_miss_keeps_what_it_has_until_the_traffic_changes():
    caches = Caches(2200, 20 * 2080)  # Each conversation spills twice.
    assert in_order(caches, [caches.text(2080) for _ in range(30)], 6) > 0.6
    assert in_order(caches, [caches.text(2080) for _ in range(10)], 4) == 1


def test_a_tier_that_keeps_what_it_has_still_makes_room_for_another_tenant():
    index = Index()
    index.quota = 90
    for turn in range(100):
        index.extend([bytes([turn % 10, block] * 8) for block in range(10)].__getitem__, 10, 0)
    assert index.extend([bytes([99, block] * 8) for block in range(10)].__getitem__, 10, 1)
