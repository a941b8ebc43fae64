"""What the loader's core asks of its shell."""

from dataclasses import dataclass

from ringserve.loader.journal.records import Entry, NodeRole, Recovery


@dataclass(frozen=True)
class Commit:
    """Append the entries, or with none prove the lead, and then call `committed`."""

    entries: tuple[Entry, ...]
    snapshot: bytes | None
    """The state after `entries`, when one is due."""

    @property
    def recovered_at(self) -> int:
        """The Unix time of a recovery among the entries, or 0. It needs a new era of the log."""
        return next((int(e.record.at) for e in self.entries if isinstance(e.record, Recovery)), 0)


@dataclass(frozen=True)
class Send:
    link: int
    message: object


@dataclass(frozen=True)
class Close:
    link: int


@dataclass(frozen=True)
class Destroyed:
    """An operator has declared that this node's copy of the log, if it had one, is gone."""

    role: NodeRole
    name: str


@dataclass(frozen=True)
class GiveUp:
    """Start from the latest log that survives, wait for no holder, and halt."""


Order = Commit | Send | Close | Destroyed | GiveUp
