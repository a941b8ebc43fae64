"""How far the store has got, in a form that nodes keep and show to every later leader."""

from typing import Literal

from msgspec import Struct

Part = Literal["keys", "ledger"]
"""The parts of the store besides the journal. Each counts its own commits."""


class Mark(Struct, frozen=True, order=True):
    """A leader's term, and counts of commits that were durable in it. Later marks are greater."""

    term: int
    journal: int
    """The sequence number of the last entry."""
    keys: int = 0
    ledger: int = 0
    signature: bytes = b""
