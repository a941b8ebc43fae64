"""What the loader's core asks of its shell."""

from dataclasses import dataclass

from ringserve.loader.journal.records import Entry, NodeRole


@dataclass(frozen=True)
class Commit:
    """Append the entries, or with none prove the lead, and then call `committed`."""

    entries: tuple[Entry, ...]
    snapshot: bytes | None
    """The state after `entries`, when one is due."""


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
