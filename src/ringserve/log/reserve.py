"""Room on the journal's disk that nothing else can fill.

A move needs a commit, so without this a full disk would stop a failover. Commits first use room
inside SQLite's own files. What does not fit there, and opening the files, is lent a part of a file
of allocated blocks, which afterwards grows back as far as the disk allows. Only a part is lent,
since another writer may take whatever is free in that moment.
"""

import os
import shutil
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

RESERVE_BYTES = 8 << 20
INNER_BYTES = 2 << 20
STEP_BYTES = 32 << 10
LENT_BYTES = 256 << 10
"""SQLite's own needs: a new log and its index, and the pages around the new rows."""


@contextmanager
def lending(path: Path, payload_bytes: int) -> Iterator[None]:
    """Free the room to store this much twice, in SQLite's log and then in its file."""
    with suppress(OSError):
        os.truncate(path, max(0, path.stat().st_size - LENT_BYTES - 2 * payload_bytes))
    try:
        yield
    finally:
        refill(path)


def left(path: Path) -> int:
    with suppress(OSError):
        return path.stat().st_size
    return 0


def shortage(path: Path) -> str:
    """Take back any room that has become free, and say if the disk is full."""
    refill(path)
    with suppress(OSError):
        if shutil.disk_usage(path).free < LENT_BYTES:
            left = f"{path.stat().st_size >> 10:,} KiB"
            return f"the disk of {path.parent} is full, and the journal has {left} in reserve"
    return ""


def refill(path: Path) -> None:
    with suppress(OSError), open(path, "ab", opener=partial(os.open, mode=0o600)) as file:
        for size in range(file.tell(), RESERVE_BYTES, STEP_BYTES):
            os.posix_fallocate(file.fileno(), size, min(STEP_BYTES, RESERVE_BYTES - size))
