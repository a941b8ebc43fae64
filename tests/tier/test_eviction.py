"""Both tiers keep the prefixes that will be used, and a long one costs the head little."""

from array import array
from random import Random

import pytest

from ringserve.backends.answer import Options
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
        session.sent = len(tokens)
        work.rows_returned(session, len(tokens))
        return session

    def turn(self, tokens, pause_s=1):
        """Return how many of the tokens were cached."""
        self.work.close(session := self.begin(tokens))
        self._transfer()
        self.work.cache.reuse.now += pause_s
        return session.cached

    def _transfer(self):
        for transfer in self.work.tier.take_transfers(RING, 1):
            self.work.transferred(transfer)


@pytest.fixture(params=[(6400, 0), (400, 6400)], ids=["device", "host"])
def caches(request):
    """Room for 40 prompts of 160 tokens."""
    return Caches(*request.param)


def test_conversations_that_return_in_turn_are_not_each_evicted_just_before(caches):
    prompts = [caches.text(160) for _ in range(60)]
    hits = [caches.turn(prompt) == 160 for prompt in prompts * 10]
    assert sum(hits[-120:]) > 50  # The least recently used would leave none.


def test_prompts_that_never_return_do_not_push_out_conversations(caches):
    prompts = [caches.text(160) for _ in range(20)]
    hits = []
    for _ in range(400):
        hits.append(caches.turn(caches.random.choice(prompts)) == 160)
        for _ in range(5):
            caches.turn(caches.text(160))
    assert sum(hits[-200:]) > 150  # The least recently used would leave 60.


def test_with_nothing_learnt_the_longest_idle_goes_first():
    caches = Caches(496)
    prompts = [caches.text(160) for _ in range(4)]
    for prompt in prompts:
        caches.turn(prompt, pause_s=30)
    assert [caches.turn(prompt) for prompt in prompts[::-1]] == [160, 160, 160, 0]


def test_any_order_of_eviction_leaves_only_whole_prefixes():
    caches = Caches(60 * BLOCK_ROWS)
    work, random, running, contents = caches.work, caches.random, [], {}
    work.cache.reuse.worth = lambda turn: random.random()
    for _ in range(2000):
        path = random.choices([0, 0, 1], k=random.randrange(12))
        session = caches.begin(array("I", [each for each in path for _ in range(BLOCK_ROWS)]))
        for index, block in enumerate(session.blocks):
            written = path[: index + 1], session.blocks[:index]
            assert index >= session.cached // BLOCK_ROWS or contents.get(block) == written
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
