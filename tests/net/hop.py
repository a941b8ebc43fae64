"""Two agents' data planes on real sockets, with stand-ins for their cores."""

import asyncio
import contextlib
import queue
import socket
import threading

import uvloop

from ringserve.host.agent.buffer import Buffer
from ringserve.host.agent.data_plane import DataPlane
from ringserve.host.agent.link import Links
from ringserve.host.agent.mail import Mail
from ringserve.host.stage.flags import ReadyFlags
from ringserve.protocol import credentials
from ringserve.protocol.cluster import Cluster, Settings
from ringserve.protocol.fence import RingId
from ringserve.protocol.handshake import Identity
from ringserve.protocol.link import advertised, bind, serve
from ringserve.protocol.ring import Batch, Lane
from ringserve.system.linux import memory_file

RING = RingId(1, 2, "east")
ROW_BYTES = 16384
WAIT_S = 60


class Host:
    """Runs its own event loop on a thread, and is its data plane's core."""

    def __init__(self, cluster, name, ip="127.0.0.1"):
        self.identity = Identity(cluster, "agent", name)
        self.listener = bind(f"{ip}:0")
        self.address = advertised(self.listener, None)
        self.flags = ReadyFlags(memory_file("flags"))
        self.events, self.changes, self.failures = (queue.SimpleQueue() for _ in range(3))
        self.out = []
        self.links = Links(self.out, lambda buffer: self.pool.free(buffer.index))
        self.welcomes = True
        self._started = threading.Event()
        self._thread = threading.Thread(target=lambda: uvloop.run(self._run()), daemon=True)
        self._thread.start()
        assert self._started.wait(WAIT_S)

    async def _run(self):
        self.loop, self._main = asyncio.get_running_loop(), asyncio.current_task()
        with contextlib.suppress(asyncio.CancelledError), self.listener:
            async with asyncio.TaskGroup() as tasks:
                (mail := Mail()).listen(True)
                plane = DataPlane(self.identity, self, self.drain, self.flags, tasks, mail)
                self.plane = plane
                self.pool = plane.open(RING, ROW_BYTES)
                self._started.set()
                await serve(self.identity, self.listener, plane.converse, take_rows=plane.take)

    def do(self, action, *arguments):
        async def run():
            action(*arguments)
            self.drain()

        asyncio.run_coroutine_threadsafe(run(), self.loop).result(WAIT_S)

    def drain(self):
        while self.out:
            self.plane.carry_out(self.out.pop(0))

    def dial(self, address):
        self.do(self.plane.connect, frozenset(), frozenset({"h2"}), {"h2": address})

    def close(self):
        self.loop.call_soon_threadsafe(self._main.cancel)
        self._thread.join(WAIT_S)

    def accepts_rows(self, host, origin):
        return self.welcomes

    def check_sent(self, host, ticket, is_sound):
        pass

    def dial_failed(self, host, address, cause):
        self.failures.put(cause)

    def row_link_changed(self, host, outgoing, up, now):
        self.changes.put(up)

    def batch_arrived(self, host, buffer, now):
        self.events.put(buffer)

    def batch_refused(self, host, ring):
        self.events.put(ring)

    def rows_arrived(self, buffer, flag, now):
        self.events.put("whole")

    def rows_lost(self, buffer, flag, now):
        self.events.put("lost")


class Proxy:
    """On another address, so that it stands for a network. `change` gets what the dialler sends."""

    def __init__(self, target, change, ip="127.0.0.2"):
        self.sockets = []
        self._listener = bind(f"{ip}:0")
        self.address = advertised(self._listener, None)
        self._target, self._change = target.rsplit(":", 1), change
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self):
        with contextlib.suppress(OSError):
            while True:
                near, _ = self._listener.accept()
                far = socket.create_connection(self._target)
                self.sockets.append(near)
                for ends in (near, far, self._change), (far, near, bytes):
                    threading.Thread(target=self._copy, args=ends, daemon=True).start()

    def _copy(self, source, sink, change):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(change(data))
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def close(self):
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()


def new_cluster(folder):
    credentials.issue(folder)
    Settings("test", ("h:1",)).write(folder)
    return Cluster(folder)


class Hop:
    def __init__(self, near, far, proxy=None):
        self.near, self.far, self.proxy = near, far, proxy
        near.dial((proxy or far).address)
        assert self.changed() == (True, True)

    def changed(self):
        return self.near.changes.get(timeout=WAIT_S), self.far.changes.get(timeout=WAIT_S)

    def send(self, rows, byte=b"r", flag=0, **header):
        header = {"ring": RING, "epoch": 1, "lane": Lane.PREFILL, "number": 0} | header
        buffer = Buffer(Batch(rows=rows, **header), self.near.pool.take(rows), flag)
        self.near.pool.arena.rows(buffer.index, rows)[:] = ord(byte)
        self.near.do(self.near.links.send, "h2", buffer)
        return buffer

    def next(self):
        return self.far.events.get(timeout=WAIT_S)

    def rows(self, buffer):
        return self.far.pool.arena.rows(buffer.index, buffer.batch.rows)

    def close(self):
        for each in filter(None, (self.near, self.far, self.proxy)):
            each.close()
