"""Tells a SQLite file that was put back from one that only got another mode or owner.

Its lock file is sealed with a block beyond its end. No copy has that block, and overwriting the
file frees it. The lock's bytes count the commits. So a restore either overwrites the lock, or
leaves a count that the older database falls short of.

Where the file system reserves no blocks, the lock's time of change stands in. `chmod` moves that.
"""

import os
from contextlib import suppress
from pathlib import Path

from ringserve.system.linux import reserve_beyond_end

ZERO_S = 1_000_000_000
"""The lock of 0.9.0 is empty, and its time of modification counts from this."""


def seal(lock: Path, commits: int) -> None:
    with suppress(OSError), lock.open("r+b") as file:
        _write(file.fileno(), commits)
        os.fsync(file.fileno())


def identity(lock: Path) -> str:
    found = lock.stat()
    return f"inode {found.st_ino}" if _is_sealed(found) else str(found.st_ctime_ns)


def count(lock: Path, commits: int) -> None:
    """Call it once they are durable. A count that is lost only leaves a lower one."""
    with suppress(OSError), lock.open("r+b") as file:
        if _is_sealed(lock.stat()):
            _write(file.fileno(), commits)


def counted(lock: Path) -> int:
    if not _is_sealed(found := lock.stat()):
        return 0
    return int.from_bytes(lock.read_bytes()) if found.st_size else int(found.st_mtime) - ZERO_S


def _is_sealed(found: os.stat_result) -> bool:
    return 512 * found.st_blocks > (found.st_blksize if found.st_size else 0)


def _write(descriptor: int, commits: int) -> None:
    reserve_beyond_end(descriptor, 2 * os.fstat(descriptor).st_blksize)
    os.pwrite(descriptor, commits.to_bytes(8), 0)
