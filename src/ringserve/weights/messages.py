"""What a node and its helper for weights say to each other."""

from msgspec import Struct

from ringserve.protocol.cluster import Role
from ringserve.protocol.weights import Shares
from ringserve.weights.stock import Report


class Setup(Struct, frozen=True):
    cluster: str
    role: Role
    name: str
    depot: str
    model_root: str | None
    budget_bytes: int


class Orders(Struct, frozen=True):
    """All that the helper is to do, in place of what it was told before."""

    shares: Shares
    open: dict[int, int]
    """The generation of each order."""


class Idle(Struct, frozen=True, tag=True):
    taken: int
    """The `Orders` and connections so far. If the node has sent no more, the helper may go."""


FromHelper = Report | Idle
