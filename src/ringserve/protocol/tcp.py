"""Making TCP connections on ordinary networks.

- A name may have several addresses, of which some drop packets. All are tried, a moment apart
  (RFC 8305), so a dead one cannot use up the dialler's time.
- A failure names each address and what it did, since an operator has to mend it.
"""

import asyncio
import errno
import os
import socket
import statistics
import struct
from collections.abc import Iterable
from contextlib import suppress
from typing import NamedTuple

from ringserve.protocol.handshake import LinkError, split_address

NEXT_ADDRESS_S = 0.25
"""How long one of a name's addresses has to itself before the next is tried too."""
DEAD_PEER_S = 60
"""TCP gives up on a machine that acknowledges nothing for this long."""
PAUSED_PEER_S = 24 * 3600
"""Linux has one limit for that and for a process that reads nothing, though its machine answers.
Links whose end costs a replay have this one instead, while the machine does answer."""
KEEPALIVE_S = DEAD_PEER_S // 4
RETRANSMIT_S = 2
"""The longest pause between TCP's tries. Left to double, it makes a cut last up to twice as long,
and four times after one more lost packet. Linux gives up after 15 unanswered probes of a closed
window, so a shorter one would break links in short cuts."""
TCP_RTO_MAX_MS = 44
CONGESTION_CONTROLS = b"reno", b"cubic"
"""For rows, the last of these that the system allows. Any user may choose Reno. Neither paces, so
a decode batch leaves at the wire's speed, and the link's own window keeps queues short. BBR fills
only 77% of a 10 Gbit/s wire (journal/decisions/links.md)."""
_INFO = struct.Struct("16xI48xI76xI")
"""`tcpi_snd_mss`, `tcpi_rtt` and `tcpi_min_rtt` of `struct tcp_info`."""
_LAST_DATA = struct.Struct("52xI")
"""Its `tcpi_last_data_recv`."""
MAX_JITTER = 4
"""A usual round trip of more than this many times the least one was a passing queue."""
_CAUSES = {
    errno.ECONNREFUSED: "refused the connection",
    errno.EHOSTUNREACH: "has no route from here",
    errno.ENETUNREACH: "has no route from here",
}


def keep_alive(sock: socket.socket, keepalive_s: int = KEEPALIVE_S) -> None:
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, keepalive_s)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, keepalive_s)
    set_patience(sock, for_pause=False)


def set_patience(sock: socket.socket, *, for_pause: bool) -> None:
    limit_s = PAUSED_PEER_S if for_pause else DEAD_PEER_S
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, limit_s * 1000)


def tune(sock: socket.socket, keepalive_s: int = KEEPALIVE_S) -> None:
    """For a link between nodes, whose round trip is far shorter than `RETRANSMIT_S`."""
    keep_alive(sock, keepalive_s)
    with suppress(OSError):  # Linux has it from 6.15.
        sock.setsockopt(socket.IPPROTO_TCP, TCP_RTO_MAX_MS, RETRANSMIT_S * 1000)


def is_stalled(sock: socket.socket) -> bool:
    """Whether TCP's last two retransmissions or probes have gone unanswered."""
    _, _, retransmissions, probes = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 4)
    return max(retransmissions, probes) >= 2


def silent_s(sock: socket.socket) -> float:
    """The time since any data arrived."""
    info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_DATA.size)
    return float(_LAST_DATA.unpack(info)[0] / 1000)


class Path(NamedTuple):
    round_trip_s: float = 0
    packet_slack_bytes: int = 0
    """Two packets for each socket, which TCP may hold before it acknowledges them. It matters in
    tunnels, whose packets can have 64 KiB."""


def path_of(sockets: Iterable[socket.socket]) -> Path:
    """What the handshakes of a link's fresh sockets have shown."""
    infos = (sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _INFO.size) for sock in sockets)
    packets, usual, least = zip(*map(_INFO.unpack, infos), strict=True)
    round_trip_us = min(statistics.median(usual), MAX_JITTER * min(least))
    return Path(round_trip_us / 1e6, 2 * sum(packets))


def hosts_of(sock: socket.socket) -> tuple[str, str]:
    """The IP addresses of this end and of the other."""
    return sock.getsockname()[0], sock.getpeername()[0]


async def connect(address: str, within_s: float) -> socket.socket:
    """Return a connection to the first address that takes one, or raise `LinkError`."""
    host, port = split_address(address)
    loop = asyncio.get_running_loop()
    causes = {host: "could not be looked up in time"}
    tries: list[asyncio.Task[None]] = []
    connected: list[socket.socket] = []

    async def attempt(family: int, target: tuple[str, int]) -> None:
        causes[target[0]] = "gave no answer"
        try:
            connected.append(await open_socket(family, target))
        except OSError as error:
            number = error.errno or 0
            causes[target[0]] = _CAUSES.get(number, f"failed ({os.strerror(number)})")

    try:
        async with asyncio.timeout(within_s):
            found = await loop.getaddrinfo(host, port, type=socket.SOCK_STREAM)
            causes.clear()
            untried = list({target: family for family, _, _, _, target in found}.items())
            while not connected and (untried or not all(each.done() for each in tries)):
                if untried:
                    target, family = untried.pop(0)
                    tries.append(asyncio.create_task(attempt(family, target)))  # type: ignore[arg-type]
                await asyncio.wait(
                    [each for each in tries if not each.done()],
                    timeout=NEXT_ADDRESS_S if untried else None,
                    return_when=asyncio.FIRST_COMPLETED,
                )
            if connected:
                return connected.pop(0)
    except TimeoutError:
        pass
    except OSError as error:
        causes[host] = f"could not be looked up ({error.strerror})"
    finally:
        for each in tries:
            each.cancel()
        for spare in connected:
            spare.close()
    raise UnreachableError(address, "; ".join(f"{ip} {cause}" for ip, cause in causes.items()))


async def open_socket(
    family: int, target: tuple[str, int] | str, *, for_rows: bool = False
) -> socket.socket:
    sock = socket.socket(family)
    try:
        for name in CONGESTION_CONTROLS if for_rows else ():
            with suppress(OSError):
                sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, name)
        sock.setblocking(False)
        await asyncio.get_running_loop().sock_connect(sock, target)
    except BaseException:
        sock.close()
        raise
    return sock


class UnreachableError(LinkError):
    def __init__(self, address: str, cause: str) -> None:
        super().__init__(f"cannot reach {address}: {cause}")
        self.cause = cause
