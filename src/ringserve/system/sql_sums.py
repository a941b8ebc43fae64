"""A layer under SQLite that keeps each page's checksum in a second file, and verifies every read.

A checksum inside its page cannot show a lost write, since the page's earlier version has a valid
one too. A rollback writes its pages through this layer as well, so a crash leaves both files right.
It does not cover a write-ahead log, so use a rollback journal.
"""

import functools
import os
from pathlib import Path
from typing import Any

import apsw
from xxhash import xxh3_64_digest

from ringserve.system.errors import DamagedError

NAME = "ringserve-sums"
PAGE_BYTES = 4096
SUM_BYTES = 8
HEADER_BYTES = 100
"""SQLite looks at these before it has rolled a crash back. It reads their page whole later."""


def sums_of(path: Path) -> Path:
    return path.with_name(f"{path.name}-sums")


class _File(apsw.VFSFile):
    def __init__(self, name: apsw.URIFilename, flags: list[int]) -> None:
        self._path = Path(name.filename())
        super().__init__("", name, flags)
        self._sums = os.open(sums_of(self._path), os.O_RDWR | os.O_CREAT, 0o600)

    def xRead(self, amount: int, offset: int) -> bytes:
        if offset + amount <= HEADER_BYTES:
            return super().xRead(amount, offset)
        number, within = divmod(offset, PAGE_BYTES)
        page = super().xRead(PAGE_BYTES, offset - within)
        kept = os.pread(self._sums, SUM_BYTES, number * SUM_BYTES)
        # A page that one transaction takes and frees is never written, but may be read.
        is_sound = xxh3_64_digest(page) == kept if any(kept) else not any(page)
        if not is_sound or within + amount > PAGE_BYTES:
            raise DamagedError(f"page {number + 1} of {self._path} fails its checksum")
        return page[within : within + amount]

    def xWrite(self, data: Any, offset: int) -> None:
        super().xWrite(data, offset)
        os.pwrite(self._sums, xxh3_64_digest(data), offset // PAGE_BYTES * SUM_BYTES)

    def xFileSize(self) -> int:
        if not (size := super().xFileSize()) and os.fstat(self._sums).st_size:
            raise DamagedError(f"{self._path} has lost all its pages")
        return size

    def xTruncate(self, newsize: int) -> None:
        os.ftruncate(self._sums, newsize // PAGE_BYTES * SUM_BYTES)
        super().xTruncate(newsize)

    def xSync(self, flags: int) -> None:
        os.fdatasync(self._sums)
        super().xSync(flags)

    def xClose(self) -> None:
        sums, self._sums = self._sums, -1
        if sums >= 0:
            os.close(sums)
        super().xClose()


class _Layer(apsw.VFS):
    def xOpen(self, name: Any, flags: list[int]) -> apsw.VFSFile:
        if flags[0] & apsw.SQLITE_OPEN_MAIN_DB:
            return _File(name, flags)
        return super().xOpen(name, flags)


@functools.cache
def _layer() -> apsw.VFS:
    """SQLite knows it by name for as long as it is referred to."""
    return _Layer(NAME, "")


def connect(path: Path) -> apsw.Connection:
    _layer()
    return apsw.Connection(str(path.absolute()), vfs=NAME)
