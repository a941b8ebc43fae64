"""How every link begins.

The dialler sends one byte that says which process the link is for. Both ends then prove
their role by mutual TLS. The dialler sends `Hello`, and the listener answers with its own or
`Rejected`. A message is a 32-bit little-endian length and then MessagePack.
"""

import re
import secrets
import struct
from dataclasses import dataclass, field
from typing import Any, Literal

import msgspec

from ringserve import __version__
from ringserve.protocol.cluster import Cluster, Role
from ringserve.system.errors import RingserveError

WIRE_VERSION = 9
"""Nodes refuse any other. It stays while messages only grow, which `tests/upgrade` checks."""
MESSAGES, ROWS, WEIGHTS, OFFERS, USAGE = b"M", b"R", b"W", b"O", b"U"
TOO_NEW = f"the loader runs ringserve {__version__}, so use that release's command, or upgrade it"
HANDSHAKE_S = 10.0
MAX_HELLO_BYTES = 4096
LENGTH = struct.Struct("<I")

Purpose = Literal[
    "control",
    "upgrade",
    "operator",
    "usage",
    "sessions",
    "ring",
    "rows",
    "mirror",
    "weights",
    "source",
    "offers",
    "copy",
]
FOR_WEIGHTS = "weights", "source", "offers"
"""From an agent, from the leading loader, and from any loader. The last has an opening of its own,
so that a standby never answers a node which asks for the leader."""
WITHIN_A_RING = "ring", "rows", "mirror"
"""Only nodes of one release have these links, so what passes there may change freely."""
OPENINGS = {"weights": WEIGHTS, "source": WEIGHTS, "offers": OFFERS, "usage": USAGE + MESSAGES}
"""A loader reads the first of those two bytes, and its ledger's process the second."""
DIALLERS: dict[Purpose, tuple[Role, ...]] = {
    "control": ("agent", "gateway"),
    "upgrade": ("agent", "gateway"),
    "operator": ("operator", "loader"),
    "usage": ("agent", "gateway", "operator", "loader"),
    "sessions": ("gateway",),
    "ring": ("agent",),
    "rows": ("agent",),
    "mirror": ("agent",),
    "weights": ("agent", "gateway"),
    "source": ("agent", "gateway"),
    "offers": ("agent", "gateway"),
    "copy": ("agent", "gateway", "loader"),
}
LISTENERS: dict[Purpose, Role] = {
    "control": "loader",
    "upgrade": "loader",
    "operator": "loader",
    "usage": "loader",
    "sessions": "agent",
    "ring": "agent",
    "rows": "agent",
    "mirror": "agent",
    "weights": "agent",
    "source": "loader",
    "offers": "loader",
    "copy": "loader",
}


class LinkError(RingserveError):
    """A link could not be made, or has ended."""


class RejectedError(LinkError):
    """One end turned the other away, and gave the reason."""


class NameTakenError(RejectedError):
    """A loader has turned this node away, since another process now has its name."""


def name_in_use(role: str, name: str) -> str:
    """A loader's reason for that. Nodes know it by these words."""
    return f"another {role} named {name} is running"


class Hello(msgspec.Struct, frozen=True, tag=True, omit_defaults=True):
    version: int
    software: str
    cluster_id: str
    role: Role
    name: str
    incarnation: int
    purpose: Purpose
    link: int = 0
    """A secret number, by which the dialler can later move the link to a new connection."""
    renews: bool = False
    """This is such a connection."""
    is_sole: bool = False
    """A loader whose store no other can share, so that its address will lead to no successor."""

    @property
    def probes(self) -> bool:
        """Whether the dialler next sends a full-size `Pulse`, for the listener to echo."""
        return self.purpose == "sessions" and not self.renews

    @property
    def is_later(self) -> bool:
        """Whether its release is later than this process's."""
        theirs, ours = (re.findall("[0-9]+", each) for each in (self.software, __version__))
        return list(map(int, theirs)) > list(map(int, ours))


class Rejected(msgspec.Struct, frozen=True, tag=True):
    reason: str
    for_now: bool = False
    """Stay on the line, since another greeting follows."""


GREETING = msgspec.msgpack.Decoder(Hello | Rejected)


@dataclass(frozen=True)
class Identity:
    """Who this process is."""

    cluster: Cluster
    role: Role
    name: str
    incarnation: int = field(default_factory=lambda: secrets.randbits(63))
    is_sole: bool = False

    def hello(self, purpose: Purpose) -> Hello:
        return Hello(
            WIRE_VERSION,
            __version__,
            self.cluster.id,
            self.role,
            self.name,
            self.incarnation,
            purpose,
            is_sole=self.is_sole,
        )

    def check(self, peer: Hello | Rejected, certificate: Any, *, dialled: Purpose | None) -> Hello:
        """Return the peer's greeting if it may have this link, or raise `RejectedError`."""
        if isinstance(peer, Rejected):
            is_loader = (("commonName", "loader"),) in certificate["subject"]
            if is_loader and peer.reason == name_in_use(self.role, self.name):
                raise NameTakenError(peer.reason)
            raise RejectedError(peer.reason)
        who = f"{peer.role} {peer.name}"
        if peer.version != WIRE_VERSION:
            raise RejectedError(
                f"{who} runs ringserve {peer.software} with wire version {peer.version}, but "
                f"{self.role} {self.name} runs {__version__} with wire version {WIRE_VERSION}"
            )
        if peer.cluster_id != self.cluster.id:
            raise RejectedError(f"{who} belongs to another cluster")
        if (("commonName", peer.role),) not in certificate["subject"]:
            raise RejectedError(f"{who} does not hold a credential for that role")
        for ((kind, bound),) in certificate["subject"]:
            if kind == "userId" and bound != peer.name:
                raise RejectedError(f"{who} holds the credential of {peer.role} {bound}")
        purpose = dialled or peer.purpose
        dialler, listener = (self.role, peer.role) if dialled else (peer.role, self.role)
        if dialler not in DIALLERS[purpose] or listener != LISTENERS[purpose]:
            raise RejectedError(f"role {dialler} may not open a {purpose} link to role {listener}")
        if purpose in WITHIN_A_RING and peer.software != __version__:
            raise RejectedError(
                f"{who} runs ringserve {peer.software} and {self.role} {self.name} runs "
                f"{__version__}, but a ring's hosts and standbys must run one release"
            )
        return peer


_encode = msgspec.msgpack.Encoder().encode


def frame(message: object) -> bytes:
    body = _encode(message)
    return LENGTH.pack(len(body)) + body


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    try:
        valid = host.strip("[]").encode("idna") and port.isdecimal() and int(port) <= 65535
    except UnicodeError:  # As for "a..b", on which a dial would raise no `OSError`.
        valid = False
    if not valid:
        raise RingserveError(f"{address!r} is not an address of the form HOST:PORT")
    return host.strip("[]"), int(port)
