"""A node's copy of the ledger's `delays`. Every method may block."""

from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import msgspec

from ringserve.protocol.usage import MAX_DELAYS, Delay, Delays
from ringserve.system.files import write_durably


def merged(delays: Iterable[Delay]) -> Delays:
    """The latest of those that no other implies."""
    kept: list[Delay] = []
    by_run: dict[int, list[Delay]] = {}
    for delay in sorted(delays, key=lambda d: (-d.to, d.run, d.start, -d.end, d.since)):
        later = by_run.setdefault(delay.run, [])
        covering = (each for each in later if each.start <= delay.start and delay.end <= each.end)
        if not any(each.since <= delay.since for each in covering):
            later.append(delay)
            kept.append(delay)
    return tuple(kept[:MAX_DELAYS])


class DelaysFile:
    def __init__(self, path: Path) -> None:
        self._path = path
        self.delays: Delays = ()
        with suppress(OSError, msgspec.DecodeError):  # The ledger and other nodes have them too.
            self.delays = msgspec.json.decode(path.read_bytes(), type=Delays)
        self._stored = self.delays

    def add(self, delays: Delays) -> None:
        """A write that has failed is tried again at the next call."""
        if delays:
            self.delays = merged([*self.delays, *delays])
        if self.delays != self._stored:
            with suppress(OSError):
                write_durably(self._path, msgspec.json.encode(self.delays))
                self._stored = self.delays
