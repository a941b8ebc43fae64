"""Rows go first on a link: all of a node's links for weights share one small window.

Weights can add no more than that window to any queue that a row must pass, however many peers ask
and however fast they read. That needs no setting of a switch or a queueing discipline.
"""

import math
import socket
from contextlib import suppress

from ringserve.protocol import tcp
from ringserve.protocol.link import Link
from ringserve.system import clock

WINDOW_BYTES = 128 << 10
WINDOW_S = 0.001
"""The window is those bytes, and what the node has lately sent in this time."""
RATE_S = 0.25
LOWER_EFFORT = 0x04
"""The DSCP class of RFC 8622, for networks that honour it."""


class Window:
    def __init__(self) -> None:
        self._sending: set[Link] = set()
        self._bytes_per_s = 0.0
        self._at = clock.now()

    def send(self, link: Link, data: bytes) -> None:
        now = clock.now()
        self._bytes_per_s *= math.exp((self._at - now) / RATE_S)
        self._bytes_per_s += len(data) / RATE_S
        self._at = now
        self._sending.add(link)
        with suppress(OSError, AttributeError):  # The link has ended.
            path = tcp.path_of([link.socket])
            window = WINDOW_BYTES + self._bytes_per_s * (WINDOW_S + path.round_trip_s)
            share = int(window / len(self._sending)) + 2 * path.packet_slack_bytes
            link.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, share // 2)  # Doubled.
        link.send(data)

    def leave(self, link: Link) -> None:
        self._sending.discard(link)


def mark_as_bulk(link: Link) -> None:
    with suppress(OSError, AttributeError):
        link.socket.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, LOWER_EFFORT)
        link.socket.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_TCLASS, LOWER_EFFORT)
