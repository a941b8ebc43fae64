"""The head's choice of blocks for its standby, on a model ring."""

import numpy as np
import pytest
from msgspec.structs import replace

from ringserve.head.mirroring import (
    FULL_RING,
    HOST_SHARE,
    KEEP_S,
    STANDBY_SHARE,
    Mirror,
    Mirrors,
    Room,
)
from ringserve.protocol.mirror import PLACED
from ringserve.rows import BLOCK_ROWS
from tests.head.effort import lines_run
from tests.head.ring import TICK_S, Pipeline

RING_BYTES, HOST_BYTES = 6000, 1000


class Standby:
    """Plays the hosts and the standby, and keeps each copied block's stamp by its place."""

    def __init__(self, blocks_per_s, places=10_000):
        self.ring = Pipeline(4)
        self.mirror = Mirror(self.ring.head.work.cache, "h7")
        self.image = {}
        self.copies = 0
        self.link_use = self.ring_use = 0
        self.answer = {"ring_bytes": RING_BYTES, "host_bytes": HOST_BYTES}
        self._link = blocks_per_s * RING_BYTES / STANDBY_SHARE
        self._places = places
        self.recompute_s = lambda start, end: end - start

    def run(self, seconds):
        before = self.copies
        for _ in range(round(seconds / TICK_S)):
            self.ring.run(TICK_S)
            sessions = self.ring.head.work.sessions.values()
            room = Room(self._places, self._link, self.link_use, self.ring_use, self.recompute_s)
            order = self.mirror.order(sessions, room, self.ring.now)
            for block, place in np.frombuffer(order.blocks, PLACED).tolist():
                self.image[place] = self._copy(block)
                self.copies += 1
            self.mirror.answered(replace(order, **self.answer))
        return self.copies - before

    def _copy(self, block):
        """A survey takes a copy only if its whole stamp is the same."""
        return block, self.ring.seals.records["stamp"][block].tobytes()

    def rows_of(self, request):
        """How much of a running request's cache the image has, from the start."""
        session = self.ring.head.work.sessions[request.session]
        held = set(self.image.values())
        blocks = enumerate(session.blocks[: session.shared_blocks])
        lacking = (at for at, block in blocks if self._copy(block) not in held)
        return next(lacking, session.shared_blocks) * BLOCK_ROWS

    def ask(self, prompt, tokens):
        return self.ring.ask(prompt, tokens, options={"ignore_eos": True})


def test_the_answers_with_most_left_are_copied_first_and_within_the_link():
    standby = Standby(blocks_per_s=20)
    short, long = standby.ask(1600, 300), standby.ask(1600, 3000)
    standby.run(1)
    assert 76 <= standby.run(4) <= 80
    assert standby.rows_of(long) >= 1280
    assert standby.rows_of(short) < 320
    assert 0.35 < standby.mirror.share(standby.ring.head.work.sessions.values()) < 0.5


def test_a_shared_prefix_is_copied_once():
    standby = Standby(blocks_per_s=400)
    standby.ask(list(range(1600)), 1)
    standby.ring.run_dry()
    requests = [standby.ask([*range(1600), number], 60) for number in range(10)]
    assert standby.run(2) < 150
    assert all(standby.rows_of(request) >= 1600 for request in requests)


def test_nothing_is_copied_from_a_full_ring_over_a_busy_link_or_to_a_standby_that_lags():
    standby = Standby(blocks_per_s=20)
    standby.ask(1600, 3000)
    standby.ring_use = FULL_RING
    assert standby.run(2) == 0
    standby.ring_use = 0
    standby.link_use = HOST_SHARE
    assert standby.run(2) == 0
    standby.answer["ready"] = False
    standby.run(TICK_S)
    standby.link_use = 0
    assert standby.run(2) == 0
    standby.answer["ready"] = True
    assert standby.run(2) > 0


def test_everything_is_copied_again_after_a_loss():
    standby = Standby(blocks_per_s=400)
    request = standby.ask(1600, 3000)
    standby.run(2)
    standby.image.clear()
    standby.answer["fingerprint"] = 1
    standby.run(2)
    assert standby.rows_of(request) >= 1600


