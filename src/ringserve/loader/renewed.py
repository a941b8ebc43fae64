"""Which nodes have no more need of the loader's earlier keys.

An earlier key may have leaked, but it may also be a witness's only proof of what the store has
lost. A node that a sure loader has heard since the last rotation has shown all the proof that it
had. So from that node, only the current keys count. This is noted in the store, and so goes back
with it.
"""

from collections.abc import Iterable

from msgspec import Struct

from ringserve.loader.records import NodeRole
from ringserve.protocol.marks import Mark
from ringserve.protocol.signing import Signer

MAX_NODES = 10_000


class Renewed(Struct, frozen=True):
    keys: tuple[bytes, ...] = ()
    """The loader's own public key, and any that has ended."""
    nodes: frozenset[tuple[NodeRole, str]] = frozenset()
    mark: Mark | None = None
    """It stands in for their earlier marks, since the keys or the ledger may go back alone."""

    def has(self, node: tuple[NodeRole, str], signer: Signer) -> bool:
        return node in self.nodes and self.keys == signer.era

    def after(self, nodes: Iterable[tuple[NodeRole, str]], signer: Signer, mark: Mark) -> "Renewed":
        before = self.nodes if self.keys == signer.era else frozenset()
        after = before.union(nodes)
        return Renewed(signer.era, after, mark) if len(before) < len(after) <= MAX_NODES else self
