"""Tells a SQLite file that was put back from one that only got another mode or owner.

Its empty lock file is sealed with a block beyond its end. No copy has that block, and overwriting
the file frees it. The lock's time of modification counts the commits, so an older database shows
even if it is put back alone.

Where the file system reserves no blocks, the lock's time of change stands in. `chmod` moves that.
"""

import os
from contextlib import suppress
from pathlib import Path

from ringserve.system.linux import reserve_beyond_end

ZERO_S = 1_000_000_000
"""Some archivers refuse times before 1980."""


def seal(lock: Path, commits: int) -> None:
    with suppress(OSError), lock.open("r+b") as file:
        _set_count(lock, commits)  # Only its owner can, and a seal needs its count.
        if not lock.stat().st_blocks:
            reserve_beyond_end(file.fileno())
            _set_count(lock, commits)
        os.fsync(file.fileno())


def identity(lock: Path) -> str:
    found = lock.stat()
    return f"inode {found.st_ino}" if found.st_blocks else str(found.st_ctime_ns)


def count(lock: Path, commits: int) -> None:
    """Call it once they are durable. A count that is lost only leaves a lower one."""
    with suppress(OSError):
        if lock.stat().st_blocks:
            _set_count(lock, commits)


def counted(lock: Path) -> int:
    found = lock.stat()
    return int(found.st_mtime) - ZERO_S if found.st_blocks else 0


def _set_count(lock: Path, commits: int) -> None:
    os.utime(lock, (ZERO_S + commits, ZERO_S + commits))
