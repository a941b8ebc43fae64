"""A layer under SQLite that keeps each page's checksum in a second file, and verifies every read.

A checksum inside its page cannot show a lost write, since the page's earlier version has a valid
one too. A rollback writes its pages through this layer as well, so a crash leaves both files right.
It does not cover a write-ahead log, so use a rollback journal.

A rollback from a damaged journal would give wrong pages valid checksums. So a third file, the seal,
has the length and checksum of the journal that a crash needs. It is set before any page is written,
and is that of an empty journal once they are all synced.

APSW's own methods hold the interpreter's lock, so a stalled disk would stop the event loop. The
cache and its journal are therefore read, written and synced here.
"""

import functools
import os
import struct
from contextlib import closing
from os import pread, pwrite
from pathlib import Path
from typing import Any

import apsw
from xxhash import xxh3_64, xxh3_64_digest

from ringserve.system.errors import DamagedError
from ringserve.system.files import sync_folder

NAME = "ringserve-sums"
PAGE_BYTES = 4096
SUM_BYTES = 8
HEADER_BYTES = 100
"""SQLite looks at these before it has rolled a crash back. It reads their page whole later."""
BUFFER_BYTES = 1 << 20
_SEAL = struct.Struct("<Q8s")


def sums_of(path: Path) -> Path:
    return path.with_name(f"{path.name}-sums")


def seal_of(path: Path) -> Path:
    return path.with_name(f"{path.name}-seal")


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

    __del__ = close = xClose

    def xFileControl(self, op: int, pointer: int) -> bool:
        return False


class _Journal(_Buffered):
    def __init__(self, cache: Path) -> None:
        self._path, self._seal = cache.with_name(f"{cache.name}-journal"), seal_of(cache)
        self._end = 0
        """How much of the file this transaction has written. The rest is left from earlier ones."""
        super().__init__(self._path)

    def _seal_for(self, length: int) -> bytes:
        digest = xxh3_64()
        for at in range(0, length, BUFFER_BYTES):
            digest.update(self.xRead(min(BUFFER_BYTES, length - at), at))
        return _SEAL.pack(length, digest.digest())

    def seal(self, length: int) -> None:
        with closing(_Buffered(self._seal)) as file:
            file.xWrite(self._seal_for(length), 0)
            file.xSync(0)

    def verify(self) -> None:
        """Leave only what was sealed, since no page was written on the strength of the rest."""
        kept, size = self._seal.read_bytes(), self.xFileSize()
        length = int.from_bytes(kept[:8], "little")
        if length > size or kept != self._seal_for(length):
            raise DamagedError(f"{self._path} fails its checksum")
        if size > length:
            self.xTruncate(length)

    def xWrite(self, data: Any, offset: int) -> None:
        if not (offset or any(data)):  # SQLite ends a commit or a rollback by zeroing the header.
            self._end = 0
            self.seal(0)
        else:
            self._end = max(self._end, offset + len(data))
        super().xWrite(data, offset)

    def xSync(self, flags: int) -> None:
        super().xSync(flags)
        if self._end:
            self.seal(self._end)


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
            path = name if isinstance(name, str) else name.filename()
            return _Journal(Path(path.removesuffix("-journal")))
        return super().xOpen(name, flags)


@functools.cache
def _layer() -> apsw.VFS:
    """SQLite knows it by name for as long as it is referred to."""
    return _Layer(NAME, "")


def connect(path: Path) -> apsw.Connection:
    _layer()
    with closing(_Journal(path)) as journal:
        if not path.stat().st_size:  # SQLite deletes an empty file's journal.
            journal.seal(0)
        journal.verify()
    return apsw.Connection(str(path.absolute()), vfs=NAME)
