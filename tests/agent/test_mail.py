"""News that does not wake its hearer still reaches it, in order."""

import asyncio
import socket
from unittest.mock import Mock

import msgspec
import pytest

from ringserve.host.agent.buffer import Buffer
from ringserve.host.agent.link import WINDOW_BATCHES, Links
from ringserve.host.agent.mail import Mail
from ringserve.host.stage.messages import Done, NearlyDone, NotStarted, StageMessage, Trim
from ringserve.host.stage.process import _BlockingIO
from ringserve.protocol.handshake import LENGTH, frame
from ringserve.protocol.ring import Batch, Lane
from ringserve.system import clock
from tests.safeguards import rig

DONE = Done(1, [])


async def turns():
    for _ in range(5):
        await asyncio.sleep(0)


@pytest.mark.parametrize("cause", ["urgent news", "listening", "a tick"])
def test_quiet_news_waits_for(cause):
    async def hear():
        mail, heard = Mail(), []
        near, far = socket.socketpair()
        with near, far:
            mail.add_reader(far.fileno(), lambda: heard.append(far.recv(1)))
            near.send(b"s")
            mail.post(lambda: heard.append(1), False)
            mail.post(lambda: heard.append(2), False)
            await turns()
            assert not heard
            if cause == "urgent news":
                mail.post(lambda: None, True)
            elif cause == "listening":
                mail.listen(True)
            else:
                mail.collect()
            await turns()
            assert heard == [b"s", 1, 2]
            mail.post(lambda: heard.append(3), False)
            await turns()
            assert (3 in heard) == (cause == "listening")

    asyncio.run(hear())


def test_a_core_awaits_news_while_a_stage_has_waited_in_vain_for_rows():
    agent = rig.Follower()
    buffer = agent.arrive(1, flag=9)
    assert not agent.core.awaits_news
    agent.say(NotStarted())
    assert agent.core.awaits_news
    agent.call("rows_arrived", buffer, 9)
    assert not agent.core.awaits_news


def test_a_core_awaits_news_while_a_batch_waits_for_a_links_window():
    core = rig.Follower().core
    core.links.opened("h3")
    for number in range(WINDOW_BATCHES + 1):
        assert not core.awaits_news
        Links.send(core.links, "h3", Buffer(Batch(rig.RING, 1, Lane.DECODE, number, 1), number))
    assert core.awaits_news


@pytest.fixture
def stage():
    near, far = socket.socketpair()
    io = _BlockingIO(near, Mock(), Mock(), Mock(), Mock())
    with near, far:
        far.settimeout(60)
        io.say_later(DONE)
        yield io, far
        io.close()


def hear(sock):
    return msgspec.msgpack.decode(
        sock.recv(*LENGTH.unpack(sock.recv(LENGTH.size))), type=StageMessage
    )


@pytest.mark.parametrize("is_announced", [False, True])
def test_a_stages_quiet_answer_goes_once_and_first_with_its_next_message(stage, is_announced):
    io, agent = stage
    io.announce(7, clock.now() + (0 if is_announced else 1000), 0)
    if is_announced:
        assert [hear(agent), hear(agent)] == [DONE, NearlyDone(7)]
    assert io.cancel_announcement() == is_announced
    io.say(NotStarted())
    assert is_announced or hear(agent) == DONE
    assert hear(agent) == NotStarted()


@pytest.mark.parametrize("is_idle", [False, True])
def test_a_stages_quiet_answer_goes_by_itself_if_no_message_follows(stage, is_idle):
    def take_order():
        while not is_idle and not io.has_order():
            pass
        return asyncio.run(io.next_step())

    async def both():
        order = asyncio.create_task(asyncio.to_thread(take_order))
        try:
            assert await asyncio.to_thread(hear, agent) == DONE
        finally:
            agent.sendall(frame(Trim(1)))
        assert await order == Trim(1)

    io, agent = stage
    asyncio.run(both())
