"""Takes every waiting connection in each turn of the event loop.

uvloop's own server takes one a turn. A busy gateway has only a few turns a second, so its clients
would wait in the kernel's queue, where they can be neither answered nor refused.
"""

import asyncio
import socket
from collections.abc import Callable

BACKLOG = 4096
EXTRA_ACCEPTS = 16
"""So many more are taken than there is room for. Each then displaces an idle connection."""
RETRY_S = 0.05


class Listener:
    def __init__(
        self, sock: socket.socket, protocol: Callable[[], asyncio.Protocol], room: Callable[[], int]
    ) -> None:
        """`room` says how many more connections may be open."""
        self._room = room
        self._sock = sock
        self._protocol = protocol
        self._loop = asyncio.get_running_loop()
        self._starting: set[asyncio.Task[None]] = set()
        sock.setblocking(False)
        sock.listen(BACKLOG)
        self._watch()

    def close(self) -> None:
        self._accept()  # The kernel would reset those that wait, and no balancer tries them again.
        self._loop.remove_reader(self._sock.fileno())
        self._sock.close()

    def _watch(self) -> None:
        if self._sock.fileno() >= 0:
            self._loop.add_reader(self._sock.fileno(), self._accept)

    def _accept(self) -> None:
        for _ in range(min(BACKLOG, self._room() + EXTRA_ACCEPTS) - len(self._starting)):
            try:
                accepted, _ = self._sock.accept()
            except BlockingIOError:
                return
            except OSError:  # With no file or memory left, the socket stays readable.
                self._loop.remove_reader(self._sock.fileno())
                self._loop.call_later(RETRY_S, self._watch)
                return
            task = self._loop.create_task(self._start(accepted))
            self._starting.add(task)
            task.add_done_callback(self._starting.discard)

    async def _start(self, accepted: socket.socket) -> None:
        try:
            await self._loop.connect_accepted_socket(self._protocol, accepted)
        except OSError:  # The client has reset it already.
            accepted.close()
