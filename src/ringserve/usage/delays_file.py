"""A node's copy of the ledger's `delays`. Every method may block."""

from contextlib import suppress
from pathlib import Path

import msgspec

from ringserve.protocol.usage import Delays
from ringserve.system.files import write_durably
from ringserve.usage.delays import merged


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
