"""After a loss of the journal, a node vouches only for the time in which it was in touch."""

import socket

import pytest

from ringserve.loader.state import State
from ringserve.protocol.usage import NEVER
from ringserve.usage.touch import AWAY_S, Touch
from tests.usage.test_reporting import story, until  # noqa: F401

# ruff: noqa: F811


def test_a_node_is_away_unless_it_hears_the_leader_or_a_no_from_every_address():
    touch = Touch()
    assert not touch.check(0) and not touch.heard(100, "ab")
    for now in range(101, 120):
        assert not touch.check(now)
        touch.vacant(now, "a")
        touch.vacant(now, "b")
    touch.vacant(125, "a")
    assert touch.check(120 + AWAY_S) == (119, NEVER) and not touch.check(130)
    assert touch.heard(140, "ab") == (119, 140) and not touch.check(141)


@pytest.mark.parametrize("address", ["refuses", "is silent"])
def test_a_lost_journal_is_a_gap_if_its_only_witness_was_cut_off(story, address):
    async def tell(world):
        async with world.gateway() as reporter:
            async with world.loader():
                assert await world.usage() == (0, "")
            left_at = reporter._now()
            if address == "refuses":  # A socket that does not listen keeps the port.
                old, world.listener = world.listener, socket.socket()
                world.listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                at = old.getsockname()
                old.close()
                world.listener.bind(at)
            await until(lambda: reporter._now() > left_at + AWAY_S + 1)
            world.lose_ledger()
            world.journal.state = State(runs=world.journal.state.runs, lost=True)
            world.listener.listen()
            async with world.loader():
                _, gaps = await world.usage()
        assert "journal was lost" in gaps if address == "is silent" else not gaps

    story(tell)
