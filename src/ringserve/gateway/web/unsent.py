"""Whether the kernel still has bytes to send on a socket, and word when it has sent them."""

import asyncio
import ctypes
import fcntl
import select
import socket
import struct
import weakref
from collections.abc import Callable
from contextlib import suppress

_SIOCOUTQNSD = 0x894B
_NOTHING = bytes(4)
_SO_ATTACH_FILTER = 26
_DROP_ALL = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
"""The packet filter `ret #0`."""


def stop_sending(sock: socket.socket) -> None:
    """TCP that hears no more from its peer never learns that a full window has opened."""
    with suppress(OSError):
        program = struct.pack("HP", 1, ctypes.addressof(_DROP_ALL))
        sock.setsockopt(socket.SOL_SOCKET, _SO_ATTACH_FILTER, program)


class Unsent:
    """It has its own epoll, since an event loop lets nobody else watch a transport's socket."""

    def __init__(self) -> None:
        self._epoll = select.epoll()
        weakref.finalize(self, self._epoll.close)
        self._watched: dict[int, tuple[socket.socket, Callable[[], None]]] = {}

    def watch(self, sock: socket.socket, then: Callable[[], None]) -> bool:
        """If anything is unsent, call `then` once that has left or the connection has broken."""
        file = sock.fileno()
        self.forget(file)
        try:
            if fcntl.ioctl(file, _SIOCOUTQNSD, _NOTHING) == _NOTHING:
                return False
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, 1)
            self._epoll.register(file, select.EPOLLOUT)
        except OSError:  # As in a sandbox whose TCP is not Linux's.
            return False
        if not self._watched:
            asyncio.get_running_loop().add_reader(self._epoll.fileno(), self._tell)
        self._watched[file] = sock, then
        return True

    def forget(self, file: int) -> bool:
        """Return whether it was watched."""
        if watched := self._watched.pop(file, None):
            with suppress(OSError):  # It has just been closed.
                self._epoll.unregister(file)
                watched[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, 0)
            if not self._watched:
                asyncio.get_running_loop().remove_reader(self._epoll.fileno())
        return watched is not None

    def _tell(self) -> None:
        for file, _ in self._epoll.poll(0):
            if watched := self._watched.get(file):
                self.forget(file)
                watched[1]()
