"""Where memos lie. An agent's keeper holds its file, and a gateway's has a name in `/dev/shm`."""

import fcntl
import math
import os
import struct
import time
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

from ringserve import __version__
from ringserve.protocol.handshake import Identity
from ringserve.protocol.lease import LEASE_S
from ringserve.system import clock
from ringserve.system.linux import BOOT_ID, Descriptor

_PREFIX = "ringserve-memo-"
_STAMP = struct.Struct("<32sd")
"""A hash of the writer's release, boot and state folder, and when its lease ends."""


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
        self.left, self.lease_until = b"", -math.inf
        self._path = memory / f"{_PREFIX}{identity.cluster.id}-{identity.name}"
        self._file: Descriptor | None = None
        for path in memory.glob(f"{_PREFIX}*"):
            with suppress(OSError):
                if path.lstat().st_mtime < time.time() - 2 * LEASE_S and _lock(path):
                    path.unlink()
        with suppress(OSError, struct.error):
            folder = state_dir.stat()
            made_by = __version__, BOOT_ID.read_text(), folder.st_dev, folder.st_ino
            self._writer = sha256(repr(made_by).encode()).digest()
            self._file = _lock(self._path, os.O_CREAT)
            writer, lease_until = _STAMP.unpack_from(found := contents(self._file))
            if writer == self._writer and clock.now() < lease_until:
                self.left, self.lease_until = found[_STAMP.size :], lease_until

    def write(self, memo: bytes) -> None:
        if self._file:
            overwrite(self._file, memo, _STAMP.size)

    def keep_lease(self, until: float) -> None:
        """Call it only after the memo has every assignment that came before the renewal."""
        if self._file:
            with suppress(OSError):
                os.pwrite(self._file.number, _STAMP.pack(self._writer, until), 0)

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
