"""Runs as journals and ledgers kept them up to 0.7.0."""

from collections.abc import Iterable

from msgspec import Struct

from ringserve.protocol import usage
from ringserve.protocol.usage import NEVER


class Gap(Struct, frozen=True):
    id: str
    cause: str
    since: float
    until: float
    accepted: bool = False


class Cut(Struct, frozen=True, array_like=True):
    """A period was closed while the ledger had a run's log only up to this position."""

    position: int
    resumed_at: float = NEVER
    accepted: Gap | None = None
    number: int = 0
    left: int = 0


class Run(Struct, frozen=True, array_like=True):
    number: int
    role: str
    """Besides those of nodes, there were made-up runs that stood for digests and losses."""
    name: str
    since: float
    idle_since: float = NEVER
    revised_at: float = 0
    ended_at: float = NEVER
    cuts: tuple[Cut, ...] = ()
    rest: tuple[float, float] = (0, 0)
    digest: int = 0
    came_blank: bool = False

    @property
    def is_real(self) -> bool:
        return self.role in ("agent", "gateway")


def current(runs: Iterable[Run]) -> list[usage.Run]:
    """Those that nodes had, in today's form."""
    return [
        usage.Run(r.number, r.role, r.name, r.since, r.idle_since, r.revised_at, rest=r.rest)
        for r in runs
        if r.is_real
    ]
