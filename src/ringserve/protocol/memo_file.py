"""Where memos lie. An agent's keeper holds its file, and a gateway's has a name in `/dev/shm`."""

import fcntl
import os
import struct
import time
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

from ringserve import __version__
from ringserve.protocol.handshake import Identity
from ringserve.protocol.memo import LEASE_S
from ringserve.system import clock
from ringserve.system.linux import Descriptor

_PREFIX = "ringserve-memo-"
_STAMP = struct.Struct("<32sd")
"""Which release wrote it, on which state folder, and when that process last showed life."""


def overwrite(file: Descriptor, data: bytes, at: int = 0) -> None:
    """A kill or a lack of room leaves a part of the new memo, which does not decode."""
    os.ftruncate(file.number, at)
    with suppress(OSError):
        os.pwrite(file.number, data, at)


def contents(file: Descriptor) -> bytes:
    return os.pread(file.number, os.fstat(file.number).st_size, 0)


class NamedMemo:
    """A gateway's memo. It has none if it cannot have the file to itself."""

    def __init__(self, memory: Path, identity: Identity, state_dir: Path) -> None:
        self.left, self.good_until = b"", 0.0
        self._path = memory / f"{_PREFIX}{identity.cluster.id}-{identity.name}"
        self._file: Descriptor | None = None
        for path in memory.glob(f"{_PREFIX}*"):
            with suppress(OSError):
                if path.lstat().st_mtime < time.time() - 2 * LEASE_S and _lock(path):
                    path.unlink()
        with suppress(OSError, struct.error):
            folder = state_dir.stat()
            self._writer = sha256(
                f"{__version__} {folder.st_dev} {folder.st_ino}".encode()
            ).digest()
            self._file = _lock(self._path, os.O_CREAT)
            writer, alive_at = _STAMP.unpack_from(found := contents(self._file))
            if writer == self._writer and clock.now() < alive_at + LEASE_S:
                self.left, self.good_until = found[_STAMP.size :], alive_at + LEASE_S

    def write(self, memo: bytes) -> None:
        if self._file:
            overwrite(self._file, memo, _STAMP.size)

    def show_life(self) -> None:
        if self._file:
            with suppress(OSError):
                os.pwrite(self._file.number, _STAMP.pack(self._writer, clock.now()), 0)

    def remove(self) -> None:
        """Call it before a loader hears that the gateway has left, and so stops waiting for it."""
        if self._file:
            self._path.unlink(missing_ok=True)
        self._file = None


def _lock(path: Path, flags: int = 0) -> Descriptor:
    file = Descriptor(os.open(path, os.O_RDWR | os.O_NOFOLLOW | flags, 0o600))
    found = os.fstat(file.number)
    if found.st_uid != os.geteuid() or found.st_nlink != 1:  # Any user may make a file there.
        raise PermissionError(f"{path} is not this user's")
    fcntl.flock(file.number, fcntl.LOCK_EX | fcntl.LOCK_NB)
    return file
