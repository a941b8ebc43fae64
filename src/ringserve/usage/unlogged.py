"""A copy, on a host's disk, of the ranges that its log does not have yet.

A running session is logged only once a minute, and its record may be lost with `/dev/shm`. So each
round overwrites this file, and the next run logs what it has. Ranges only grow, so an old copy
changes no count. The file is never synced, and shows nothing about what came after it.
"""

import os
import zlib
from contextlib import suppress
from pathlib import Path

import msgspec

from ringserve.protocol.usage import Part

NAME = "unlogged"
Parts = list[tuple[Part, ...]]
"""Each group fits in one entry of the log."""


class Copy:
    def __init__(self, folder: Path) -> None:
        self._path = folder / NAME
        self._written: Parts = []

    def write(self, parts: Parts) -> None:
        if parts != self._written:
            with suppress(OSError):
                if parts:
                    _overwrite(self._path, zlib.compress(msgspec.msgpack.encode(parts), 0))
                else:
                    self._path.unlink(missing_ok=True)
                self._written = parts


def _overwrite(path: Path, data: bytes) -> None:
    """Truncating or renaming a file would make ext4 write it out at once."""
    with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
        file.write(data)


def left_in(folder: Path) -> Parts:
    """A dead run's copy, or nothing if it is torn. Any other `OSError` is worth another try."""
    try:
        data = zlib.decompress((folder / NAME).read_bytes())
        return msgspec.msgpack.decode(data, type=Parts)
    except (FileNotFoundError, NotADirectoryError, zlib.error, msgspec.DecodeError):
        return []
