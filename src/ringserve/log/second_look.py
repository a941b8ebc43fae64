"""SQLite may call a file corrupt if a read of it fails, and such a failure may pass."""

import os
import sqlite3
from collections.abc import Sequence
from contextlib import closing, suppress
from pathlib import Path

from ringserve.system.bad_sectors import FailedReads

UNREADABLE_S = 60.0
"""A file that cannot be read for this long has a bad sector."""
CHUNK_BYTES = 1 << 20


class SecondLook:
    def __init__(self) -> None:
        self._failed = FailedReads(UNREADABLE_S)

    def confirms(self, paths: Sequence[Path]) -> bool:
        """Whether the damage is in the files, of which the main one is last. Close them first."""
        try:
            for path in paths:
                with path.open("rb", buffering=0) as file:
                    for at in range(0, path.stat().st_size, CHUNK_BYTES):
                        os.pread(file.fileno(), CHUNK_BYTES, at)
        except OSError:
            return self._failed.have_lasted()
        self._failed.passed()
        uri = f"{paths[-1].absolute().as_uri()}?mode=ro"
        with suppress(sqlite3.Error, UnicodeError), closing(sqlite3.connect(uri, uri=True)) as file:
            return bool(file.execute("PRAGMA integrity_check(1)").fetchall() != [("ok",)])
        return True
