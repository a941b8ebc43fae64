"""What the loader's core asks of its shell."""

from dataclasses import dataclass

from ringserve.loader.records import Entry


@dataclass(frozen=True)
class Commit:
    """If the store's term is still `held_term`: set it to `term`, append, and call `committed`."""

    held_term: int
    term: int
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
