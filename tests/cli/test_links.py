"""Open links in a rotation: they move to the new credentials with nothing lost, or they end."""

import asyncio
from contextlib import asynccontextmanager
from itertools import count

import msgspec
import pytest
import uvloop

from ringserve.proof.local import HANG_S
from ringserve.protocol import credentials
from ringserve.protocol import link as links
from ringserve.protocol.cluster import Cluster, Settings
from ringserve.protocol.handshake import Identity, LinkError
from ringserve.protocol.trust import UNTRUSTED_CHECKS

NUMBER = msgspec.msgpack.Decoder(tuple[int, bytes])


class Machines:
    def __init__(self, folder):
        self.folder = folder
        credentials.issue(folder)
        Settings("id", ("127.0.0.1:1",)).write(folder)
        self.copy("dialler", "listener")

    def copy(self, *names):
        for name in names:
            credentials.export(Cluster(self.folder), ["agent"], self.folder / name, name)

    @asynccontextmanager
    async def linked(self):
        dialler, listener = (
            Identity(Cluster(self.folder / name), "agent", name) for name in ("dialler", "listener")
        )
        accepted = asyncio.Queue()

        async def converse(link):
            accepted.put_nowait(link)
            await asyncio.Event().wait()

        with links.bind("127.0.0.1:0") as sock:
            serving = asyncio.create_task(links.serve(listener, sock, converse))
            link = await links.dial(dialler, links.advertised(sock, None), "ring")
            async with asyncio.timeout(HANG_S):
                yield {"dialler": link, "listener": await accepted.get()}
            assert accepted.empty()
            link.abort()
            serving.cancel()
            await asyncio.wait([serving])


@pytest.fixture
def machines(tmp_path, monkeypatch):
    monkeypatch.setattr(links, "CHECK_S", 0.02)
    return Machines(tmp_path)


@pytest.mark.parametrize("order", [("dialler", "listener"), ("listener", "dialler")])
def test_a_busy_link_loses_no_message_in_two_rotations(machines, order):
    heard = dict.fromkeys(order, 0)

    async def talk(link):
        for number in count():
            link.send((number, bytes(number % 7 * 5000)))
            await asyncio.sleep(0.001 * (number % 5 == 0))

    async def listen(name, link):
        while True:
            assert (await link.receive(NUMBER))[0] == heard[name]
            heard[name] += 1

    async def main():
        async with machines.linked() as ends, asyncio.TaskGroup() as group:
            tasks = [group.create_task(talk(link)) for link in ends.values()]
            tasks += [group.create_task(listen(*end)) for end in ends.items()]
            for _ in range(6):
                credentials.rotate(Cluster(machines.folder))
                for name in order:
                    old = ends["dialler"]._writer
                    machines.copy(name)
                    await asyncio.sleep(links.CHECK_S * UNTRUSTED_CHECKS * 2)
                    while name == "dialler" and ends[name]._writer is old:
                        await asyncio.sleep(links.CHECK_S)
            for link in ends.values():
                assert Cluster(machines.folder).standing("agent").trusts(link._trust.certificate)
            target = max(heard.values()) + 100
            while min(heard.values()) < target:
                await asyncio.sleep(0.01)
            for task in tasks:
                task.cancel()

    uvloop.run(main())


@pytest.mark.parametrize("way", [("dialler", "listener"), ("listener", "dialler")])
def test_a_link_that_has_carried_much_takes_a_new_key_and_loses_nothing(machines, monkeypatch, way):
    monkeypatch.setattr(links, "REKEY_BYTES", 100_000)

    async def main():
        async with machines.linked() as ends:
            sender, receiver = (ends[name] for name in way)
            idle = asyncio.create_task(sender.receive(NUMBER))
            connections, numbers = set(), count()
            while len(connections) <= 2 * links.MAX_CONNECTIONS:
                connections.add(sender._writer)
                sender.send((number := next(numbers), bytes(10_000)))
                assert (await receiver.receive(NUMBER))[0] == number
                await asyncio.sleep(0.001)
            assert number >= 10 * (len(connections) - 1)
            assert not idle.done()
            idle.cancel()

    uvloop.run(main())


@pytest.mark.parametrize("current", ["dialler", "listener"])
def test_a_link_that_stays_under_the_old_authority_is_cut(machines, current):
    async def main():
        async with machines.linked() as ends:
            for _ in range(3):
                credentials.rotate(Cluster(machines.folder))
            machines.copy(current)
            for link in ends.values():
                with pytest.raises(LinkError, match="closed"):
                    await link.receive(NUMBER, within_s=20)

    uvloop.run(main())
