"""A node's copy of idempotency keys, a file an hour. `protocol.keys` has why.

Every call blocks. Writes are not synced: the copy is there for the loss of another machine's disk.
"""

import logging
import struct
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from ringserve.protocol.control import Bound
from ringserve.protocol.keys import PAGE, RETENTION_S

ENTRY = struct.Struct("<16s16sQd?Q")
SUFFIX = ".v2"
FORMATS = {".v1": struct.Struct("<16s16sQd?"), SUFFIX: ENTRY}
"""The fields of `Bound`, by a file's suffix. The first format has no load id."""
HOUR_S = 3600
log = logging.getLogger(__name__)


class KeyLog:
    def __init__(self, state_dir: Path) -> None:
        self._folder = state_dir / "keys"
        self._hour = 0
        self._failing = False

    def add(self, *keys: Bound) -> None:
        entries = [
            ENTRY.pack(key.request, key.input_hash, key.generation, key.at, key.new, key.load_id)
            for key in keys
        ]
        try:
            if (hour := int(time.time() // HOUR_S)) > self._hour:
                self._begin(hour)
            with open(self._folder / f"{self._hour}{SUFFIX}", "ab") as file:
                if torn := file.tell() % ENTRY.size:
                    file.truncate(file.tell() - torn)
                file.write(b"".join(entries))
        except OSError as error:
            if not self._failing:
                log.warning("this node keeps no copy of new idempotency keys: %s", error)
            self._failing = True
            self._hour = 0
        else:
            self._failing = False

    def newest_first(self) -> Iterator[Bound]:
        for _, path in self._files()[::-1]:
            entry = FORMATS[path.suffix]
            with suppress(OSError), path.open("rb") as file:
                end = path.stat().st_size // entry.size
                while end:
                    start = max(0, end - PAGE)
                    file.seek(start * entry.size)
                    entries = list(entry.iter_unpack(file.read((end - start) * entry.size)))
                    for request, input_hash, generation, *rest in reversed(entries):
                        yield Bound(0, input_hash, generation, request, *rest)
                    end = start

    def _files(self) -> list[tuple[int, Path]]:
        paths = (path for path in self._folder.glob("*.v*") if path.suffix in FORMATS)
        return sorted((int(path.stem), path) for path in paths if path.stem.isdecimal())

    def _begin(self, hour: int) -> None:
        self._folder.mkdir(mode=0o700, exist_ok=True)
        self._hour = hour
        for begun, path in self._files():
            self._hour = max(self._hour, begun)  # The clock may have been set back.
            if (hour - begun - 1) * HOUR_S >= RETENTION_S:
                path.unlink()
