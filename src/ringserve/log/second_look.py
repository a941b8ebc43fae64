"""SQLite calls a file corrupt if a read of it fails, and such a failure may pass."""

import os
import sqlite3
from collections.abc import Sequence
from contextlib import closing, suppress
from pathlib import Path

from ringserve.system import clock

UNREADABLE_S = 60.0
"""A file that cannot be read for this long has a bad sector."""
CHUNK_BYTES = 1 << 20


class SecondLook:
    def __init__(self) -> None:
        self._failed: tuple[float, float] | None = None
        """When the present run of failed reads began, and its last one."""

    def confirms(self, paths: Sequence[Path]) -> bool:
        """Whether the damage is in the files, of which the main one is last. Close them first."""
        try:
            for path in paths:
                with path.open("rb", buffering=0) as file:
                    for at in range(0, path.stat().st_size, CHUNK_BYTES):
                        os.pread(file.fileno(), CHUNK_BYTES, at)
        except OSError:
            now = clock.now()
            began, last = self._failed or (now, now)
            self._failed = began if now - last <= 2 * UNREADABLE_S else now, now
            return now - self._failed[0] >= UNREADABLE_S
        self._failed = None
        uri = f"{paths[-1].absolute().as_uri()}?mode=ro"
        with suppress(sqlite3.Error, UnicodeError), closing(sqlite3.connect(uri, uri=True)) as file:
            return bool(file.execute("PRAGMA integrity_check(1)").fetchall() != [("ok",)])
        return True
