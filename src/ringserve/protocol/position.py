"""A place in the log, which nodes and caches keep in order to recognise that log later."""

from msgspec import Struct


class Position(Struct, frozen=True, array_like=True, order=True):
    """It names one record. The default lies before the first, and is in every log."""

    era: int = 0
    """It rises when an operator declares copies destroyed. Nothing of an earlier era is owed."""
    term: int = 0
    """No two leaders share one, so a term and an index identify a record."""
    index: int = 0
    digest: bytes = b""
