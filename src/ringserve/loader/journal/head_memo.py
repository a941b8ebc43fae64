"""The last mark that a loader on this machine signed, kept in memory, which a reboot empties.

It only spares the next leader a jump in its generation numbers, so every error is ignored.
"""

import os
import struct
from contextlib import suppress
from pathlib import Path

from ringserve.protocol.marks import Mark

_MARK = struct.Struct("<QQ")


def path_of(cluster_id: str) -> Path:
    return Path(f"/dev/shm/ringserve-head-{cluster_id}")


def read(cluster_id: str) -> Mark | None:
    with suppress(OSError, struct.error), open(path_of(cluster_id), "rb", opener=_own) as file:
        return Mark(*_MARK.unpack(file.read()))
    return None


def write(cluster_id: str, mark: Mark) -> None:
    with suppress(OSError), open(path_of(cluster_id), "wb", opener=_own) as file:
        file.write(_MARK.pack(mark.term, mark.index))


def _own(path: str, flags: int) -> int:
    """Any user may make a file there. A kill between two writes must leave the first one."""
    descriptor = os.open(path, flags & ~os.O_TRUNC | os.O_NOFOLLOW | os.O_NONBLOCK, 0o600)
    found = os.fstat(descriptor)
    if found.st_uid != os.geteuid() or found.st_nlink != 1:
        os.close(descriptor)
        raise PermissionError(f"{path} is not this user's")
    return descriptor
