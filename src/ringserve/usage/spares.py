"""Blank records, made ahead so that a stage can start and count its rows on a full disk.

Freeing reserved space at need would not do, since whatever filled the disk would take it first.
So a spare is only renamed, and a record that has been logged is blanked and renamed back.
"""

import os
import secrets
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from ringserve.system import in_place
from ringserve.usage.record import draft_of

SPARE_BYTES = 256 << 10
"""Room for 4,080 sessions."""
MIN_SPARES = 4


class Spares:
    def __init__(self, folder: Path, fsync: Callable[[int], None]) -> None:
        self._fsync = fsync
        self._folder = folder
        self._paths: list[Path] = []
        self._wanted = MIN_SPARES
        in_place.ask_for(folder)

    def find(self) -> None:
        """Take over an earlier agent's."""
        self._paths = []
        for path in [*self._folder.glob("*.spare"), *self._folder.glob("*.draft")]:
            found = path.lstat()  # A copy of the folder may have holes.
            is_whole = found.st_blocks * 512 >= found.st_size == SPARE_BYTES
            if path.suffix == ".spare" and is_whole and not in_place.is_lacking(path):
                self._paths.append(path)
            else:
                path.unlink()

    def refill(self, in_use: int) -> None:
        """Keep enough for an overlapping reload, and for a stage that dies during it."""
        self._wanted = max(MIN_SPARES, in_use + 1)
        with suppress(OSError):
            while len(self._paths) > self._wanted:
                self._paths.pop().unlink()
            while len(self._paths) < self._wanted:
                path = self._folder / f"{secrets.token_hex(8)}.draft"
                try:
                    with path.open("xb") as file:
                        os.posix_fallocate(file.fileno(), 0, SPARE_BYTES)
                    self._add(path)
                finally:
                    path.unlink(missing_ok=True)

    def _add(self, blank: Path) -> None:
        self._paths.append(blank.rename(blank.with_suffix(".spare")))

    def move_one(self, to: Path) -> None:
        if self._paths:
            with suppress(FileNotFoundError):
                self._paths.pop().rename(to)

    def _wants(self, record: Path) -> bool:
        return len(self._paths) < self._wanted and not in_place.is_lacking(record)

    def take_unused(self, record: Path) -> None:
        with suppress(OSError):
            if self._wants(record) and record.stat().st_size == SPARE_BYTES:
                self._add(record)
            else:
                record.unlink()

    def take_used(self, record: Path) -> None:
        with suppress(OSError):
            if self._wants(record):
                self._add(_blank(record, self._fsync))
            else:
                record.unlink()


def _blank(record: Path, fsync: Callable[[int], None]) -> Path:
    """Durably empty a record: after a power loss, old entries must not show under a new label."""
    draft = record.rename(draft_of(record))
    try:
        with draft.open("r+b") as file:
            file.write(bytes(SPARE_BYTES))
            file.truncate()
            file.flush()
            fsync(file.fileno())
    except OSError:
        draft.unlink()
        raise
    return draft
