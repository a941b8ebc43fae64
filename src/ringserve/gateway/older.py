"""The gateways of an earlier release that the loader last named, kept on disk.

A loader learns of one that is down only from the other gateways, and in an upgrade all may restart.
"""

import asyncio
import logging
import math
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

import msgspec

from ringserve.files import write_durably

LOOK_S = 0.25
REFRESH_S = 10.0
"""A time on disk may be this far behind, so that not every status costs a write."""
RETRY_S = 5.0

log = logging.getLogger(__name__)


class OlderGateways:
    def __init__(self, state_dir: Path) -> None:
        self._path = state_dir / "older-gateways.json"
        self.stored: dict[str, float] = {}
        """When each was last heard, on the loader's clock. A damaged file names none."""
        with suppress(OSError, ValueError, msgspec.DecodeError):
            self.stored = msgspec.json.decode(self._path.read_bytes(), type=dict[str, float])

    async def run(self, heard: Callable[[], dict[str, float]]) -> NoReturn:
        while True:
            await asyncio.sleep(LOOK_S)
            if self._lacks(newest := heard()):
                try:
                    await asyncio.to_thread(write_durably, self._path, msgspec.json.encode(newest))
                    self.stored = newest
                except OSError as error:
                    log.warning("cannot write %s: %s", self._path, error.strerror)
                    await asyncio.sleep(RETRY_S)

    def _lacks(self, heard: dict[str, float]) -> bool:
        changes = (abs(at - self.stored.get(name, -math.inf)) for name, at in heard.items())
        return len(heard) != len(self.stored) or any(each > REFRESH_S for each in changes)