def test_rows_that_return_to_the_blocks_which_they_had_are_copied_again():
    standby = Standby(blocks_per_s=400)
    cache = standby.ring.head.work.cache
    standby.ask(list(range(1601)), 40)
    standby.run(5)
    cache.pool.give_back(cache._evict(102))
    request = standby.ask(list(range(1601)), 3000)
    standby.run(3)
    assert standby.rows_of(request) >= 1600


def test_a_full_image_gives_up_only_blocks_that_no_session_uses():
    standby = Standby(blocks_per_s=400, places=300)
    lasting = standby.ask(1600, 3000)
    for _ in range(10):
        brief = standby.ask(1600, 60)
        standby.run(1.5)
        assert standby.rows_of(brief) >= 1600 <= standby.rows_of(lasting)
        standby.run(3)
    assert set(standby.image) == set(range(300))


def test_an_image_stops_growing_once_its_oldest_blocks_are_stale():
    standby = Standby(blocks_per_s=400)
    for _ in range(round(3 * KEEP_S / 5)):
        standby.ask(160, 30)
        standby.run(5)
    assert len(standby.image) < standby.copies / 2.5


def test_a_lower_limit_gives_out_no_place_beyond_it():
    standby = Standby(blocks_per_s=400)
    standby.ask(1600, 30)
    standby.run(4)
    assert len(standby.image) > 100
    standby._places = 20
    standby.image.clear()
    request = standby.ask(1600, 3000)
    standby.run(4)
    assert set(standby.image) == set(range(20))
    assert standby.rows_of(request) == 20 * BLOCK_ROWS


def test_a_shared_prefix_is_walked_once_after_a_loss():
    standby = Standby(blocks_per_s=8000)
    standby.ask(list(range(8000)), 1)
    standby.ring.run_dry()
    requests = [standby.ask([*range(8000), number], 3000) for number in range(100)]
    standby.run(2)
    standby.image.clear()
    standby.answer["fingerprint"] = 1
    assert lines_run(lambda: standby.run(1), within="mirror") < 100 * 500
    assert all(standby.rows_of(request) >= 8000 for request in requests)


def test_a_long_context_goes_before_a_somewhat_longer_answer():
    standby = Standby(blocks_per_s=20)
    standby.recompute_s = lambda start, end: (end - start) * (1 + (start + end) / 16_000)
    short, long = standby.ask(1600, 1400), standby.ask(8000, 1000)
    standby.ring.run(5)
    standby.run(4)
    assert standby.rows_of(long) >= 1100 and standby.rows_of(short) == 0


def test_a_context_that_rests_gives_up_its_places_from_its_end():
    standby = Standby(blocks_per_s=400, places=150)
    for first in 0, 2000:
        standby.ask(list(range(first, first + 1600)), 30)
        standby.run(4)
    standby.ring_use = FULL_RING
    standby.ask(1700, 6000)
    again = standby.ask(list(range(1601)), 3000)
    standby.run(1)
    assert standby.rows_of(again) >= 45 * BLOCK_ROWS
    assert standby.mirror.share(standby.ring.head.work.sessions.values()) > 0.15


@pytest.mark.parametrize(
    ("link_use", "dead", "shares"),
    [(0, "", [1, 1]), (0, "h7", [0, 1]), (0.45, "", [1, 0]), (0.45, "h7", [0, 1])],
)
def test_each_standby_gets_what_the_earlier_ones_leave_of_a_hosts_link(link_use, dead, shares):
    ring = Pipeline(4)
    ring.ask(8000, 3000, options={"ignore_eos": True})
    ring.run(5)
    mirrors, copies = Mirrors(ring.head.work.cache), {"h7": 0, "h8": 0}
    room = Room(10_000, 20 * RING_BYTES / STANDBY_SHARE, link_use, 0, lambda start, end: end)
    for _ in range(round(5 / TICK_S)):
        ring.run(TICK_S)
        for order in mirrors.orders(list(copies), ring.head.work.sessions.values(), room, ring.now):
            copies[order.standby] += len(order.blocks) // PLACED.itemsize
            answer = replace(order, ring_bytes=RING_BYTES, host_bytes=HOST_BYTES)
            mirrors.answered([replace(answer, ready=order.standby != dead)])
    assert [count / 100 for count in copies.values()] == pytest.approx(shares, abs=0.1)
