"""Bounds the connections to a node's port that have not yet proved who they are.

They may have only a share of the file limit. Once that is used, the oldest makes room, so that
connections which say nothing neither starve the node nor keep its peers out. But while handshakes
succeed, the lobby is only a queue: ending its oldest would throw away the work done for them.
"""

import resource
import socket
from contextlib import suppress

FILE_SHARE = 8
"""One in so many of a process's files."""
SILENT_S = 0.05
"""A peer sends its first byte along with its connection."""
SLOW_S = 1.0
"""A handshake that has begun has this long before it must make room."""


class Lobby:
    def __init__(self, most: int) -> None:
        files, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        self._most = min(most, files // FILE_SHARE)
        self._silent: dict[socket.socket, float] = {}
        self._speaking: dict[socket.socket, float] = {}
        self._moves_until = 0.0

    def enter(self, sock: socket.socket, now: float) -> None:
        self._silent[sock] = now + SILENT_S

    def spoke(self, sock: socket.socket, now: float) -> None:
        if self._silent.pop(sock, None):
            self._speaking[sock] = now + SLOW_S

    def proved(self, sock: socket.socket, now: float) -> None:
        if self._speaking.pop(sock, None):
            self._moves_until = now + SLOW_S

    def leave(self, sock: socket.socket) -> None:
        self._silent.pop(sock, None)
        self._speaking.pop(sock, None)

    @property
    def is_full(self) -> bool:
        return len(self._silent) + len(self._speaking) >= self._most

    def make_room(self, now: float) -> None:
        """End one connection that has had its time. Whoever reads it sees that, and closes it."""
        for waiting in self._silent, self._speaking:
            sock = next(iter(waiting), None)
            if sock and now >= max(waiting[sock], self._moves_until):
                del waiting[sock]
                with suppress(OSError):
                    sock.shutdown(socket.SHUT_RDWR)
                return
