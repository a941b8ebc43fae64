"""The two ends of a link for control, with no core behind either."""

import asyncio

from msgspec import msgpack

from ringserve.protocol import link, redial
from ringserve.protocol.handshake import Identity

ANY = msgpack.Decoder()


class Loader:
    def __init__(self, name):
        self.name, self.listener = name, link.bind("127.0.0.1:0")
        self.address = link.advertised(self.listener, None)
        self.leads, self.hold = False, None
        self.callers, self.links = asyncio.Queue(), asyncio.Queue()

    async def run(self, cluster, is_sole=False):
        async def hold(hello):
            self.callers.put_nowait(hello)
            return self.hold and await self.hold(hello)

        async def keep(made):
            self.links.put_nowait(made)
            await asyncio.Future()

        identity = Identity(cluster, "loader", self.name, is_sole=is_sole)
        await link.serve(identity, self.listener, keep, objection=self.objection, hold=hold)

    def objection(self, _):
        return None if self.leads else "a standby"


def stay(node):
    async def listen(own):
        while True:
            heard.put_nowait(await own.receive(ANY))

    heard = asyncio.Queue()
    heard.task = asyncio.create_task(redial.stay_with_loader(node, "control", listen, silent_s=0.2))
    return heard
