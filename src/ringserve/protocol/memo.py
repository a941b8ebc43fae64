"""What lets a node that restarts go on with no loader: a memo from its last process, in memory.

A disk may be an old copy, so nothing runs on a disk's word. Memory cannot be, and a node writes
its memo before it confirms anything to a loader. A process that goes on from the memo thus knows
all that its name has confirmed. To the other nodes its restart is a pause, which breaks no promise.
A gateway also takes over what is left of its last process's lease.
"""

from collections.abc import Callable
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from ringserve.protocol.control import Assignment, Current
from ringserve.protocol.weights import Shares

ASK_FIRST_S = 1.0
"""A node waits this long for a loader first, since the memo may be out of date."""
CLOCK_SLACK_S = 0.1
"""The memo is not written again for a smaller change in what is known of the loader's clock."""


class Memo(msgspec.Struct, frozen=True):
    known: Assignment | None = None
    """The assignment in force, with every tombstone since."""
    shares: Shares = Shares()
    loader_clock: tuple[float, float] | None = None
    """The least and the most by which the loader's Unix time is ahead of the time since boot."""


class Memos:
    """Reads the last process's memo, and keeps this one's up to date."""

    def __init__(self, left: bytes, write: Callable[[bytes], None]) -> None:
        """If `write` fails, it must leave no memo."""
        self.since = 0.0
        """When this process went on from a memo, on the loader's clock, if it did."""
        self.memo = Memo()
        self._write = write
        with suppress(msgspec.DecodeError):
            self.memo = msgspec.msgpack.decode(left, type=Memo)

    def take_over(
        self, stored: Assignment | None, now: float, begin_usage: Callable[[float], bool]
    ) -> Memo:
        """Return what to go on from, which is empty if the node must wait for a loader.

        `stored` is the disk's assignment. `begin_usage` is `Scribe.begin_unjournaled`.
        """
        known, ahead = self.memo.known, self.memo.loader_clock
        is_newest = known and (stored is None or _place(stored) <= _place(known))
        if is_newest and ahead and begin_usage(now + ahead[0]):
            self.since = now + ahead[0]
        else:
            self._keep(Memo())
        return self.memo

    def note(self, known: Assignment | None) -> None:
        """Call it before a loader can hear that the assignment is in force."""
        if known is not self.memo.known:
            self._keep(replace(self.memo, known=known))

    def heard(self, message: object, now: float) -> None:
        """Take any message from a loader."""
        if isinstance(message, Shares) and not message.besides:
            public = tuple(replace(each, private_url="") for each in message.shares)
            self._keep(replace(self.memo, shares=replace(message, shares=public)))
        elif isinstance(message, Current) and message.unix_time:
            least, most = message.unix_time - now, message.unix_time - message.asked_at
            old = self.memo.loader_clock
            if not old or old[0] < least - CLOCK_SLACK_S or old[1] > most + CLOCK_SLACK_S:
                self._keep(replace(self.memo, loader_clock=(least, most)))

    def _keep(self, memo: Memo) -> None:
        self.memo = memo
        self._write(msgspec.msgpack.encode(memo))


def _place(assignment: Assignment) -> tuple[int, int]:
    return assignment.term, assignment.sequence
