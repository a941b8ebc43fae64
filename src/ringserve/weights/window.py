"""Rows go first on a link: all of a node's links for weights share one small window.

Weights can add no more than that window to any queue that a row must pass, however many peers ask
and however fast they read. That needs no setting of a switch or a queueing discipline.
"""

import math
import os
import socket
import stat
from collections.abc import Iterator
from contextlib import suppress

from ringserve.protocol import tcp
from ringserve.system import clock

WINDOW_BYTES = 128 << 10
WINDOW_S = 0.001
"""The window is those bytes, and what the node has lately sent in this time."""
RATE_S = 0.25
CLAMP_S = 0.01
"""How often the windows of downloads are set, since the kernel widens them again."""
LOWER_EFFORT = 0x04
"""The DSCP class of RFC 8622, for networks that honour it."""


class _Rate:
    def __init__(self) -> None:
        self._bytes_per_s = 0.0
        self._at = clock.now()

    def add(self, size: int) -> None:
        now = clock.now()
        self._bytes_per_s *= math.exp((self._at - now) / RATE_S)
        self._bytes_per_s += size / RATE_S
        self._at = now

    def share(self, sock: socket.socket, transfers: int, round_trips: int) -> int:
        path = tcp.path_of([sock])
        window = WINDOW_BYTES + self._bytes_per_s * (WINDOW_S + round_trips * path.round_trip_s)
        return max(int(window / transfers), 2 * path.packet_slack_bytes)


class Window:
    """For what a node sends to its peers."""

    def __init__(self) -> None:
        self._sending: set[socket.socket] = set()
        self._rate = _Rate()

    def admit(self, sock: socket.socket, size: int) -> None:
        """Call before sending that many bytes."""
        self._rate.add(size)
        self._sending.add(sock)
        with suppress(OSError):  # The link has ended.
            share = self._rate.share(sock, len(self._sending), 1)
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, share // 2)  # Doubled.

    def leave(self, sock: socket.socket) -> None:
        self._sending.discard(sock)


class DownloadWindow:
    """For what a node reads from a URL, whose server heeds only TCP's receive window."""

    def __init__(self) -> None:
        self.transfers = 0
        self._rate = _Rate()
        self._clamped_at = -math.inf

    def received(self, size: int) -> None:
        self._rate.add(size)
        if (now := clock.now()) - self._clamped_at < CLAMP_S:
            return
        self._clamped_at = now
        for sock in _sockets():
            with sock, suppress(OSError):  # It has ended, or is not for TCP.
                if not sock.getsockopt(socket.IPPROTO_IP, socket.IP_TOS) & LOWER_EFFORT:
                    # With one round trip, each pause between requests would cut the rate.
                    share = self._rate.share(sock, self.transfers, 2)
                    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP, share)


def _sockets() -> Iterator[socket.socket]:
    """Copies of all this process's sockets, since the library that downloads hands out none."""
    for name in os.listdir("/proc/self/fd"):
        with suppress(OSError):
            if stat.S_ISSOCK(os.fstat(int(name)).st_mode):
                yield socket.fromfd(int(name), socket.AF_INET, socket.SOCK_STREAM)


def mark_as_bulk(sock: socket.socket) -> None:
    # Under BBR, some peers got a sixth of what others did (journal/decisions/weights-by-digest.md).
    for name in tcp.CONGESTION_CONTROLS:
        with suppress(OSError):
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, name)
    with suppress(OSError):
        sock.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, LOWER_EFFORT)
        sock.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_TCLASS, LOWER_EFFORT)
