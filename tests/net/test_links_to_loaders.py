"""How nodes keep, leave and find their link to the leading loader, and what that link carries."""

import asyncio
import ssl
import threading
from random import Random
from unittest.mock import Mock

import pytest
import uvloop
from msgspec import msgpack

from ringserve.proof.local import HANG_S
from ringserve.protocol import credentials, link, redial, waiting_room
from ringserve.protocol.cluster import Cluster, Settings
from ringserve.protocol.control import SILENT_S
from ringserve.protocol.handshake import Identity, LinkError
from ringserve.protocol.lobby import Lobby
from tests.net.loaders import ANY, Loader, stay


@pytest.fixture
def story(tmp_path, monkeypatch):
    """Runs a story of a node, a leader and a standby."""
    monkeypatch.setattr(redial, "KEEP_SILENT_S", HANG_S)
    monkeypatch.setattr(waiting_room, "WAIT_S", 0.01)
    leader, standby = Loader("leader"), Loader("standby")
    leader.leads = True
    credentials.issue(tmp_path)
    Settings("c", (leader.address, standby.address)).write(tmp_path)
    cluster = Cluster(tmp_path)

    async def main(tell):
        running = [asyncio.create_task(each.run(cluster)) for each in (leader, standby)]
        await asyncio.wait_for(tell(Identity(cluster, "agent", "h1"), leader, standby), HANG_S)
        assert not any(each.done() for each in running)

    with leader.listener, standby.listener:
        yield lambda tell: uvloop.run(main(tell))


def test_a_node_keeps_a_silent_link_while_it_tries_the_other_loaders(story):
    async def tell(node, leader, standby):
        heard, first = stay(node), await leader.links.get()
        for _ in range(8):
            await standby.callers.get()
        first.send("awake again")
        assert await heard.get() == "awake again"
        assert leader.callers.qsize() == 1

    story(tell)


def test_a_node_leaves_a_silent_loader_for_one_that_leads(story, monkeypatch):
    async def tell(node, leader, standby):
        async def dial(node, address, purpose):
            """The node's first dial of the standby, which it gives up, must not become a link."""
            if address == standby.address and not standby.leads:
                raise LinkError("a standby")
            return await link.dial(node, address, purpose)

        monkeypatch.setattr(redial, "dial", dial)
        heard, first = stay(node), await leader.links.get()
        first.send("the first")
        assert await heard.get() == "the first"
        standby.leads, leader.leads = True, False
        (await standby.links.get()).send("the next")
        assert await heard.get() == "the next"
        with pytest.raises(LinkError, match="closed"):
            await first.receive(ANY)

    story(tell)


@pytest.mark.parametrize("turns", range(6))
@pytest.mark.parametrize("is_silent", [False, True])
def test_a_link_that_is_made_just_as_its_dial_is_cancelled_is_closed(
    story, monkeypatch, is_silent, turns
):
    async def tell(node, leader, _):
        async def dial(node, address, purpose):
            if address != leader.address:
                await asyncio.Future()
            is_made.set()
            return made

        made, is_made = Mock(), asyncio.Event()
        monkeypatch.setattr(redial, "dial", dial)
        dialling = redial.dial_loader(node, "control")
        if is_silent:
            dialling = redial._sit_out(Mock(silent_s=1, is_stalled=lambda: False), 1, dialling)
        task = asyncio.create_task(dialling)
        await is_made.wait()
        for _ in range(turns):
            await asyncio.sleep(0)
        task.cancel()
        await asyncio.wait([task])
        await asyncio.sleep(0)
        assert made.abort.called == task.cancelled()

    story(tell)


def test_the_address_of_a_link_that_stays_silent_is_dialled_again_in_the_end(story, monkeypatch):
    async def tell(node, leader, _):
        heard = stay(node)
        assert await leader.links.get() is not await leader.links.get()
        assert not heard.task.done()

    monkeypatch.setattr(redial, "KEEP_SILENT_S", 0.1)
    story(tell)


@pytest.mark.parametrize("is_sole", [False, True])
def test_the_loaders_one_address_is_dialled_again_soon_after_the_leader_hangs(
    tmp_path, monkeypatch, is_sole
):
    """Unless no other loader can be behind it."""
    monkeypatch.setattr(redial, "KEEP_SILENT_S", 2 * HANG_S)
    monkeypatch.setattr(redial, "dial", dials := Mock(wraps=redial.dial))
    leader = Loader("leader")
    credentials.issue(tmp_path)
    Settings("c", (leader.address,)).write(tmp_path)
    cluster, leader.leads = Cluster(tmp_path), True

    async def is_dialled_again():
        running = asyncio.create_task(leader.run(cluster, is_sole))
        heard = stay(Identity(cluster, "agent", "h1"))
        await asyncio.wait_for(leader.links.get(), HANG_S)
        dials.reset_mock()
        for _ in range(100):  # In naps, so that a stall of this process uses up only one.
            await asyncio.sleep(SILENT_S / 100)
            if dials.called:
                await asyncio.wait_for(leader.links.get(), HANG_S)
                break
        assert not (running.done() or heard.task.done())
        return dials.called

    with leader.listener:
        assert uvloop.run(is_dialled_again()) != is_sole


