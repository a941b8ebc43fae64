"""An old placement's head drains beside the new one's, on the same stages."""

import numpy as np
import pytest

from ringserve.head.handover import seats_and_blocks
from ringserve.rows import BLOCK_ROWS, PROBE
from tests.head.ring import Pipeline


def used_by(ring):
    """The seats and blocks of the rows that have left since the last call."""
    tables = [table[table["flags"] & PROBE == 0] for table in ring.tables]
    ring.tables.clear()
    if not tables:
        return set(), set()
    table = np.concatenate(tables)
    return set(table["seat"].tolist()), set((table["slot"] // BLOCK_ROWS).tolist())


@pytest.mark.parametrize("cache_rows", [4000, 12_000])
def test_two_heads_never_use_the_same_block_or_seat(cache_rows):
    old = Pipeline(4, checks=True, cache_rows=cache_rows)
    draining = [old.ask(100, 250, natural_length=30 * n) for n in range(1, 9)]
    old.run(1)
    old.head.hand_over()
    assert old.ask(5, 5).ended == "lost"
    new = Pipeline(4, checks=True, cache_rows=cache_rows, taken=lambda: old.head.keeps()[1])
    fresh = new.offer(2, 10, 200, 100)
    kept = seats_and_blocks(old.head.keeps()[1])
    used_by(old)
    for _ in range(60):
        old.run(0.25)
        assert all(used <= keeps for used, keeps in zip(used_by(old), kept, strict=True))
        now_kept = seats_and_blocks(old.head.keeps()[1])
        assert all(now <= before for now, before in zip(now_kept, kept, strict=True))
        kept = now_kept
        new.run(0.25)
        assert all(not used & keeps for used, keeps in zip(used_by(new), kept, strict=True))
    new.run_dry()
    assert all(request.finished for request in draining + fresh)
    assert old.head.keeps()[1] == b""
    assert new.head.work.cache.size == cache_rows // BLOCK_ROWS


def test_a_new_head_serves_only_once_it_knows_what_is_taken():
    new = Pipeline(4, taken=lambda: None)
    new.run(3)
    assert not new.head.serving
    new.taken = lambda: b""
    new.run(1)
    assert new.head.serving


def test_an_old_head_sends_back_what_it_has_no_room_for():
    old = Pipeline(4, checks=True, cache_rows=4000)
    requests = [old.ask(100, 3000, natural_length=900) for _ in range(6)]
    old.run(1)
    old.head.hand_over()
    old.run_dry()
    assert {request.ended for request in requests} == {"", "lost"}


def test_an_old_head_ends_with_its_epoch():
    old = Pipeline(4, checks=True)
    request = old.ask(100, 3000)
    old.run(1)
    old.head.hand_over()
    old.break_link()
    old.run(3)
    assert request.ended == "lost"
    assert old.head.keeps() is None
    assert not old.head.serving


def test_an_old_head_starts_no_session_on_a_seat_that_it_has_given_away():
    old = Pipeline(4, checks=True)
    requests = [old.ask(100, 3000) for _ in range(2)]
    old.run(1)
    old.head.hand_over()
    work = old.head.work
    session = work.sessions[requests[0].session]
    work.allocator.rest(session)  # As a choice does that is far ahead of the others.
    old.run(1)
    seats, _ = seats_and_blocks(old.head.keeps()[1])
    used_by(old)
    work.allocator.wake(session)
    old.after(0, lambda: None)
    old.run(1)
    assert used_by(old)[0] == seats
    assert [each.ended for each in requests] == ["lost", ""]
