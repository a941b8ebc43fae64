"""Bounds how many sessions a head opens or starts at one event.

Pulses and heartbeats share the head's event loop, so a head that worked for long would seem lost.
A cached prompt costs the ring no rows, so the limits on rows do not bound this work.
"""

from ringserve.head.session import Session

MOST_TOKENS = 1 << 20
"""Opening or starting sessions of so many tokens takes some 10 ms."""
SESSION_TOKENS = 4096
"""What a session counts as, besides its own tokens."""


class Effort:
    """What is left for one event. The rest waits for the next step or tick."""

    def __init__(self) -> None:
        self._tokens = 0

    @property
    def is_spent(self) -> bool:
        return self._tokens >= MOST_TOKENS

    def count(self, session: Session) -> None:
        self._tokens += SESSION_TOKENS + len(session.tokens)
