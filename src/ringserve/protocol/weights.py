"""Messages by which weights travel.

The loader sends each node its `Shares` ahead of any assignment that needs them. They are advice:
neither signed nor stored, since every byte is checked against the pin. So they may hold a URL's
credentials.

On a link for weights the listener first sends an `Invitation`. The dialler then sends one `Want` at
a time, and the listener answers with `Lack`, or with each `Chunk` and then `Whole`.
"""

from typing import Annotated

from msgspec import Meta, Struct

from ringserve.backends.interface import Pin
from ringserve.backends.inventory import Inventory, Piece

MAX_CHUNK_BYTES = 1 << 20


class Route(Struct, frozen=True, array_like=True):
    """A node's place in the chain of all that need the same pieces."""

    depth: int = 0
    ahead: tuple[str, ...] = ()
    """The nearest hosts before it, nearest first. A node waits only for these, so none deadlock."""
    behind: tuple[str, ...] = ()


class Grant(Struct, frozen=True, array_like=True):
    """A loader's word that one node may have these layers, and the files that every node needs."""

    inventory: str = ""
    """Its digest."""
    layers: frozenset[int] = frozenset()
    signature: bytes = b""


class Share(Struct, frozen=True):
    """What one node needs of one generation's model."""

    generation: int
    model: str
    pin: Pin
    layers: frozenset[int] | None = None
    """Empty for a gateway. None for a node that only offers what it has."""
    routes: dict[int, Route] = {}
    """By audience."""
    holders: tuple[str, ...] = ()
    """The hosts that have a folder by the model's name."""
    private_url: str = ""
    """`model` with the credentials that the operator wrote in it."""
    absent: tuple[str, ...] | None = ()
    """Some hosts that are out of contact, and so might be holders. Only a node whose fetch fails is
    told, and the others get None."""
    limit_s: float = 60.0
    """The load fails after this long without progress."""
    grant: Grant = Grant()
    signers: tuple[bytes, ...] = ()
    """The loader's public keys, by which to check the grants of others."""
    hosts_only: bool = False
    """The URL's credentials would open all the weights, so this gateway is not told them."""
    slow_standbys: int = 0
    """How many have been sent to the end of the chains. Their transfers must not be waited out."""

    @property
    def inventory(self) -> Inventory:
        assert isinstance(self.pin.inventory, Inventory)
        return self.pin.inventory

    def pieces(self) -> list[Piece]:
        return [] if self.layers is None else self.inventory.needed(self.layers)


class Shares(Struct, frozen=True, tag=True):
    shares: tuple[Share, ...] = ()
    addresses: dict[str, str] = {}
    keep: frozenset[str] = frozenset()
    """The digests of the inventories that a live generation or a default rollback needs."""
    besides: bool = False
    """A halted loader does not know what runs, so these add to the last that a node was given."""
    unfinished: frozenset[str] = frozenset()
    """As `keep`, for failed loads that may be tried again. These go only if the disk is short."""


class Invitation(Struct, frozen=True, tag=True):
    """To make the connection for chunks: see `weights.pipe`."""

    ticket: bytes
    key: Annotated[bytes, Meta(min_length=32, max_length=32)]


class Want(Struct, frozen=True, tag=True):
    generation: int
    digest: str
    waits: bool
    """Whether to pass the piece on as it arrives, if the listener is fetching it too."""
    patience_s: float
    """The listener says that it lacks the piece once that fetch has been idle for this long."""
    grant: Grant


class Chunk(Struct, frozen=True, tag=True):
    """The piece's next bytes are on that connection."""

    size: int
    idle_s: float
    """As in `Wait`."""
    was_whole: bool = False
    """The listener had the whole piece when it was asked, so nothing ahead of it sets the pace."""


class Wait(Struct, frozen=True, tag=True):
    """The listener is getting on with it."""

    idle_s: float
    """If the listener is fetching too: how long ago its chain last got anything from an origin."""


class Again(Struct, frozen=True, tag=True):
    """The chunks so far are void, and the piece starts over."""


class Whole(Struct, frozen=True, tag=True):
    """The listener has found its own copy right."""


class Lack(Struct, frozen=True, tag=True):
    trying: bool = False
    """The listener has failed to get the piece, and will try again."""


Supply = Chunk | Wait | Again | Whole | Lack


def chunk_bytes(size: int) -> int:
    """Each host of a chain delays a piece by one chunk, so a chunk is a small part of it."""
    return min(max(size // 64, 64 << 10), MAX_CHUNK_BYTES)
