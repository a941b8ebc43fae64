"""A layer under SQLite that keeps each page's checksum in a second file, and verifies every read.

A checksum inside its page cannot show a lost write, since the page's earlier version has a valid
one too. A rollback writes its pages through this layer as well, so a crash leaves both files right.
It does not cover a write-ahead log, so use a rollback journal.

APSW's own methods hold the interpreter's lock, so a stalled disk would stop the event loop. The
cache and its journal are therefore read, written and synced here.
"""

import functools
import os
from os import pread, pwrite
from pathlib import Path
from typing import Any

import apsw
from xxhash import xxh3_64_digest

from ringserve.system.errors import DamagedError
from ringserve.system.files import sync_folder

NAME = "ringserve-sums"
PAGE_BYTES = 4096
SUM_BYTES = 8
HEADER_BYTES = 100
"""SQLite looks at these before it has rolled a crash back. It reads their page whole later."""
BUFFER_BYTES = 1 << 20


def sums_of(path: Path) -> Path:
    return path.with_name(f"{path.name}-sums")


class _Buffered:
    """Gathers neighbouring writes, since each system call may cost a wait for that lock."""

    _descriptor = -1

    def __init__(self, path: Path) -> None:
        is_new = not path.exists()
        self._descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
        self._at, self._waiting = 0, bytearray()
        if is_new:
            sync_folder(path.parent)

    def _flush(self) -> None:
        at, left, self._waiting = self._at, memoryview(self._waiting), bytearray()
        while left:
            written = pwrite(self._descriptor, left, at)
            at, left = at + written, left[written:]

    def xRead(self, amount: int, offset: int) -> bytes:
        self._flush()
        return pread(self._descriptor, amount, offset)

    def xWrite(self, data: Any, offset: int) -> None:
        if offset != self._at + len(self._waiting) or len(self._waiting) >= BUFFER_BYTES:
            self._flush()
        if not self._waiting:
            self._at = offset
        self._waiting += data

    def xFileSize(self) -> int:
        self._flush()
        return os.fstat(self._descriptor).st_size

    def xTruncate(self, newsize: int) -> None:
        self._flush()
        os.ftruncate(self._descriptor, newsize)

    def xSync(self, flags: int) -> None:
        self._flush()
        os.fdatasync(self._descriptor)

    def xClose(self) -> None:
        """SQLite has synced all that it needs."""
        descriptor, self._descriptor = self._descriptor, -1
        if descriptor >= 0:
            os.close(descriptor)

    __del__ = xClose

    def xFileControl(self, op: int, pointer: int) -> bool:
        return False


class _File(apsw.VFSFile):
    """It inherits only SQLite's locks, which keep other programs' reads from a commit."""

    def __init__(self, name: apsw.URIFilename, flags: list[int]) -> None:
        self._path = Path(name.filename())
        self._pages, self._sums = _Buffered(self._path), _Buffered(sums_of(self._path))
        super().__init__("", name, flags)

    def xRead(self, amount: int, offset: int) -> bytes:
        if offset + amount <= HEADER_BYTES:
            return self._pages.xRead(amount, offset)
        number, within = divmod(offset, PAGE_BYTES)
        page = self._pages.xRead(PAGE_BYTES, offset - within)
        kept = self._sums.xRead(SUM_BYTES, number * SUM_BYTES)
        # A page that one transaction takes and frees is never written, but may be read.
        is_sound = xxh3_64_digest(page) == kept if any(kept) else not any(page)
        if not is_sound or within + amount > PAGE_BYTES:
            raise DamagedError(f"page {number + 1} of {self._path} fails its checksum")
        return page[within : within + amount]

    def xWrite(self, data: Any, offset: int) -> None:
        self._pages.xWrite(data, offset)
        self._sums.xWrite(xxh3_64_digest(data), offset // PAGE_BYTES * SUM_BYTES)

    def xFileSize(self) -> int:
        if not (size := self._pages.xFileSize()) and self._sums.xFileSize():
            raise DamagedError(f"{self._path} has lost all its pages")
        return size

    def xTruncate(self, newsize: int) -> None:
        self._sums.xTruncate(newsize // PAGE_BYTES * SUM_BYTES)
        self._pages.xTruncate(newsize)

    def xSync(self, flags: int) -> None:
        self._sums.xSync(flags)
        self._pages.xSync(flags)

    def xClose(self) -> None:
        super().xClose()
        self._pages.xClose()
        self._sums.xClose()


class _Layer(apsw.VFS):
    def xOpen(self, name: Any, flags: list[int]) -> Any:
        if flags[0] & apsw.SQLITE_OPEN_MAIN_DB:
            return _File(name, flags)
        if flags[0] & apsw.SQLITE_OPEN_MAIN_JOURNAL:
            return _Buffered(Path(name if isinstance(name, str) else name.filename()))
        return super().xOpen(name, flags)


@functools.cache
def _layer() -> apsw.VFS:
    """SQLite knows it by name for as long as it is referred to."""
    return _Layer(NAME, "")


def connect(path: Path) -> apsw.Connection:
    _layer()
    return apsw.Connection(str(path.absolute()), vfs=NAME)