def test_a_dial_that_a_balancer_sends_to_a_hung_loader_holds_up_no_other(tmp_path, monkeypatch):
    """The hung one takes connections, and never runs."""
    hung, leader = Loader("hung"), Loader("leader")
    credentials.issue(tmp_path)
    Settings("c", (hung.address,)).write(tmp_path)
    cluster, leader.leads = Cluster(tmp_path), True
    turns = iter([hung.address] * 2)
    monkeypatch.setattr(link, "HANDSHAKE_S", 2 * HANG_S)
    monkeypatch.setattr(redial, "NEXT_DIAL_S", 0.2)
    monkeypatch.setattr(
        redial, "dial", lambda node, _, why: link.dial(node, next(turns, leader.address), why)
    )

    async def found():
        running = asyncio.create_task(leader.run(cluster))
        dialling = redial.dial_loader(Identity(cluster, "agent", "h1"), "control")
        made = await asyncio.wait_for(dialling, HANG_S)
        assert not running.done()
        return made.peer.name

    with hung.listener, leader.listener:
        assert uvloop.run(found()) == "leader"


def test_a_standby_that_takes_the_lead_has_the_nodes_that_dialled_it_before(story):
    async def tell(node, _, standby):
        room = waiting_room.WaitingRoom()
        standby.hold = room.hold
        dialling = asyncio.create_task(link.dial(node, standby.address, "control"))
        assert len({await standby.callers.get() for _ in range(5)}) == 1
        standby.leads = True
        room.follow(leads=True)
        assert (await dialling).peer.name == "standby"

    story(tell)


def test_nodes_that_lost_a_loader_together_dial_apart_and_ever_less_often():
    early, late = ([redial._backoff_s(away_s) for _ in range(100)] for away_s in (0.4, 60))
    assert len(set(late)) > 90 and 4 * max(early) < min(late) <= max(late) <= redial.MAX_BACKOFF_S


def test_a_node_dials_the_ledger_only_where_it_has_found_the_leader(story, monkeypatch):
    async def tell(node, leader, standby):
        heard = stay(node)
        await leader.callers.get()
        assert (await redial.dial_loader(node, "usage")).peer.name == "leader"
        for _ in range(3):
            assert (await standby.callers.get()).purpose == "control"
        assert not heard.task.done()

    monkeypatch.setattr(redial, "FOLLOW_S", HANG_S)
    story(tell)


def test_a_slow_handshake_makes_room_only_once_no_others_succeed():
    lobby, slow, quick = Lobby(2), Mock(), Mock()
    for sock in slow, quick:
        lobby.enter(sock, 0)
        lobby.spoke(sock, 0)
    lobby.proved(quick, 5)
    lobby.make_room(5.5)
    assert not slow.shutdown.called
    lobby.make_room(6.5)
    assert slow.shutdown.called


def test_a_loaders_handshakes_are_not_on_its_event_loop(story, monkeypatch):
    def shake_hands(tls):
        threads[tls.server_side].add(threading.get_ident())
        return real(tls)

    threads, real = (set(), set()), ssl.SSLObject.do_handshake
    monkeypatch.setattr(ssl.SSLObject, "do_handshake", shake_hands)
    story(lambda node, leader, _: link.dial(node, leader.address, "control"))
    assert threads[False] == {threading.get_ident()} and threads[True] - threads[False]
    assert threads[True].isdisjoint(threads[False])


def test_a_small_change_to_a_large_message_takes_few_bytes(story):
    async def tell(node, leader, _):
        own, theirs = await link.dial(node, leader.address, "control"), await leader.links.get()
        large = Random(0).randbytes(500_000)
        for number in range(5):
            message = [large[: 1000 * number], number, large[1000 * number :]]
            theirs.send_change(msgpack.encode(message))
            theirs.send("between")
            assert [await own.receive(ANY), await own.receive(ANY)] == [message, "between"]
        assert own.received_bytes < 502_000

    story(tell)


def test_a_packed_message_is_held_to_the_limit_of_a_plain_one(story):
    async def tell(node, leader, _):
        own, theirs = await link.dial(node, leader.address, "control"), await leader.links.get()
        for size in 4000, 4000, 5000:
            own.send_change(msgpack.encode(bytes(size)))
        for _ in range(2):
            assert await theirs.receive(ANY, max_bytes=4096) == bytes(4000)
        with pytest.raises(LinkError, match="too much"):
            await theirs.receive(ANY, max_bytes=4096)

    story(tell)


def test_a_standby_lets_a_node_go_if_its_one_address_may_lead_to_the_leader_next(story, tmp_path):
    async def tell(node, _, standby):
        Settings("c", (standby.address,)).write(tmp_path)
        standby.hold = waiting_room.WaitingRoom().hold
        with pytest.raises(LinkError, match="a standby"):
            await link.dial(node, standby.address, "control")

    story(tell)


def test_a_standby_does_not_hold_a_node_whose_credential_has_been_rotated_out(story):
    async def tell(node, _, standby):
        async def rotate_and_then_lead(_):
            has_led, standby.leads = standby.leads, True
            for _ in range(0 if has_led else 3):
                credentials.rotate(node.cluster)
            return not has_led

        standby.hold = rotate_and_then_lead
        with pytest.raises(LinkError, match="no longer trusted"):
            await link.dial(node, standby.address, "control")

    story(tell)
