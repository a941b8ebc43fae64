"""Rows go first on a link: all of a node's links for weights share one small window.

Weights can add no more than that window to any queue that a row must pass, however many peers ask
and however fast they read. That needs no setting of a switch or a queueing discipline.
"""

import math
import socket
from contextlib import suppress

from ringserve.protocol import tcp
from ringserve.system import clock

WINDOW_BYTES = 128 << 10
WINDOW_S = 0.001
"""The window is those bytes, and what the node has lately sent in this time."""
RATE_S = 0.25
LOWER_EFFORT = 0x04
"""The DSCP class of RFC 8622, for networks that honour it."""


class Window:
    def __init__(self) -> None:
        self._sending: set[socket.socket] = set()
        self._bytes_per_s = 0.0
        self._at = clock.now()

    def admit(self, sock: socket.socket, size: int) -> None:
        """Call before sending that many bytes."""
        now = clock.now()
        self._bytes_per_s *= math.exp((self._at - now) / RATE_S)
        self._bytes_per_s += size / RATE_S
        self._at = now
        self._sending.add(sock)
        with suppress(OSError):  # The link has ended.
            path = tcp.path_of([sock])
            window = WINDOW_BYTES + self._bytes_per_s * (WINDOW_S + path.round_trip_s)
            share = max(int(window / len(self._sending)), 2 * path.packet_slack_bytes)
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, share // 2)  # Doubled.

    def leave(self, sock: socket.socket) -> None:
        self._sending.discard(sock)


def mark_as_bulk(sock: socket.socket) -> None:
    # Under BBR, some peers got a sixth of what others did (journal/weights-by-digest.md).
    for name in tcp.CONGESTION_CONTROLS:
        with suppress(OSError):
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, name)
    with suppress(OSError):
        sock.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, LOWER_EFFORT)
        sock.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_TCLASS, LOWER_EFFORT)
