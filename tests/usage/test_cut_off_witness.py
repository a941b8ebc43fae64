"""After a loss of the journal, a node vouches only for the time in which it was in touch."""

import asyncio
import errno
import socket

import pytest

from ringserve.loader.fleet import Fleet, Node
from ringserve.loader.shell import LoaderNode
from ringserve.loader.state import State
from ringserve.net import tcp
from ringserve.protocol.control import Assignment
from ringserve.protocol.fence import Tombstones
from ringserve.protocol.handshake import Hello, Identity
from ringserve.protocol.link import dial_loader, serve
from ringserve.protocol.usage import NEVER
from ringserve.state_file import StateFile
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


def test_a_loader_s_address_that_is_new_to_a_node_may_have_had_a_leader_all_along():
    touch = Touch()
    touch.heard(100, "a")
    for now in range(101, 120):
        assert not touch.check(now, "a")
        touch.vacant(now, "a")
    assert touch.check(120, "b") == (100, NEVER)


async def is_vacant(world):
    """What a gateway makes of its first dial."""
    tried, vacant = asyncio.Event(), []
    identity = Identity(world.cluster, "gateway", "g")
    dialling = dial_loader(identity, "usage", lambda why: tried.set(), refused=vacant.append)
    async with world.running(dialling):
        await tried.wait()
    return bool(vacant)


@pytest.mark.parametrize(
    "reason",
    [
        "gateway g holds the credential of gateway other",
        "gateway g runs ringserve 9 with wire version 4, but loader l runs 8 with wire version 3",
        "loader l is a standby, and other leads",
        None,
    ],
)
def test_only_a_loader_that_knows_of_no_leader_shows_that_none_leads(story, reason):
    async def tell(world):
        identity = Identity(world.cluster, "loader", "l")
        objection = LoaderNode(identity, world.folder / "store")._objection
        links = serve(identity, world.listener, None, objection=lambda h: reason or objection(h))
        async with world.running(links):
            assert await is_vacant(world) == (reason is None)

    story(tell)


@pytest.mark.parametrize("other", [errno.EHOSTUNREACH, errno.ECONNREFUSED, errno.EADDRNOTAVAIL])
def test_a_name_shows_no_leader_only_if_all_its_usable_addresses_refuse(story, monkeypatch, other):
    async def fail(family, target):
        raise OSError(errno.ECONNREFUSED if family == socket.AF_INET else other, "no")

    async def tell(world):
        found = [(socket.AF_INET, 0, 0, "", ("127.0.0.1", 1)), (0, 0, 0, "", ("::1", 1))]
        monkeypatch.setattr(socket, "getaddrinfo", lambda *_, **__: found)
        monkeypatch.setattr(tcp, "open_socket", fail)
        assert await is_vacant(world) == (other != errno.EHOSTUNREACH)

    story(tell)


def test_a_lost_journal_is_a_gap_if_its_only_witness_got_no_assignments(story):
    async def tell(world):
        async with world.gateway() as reporter:
            async with world.loader():
                assert await world.usage() == (0, "")
                world.journal.fleet.is_current = lambda peer, sequence: False
                left_at = reporter._now()
                await until(lambda: reporter._now() > left_at + AWAY_S + 1)
            world.lose_ledger()
            world.journal.state = State(runs=world.journal.state.runs, lost=True)
            world.journal.fleet.is_current = lambda peer, sequence: True
            async with world.loader():
                assert "journal was lost" in (await world.usage())[1]

    story(tell)


def test_a_process_whose_name_another_has_taken_is_not_current():
    fleet = Fleet()
    old, new = (Hello(3, "", "c", "gateway", "g", number, "usage") for number in (1, 2))
    sent = Assignment(1, 5, 0, (), Tombstones(), {})
    fleet.gateways["g"] = Node(0, "gateway", new, 0, sent=sent, sequence=5)
    assert fleet.is_current(new, 5)
    assert not (fleet.is_current(old, 5) or fleet.is_current(new, 6))


def test_a_loader_whose_store_hangs_shows_that_none_leads_only_if_it_has_no_standby():
    for loaders in "a", "ab":
        touch = Touch()
        touch.heard(100, loaders)
        touch.heard(105, loaders, is_outdated=True, is_stalled=True)
        assert bool(touch.check(110)) == (loaders == "ab")


def test_a_store_that_hung_before_it_was_lost_leaves_no_gap(story, monkeypatch):
    async def tell(world):
        async with world.gateway() as reporter:
            async with world.loader():
                assert await world.usage() == (0, "")
                left_at = reporter._now()
                with monkeypatch.context() as patch:
                    patch.setattr(type(world.journal), "runs_known_at", left_at)
                    world.journal.fleet.is_current = lambda peer, sequence: False
                    await until(lambda: reporter._now() > left_at + AWAY_S + 1)
                world.journal.fleet.is_current = lambda peer, sequence: True
            world.lose_ledger()
            world.journal.state = State(runs=world.journal.state.runs, lost=True)
            async with world.loader():
                assert await world.usage() == (0, "")

    story(tell)


def test_a_lost_journal_is_a_gap_if_its_only_witness_could_not_store_its_assignment(story):
    async def tell(world):
        state = StateFile(world.folder / "no such folder", "c")
        async with world.gateway() as reporter, world.running(state.run(lambda *_: None)):
            reporter.may_forget = state.is_behind
            async with world.loader():
                assert await world.usage() == (0, "")
                state.keep(Assignment(1, 5, 0, (), Tombstones(), {}))
                left_at = reporter._now()
                await until(lambda: reporter._now() > left_at + AWAY_S + 1)
            world.lose_ledger()
            world.journal.state = State(runs=world.journal.state.runs, lost=True)
            async with world.loader():
                assert "journal was lost" in (await world.usage())[1]
            (world.folder / "no such folder").mkdir()
            await until(lambda: not state.is_behind())

    story(tell)
