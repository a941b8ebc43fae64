"""What neighbouring hosts say to each other about their links, and to the loader about each other.

See `health.watch` for the rules.
"""

from typing import Literal, NamedTuple

from msgspec import Struct

FULL_SIZE_BYTES = 10_000
"""More than a jumbo frame holds, so a path that drops large packets drops this."""
PAD_S = 0.5
"""A link for rows that has carried nothing for this long carries full-size padding."""
RESTART_S = 3.5
"""A process that ends on a machine that still answers has this long to come back unsuspected."""


class Pulse(Struct, frozen=True, tag=True):
    """A full-size probe. It names no ring, since rings share links, and it changes no state."""

    next_s: float
    """The next one is due within this long."""
    doubts_rows: bool = False
    """A stage here has failed lately, perhaps because the rows that came were damaged."""
    padding: bytes = bytes(FULL_SIZE_BYTES)


class Intake(NamedTuple):
    """What one link for rows has brought."""

    records: int = 0
    """Padding included."""
    stalled_s: float = 0
    """For how long in all its receiver has waited for records that were due."""


class Neighbour(Struct, frozen=True, array_like=True):
    """One host's word about another with which it has a link."""

    host: str
    state: Literal["awaited", "heard", "unheard"]
    """`awaited`: the link is new or was closed, and still has time to come up."""
    byte_s: float = 0
    """What a byte of rows costs on the way there, or 0 if that is unknown."""
    busy: float = 0
    """The recent share of time that rows on the way there took."""
    stalled_s: float = 0
    """For how long in all rows from there have stood still on their way. It only grows."""
    usual_byte_s: float = 0
    """The least that `byte_s` has been for any length of time, or 0 if that is unknown."""
    usual_age_s: float = 0
    """For how long that has been measured."""
    damaged: int = 0
    """Batches for there that this host's own memory had changed when they left. It only grows."""
