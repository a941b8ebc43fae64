"""The signed head of the log, which nodes keep and show to every later leader."""

import random

from msgspec import Struct

TERM_STEP = 1 << 20
"""Below this, a term's bits are random. So two logs that went on from one copy share no term."""


def next_term(term: int, chance: random.Random) -> int:
    return (term // TERM_STEP + 1) * TERM_STEP + chance.randrange(TERM_STEP)


class Mark(Struct, frozen=True):
    """A leader's term, and the index of a record that was confirmed in that term."""

    term: int
    index: int
    signature: bytes = b""
