"""How far the store has got, in a form that nodes keep and show to every later leader."""

import random
from typing import Literal

from msgspec import Struct

Part = Literal["keys", "ledger"]
"""The parts of the store besides the journal. Each counts its own commits."""
TERM_STEP = 1 << 20
"""Below this, a term's bits are random."""


def next_term(term: int, chance: random.Random) -> int:
    return (term // TERM_STEP + 1) * TERM_STEP + chance.randrange(TERM_STEP)


class Mark(Struct, frozen=True):
    """A leader's term, and counts of commits that were durable in it."""

    term: int
    journal: int
    """The sequence number of the last entry."""
    keys: int = 0
    ledger: int = 0
    signature: bytes = b""


class Marked(Struct, frozen=True, tag=True):
    """Goes ahead of bound keys and of usage reports, so that neither outruns its mark."""

    mark: Mark
