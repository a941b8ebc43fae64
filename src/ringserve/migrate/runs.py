"""Runs as journals and ledgers kept them up to 0.7.0."""

from msgspec import Struct

from ringserve.protocol import usage
from ringserve.protocol.usage import NEVER, Gap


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

    @property
    def is_real(self) -> bool:
        return self.role in ("agent", "gateway")

    def current(self) -> usage.Run:
        times = self.since, self.idle_since, self.revised_at
        return usage.Run(self.number, self.role, self.name, *times, self.rest)
