"""A gateway's HTTP server on a real socket, with no ring behind it."""

import asyncio
import socket
import ssl
from collections import defaultdict
from contextlib import asynccontextmanager
from functools import partial

from ringserve.backends.answer import Finish
from ringserve.gateway.bills import Bills
from ringserve.gateway.instructions import Begin, Fail, Passed, Text
from ringserve.gateway.origins import Origins
from ringserve.gateway.site import Access, Site
from ringserve.gateway.web.connection import Connection
from ringserve.gateway.web.output import Flusher
from ringserve.proof.local import HANG_S
from ringserve.system import clock
from tests.certificates import certificate
from tests.gateway.rig import SERVING, Rig, load

TOKENS = 300
WORD = b" " + b"x" * 2000


class Front(Rig):
    """The test plays the ring, and the core's instructions for clients go to a real site."""

    def __init__(self, connections=4):
        self.booked, self.final, self.counted = [], [], 0
        self._acting = False
        self.bills = Bills(self._book, self._count)
        super().__init__(load(1, a=SERVING))
        self.clients = defaultdict(object)
        self.now = clock.now()
        self.site = Site(
            self.core,
            self.drain,
            Access(None, Origins(keys=False), False),
            connections,
            self.bills,
            lambda _: None,
        )

    def _book(self, word):
        self.booked.append(word.delivery)
        if word.is_last:
            self.final.append(word.delivery)

    def _count(self, client, tokens):
        self.counted = tokens

    def drain(self):
        if self._acting:  # As in the shell, since the site's own events come back here.
            return
        self._acting = True
        for order in self.core.out:
            if isinstance(order, Passed):
                self.bills.made(order)
            elif isinstance(order, Begin | Text | Fail):
                getattr(self.site, type(order).__name__.lower())(order)
        super().drain()
        self._acting = False

    def _tell(self, client, instruction):
        """The site has."""

    @property
    def connection(self):
        return next(iter(self.site.connections))

    def make(self, *, finish):
        for index in range(TOKENS):
            last = finish and index == TOKENS - 1
            self.give(self.opens[0], index, WORD, Finish.LENGTH if last else 0)

    def pass_time(self, seconds):
        for connection in list(self.site.connections):
            connection.forgive(-seconds)
            connection.check_deadlines(clock.now())


async def until(condition):
    async with asyncio.timeout(HANG_S):
        while not condition():
            await asyncio.sleep(0.002)


@asynccontextmanager
async def serving(tmp_path, tls):
    front, context, issued = Front(), None, certificate()
    if tls:
        (tmp_path / "pem").write_text(issued.key + issued.chain)
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        context.load_cert_chain(tmp_path / "pem")
    listener = socket.create_server(("127.0.0.1", 0))
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 8192)
    front.address = listener.getsockname()

    def connect(request):
        sock = socket.socket()
        sock.settimeout(HANG_S)
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
        sock.connect(front.address)
        if tls:
            sock = issued.trust.wrap_socket(
                sock, server_hostname="127.0.0.1", suppress_ragged_eofs=False
            )
        sock.sendall(request)
        return sock

    front.connect = partial(asyncio.to_thread, connect)
    protocol = partial(Connection, front.site, Flusher(), context)
    server = await asyncio.get_running_loop().create_server(protocol, sock=listener)
    pool = asyncio.create_task(front.site.parse_pool.run())
    try:
        yield front
    finally:
        pool.cancel()
        server.close()
        for connection in list(front.site.connections):
            connection.transport.abort()
        await until(lambda: not front.site.connections)
