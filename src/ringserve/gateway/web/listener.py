"""Takes every waiting connection in each turn of the event loop.

uvloop's own server takes one a turn. A busy gateway has only a few turns a second, so its clients
would wait in the kernel's queue, where they can be neither answered nor refused.
"""

import asyncio
import ctypes
import socket
import struct
from collections.abc import Callable
from contextlib import suppress

BACKLOG = 4096
EXTRA_ACCEPTS = 16
"""So many more are taken than there is room for. Each then displaces an idle connection."""
RETRY_S = 0.05
HANDSHAKE_S = 0.02
"""How long the handshakes that are under way get to end, before the port closes."""
SO_ATTACH_FILTER = 26
_DROP_SYN = (0x30, 0, 0, 13), (0x45, 0, 1, 0x02), (0x06, 0, 0, 0), (0x06, 0, 0, 0xFFFFFFFF)
"""In classic BPF: load TCP's flags, and drop the packet if SYN is among them."""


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

    async def shut(self) -> None:
        """Close the port. That resets the connections that wait, and no balancer tries them again.

        So new ones are first kept out. Each asks again in a second, and is then refused.
        """
        code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *op) for op in _DROP_SYN))
        program = struct.pack("HP", len(_DROP_SYN), ctypes.addressof(code))
        with suppress(OSError):  # Some sandboxes have no filters.
            self._sock.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)
            await asyncio.sleep(HANDSHAKE_S)
        self.close()

    def close(self) -> None:
        self._accept()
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
