"""Small files: replacing them durably, and noticing that they have changed."""

import logging
import os
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

from ringserve.system.errors import RingserveError

REREAD_S = 0.5
LOOK_S = 0.1
SETTLED_LOOKS = 7
"""A file that has looked the same so often is no longer being saved. That takes 0.6 s."""

log = logging.getLogger(__name__)


def write_durably(path: Path, data: bytes) -> None:
    """Replace `path`, readable by its owner alone. A power loss leaves the old or the new whole."""
    descriptor, draft = tempfile.mkstemp(dir=path.parent, prefix=f".{path.name}.")
    try:
        with open(descriptor, "wb") as file:
            file.write(data)
            # Safeguard: a file is synced
            file.flush()
            os.fsync(descriptor)
        os.replace(draft, path)
    finally:
        Path(draft).unlink(missing_ok=True)
    # Safeguard: a file's folder is synced
    sync_folder(path.parent)


def make_folder(folder: Path) -> None:
    """Make a folder for its owner alone, and any above it, so that a power loss keeps them."""
    missing = [each for each in (folder, *folder.parents) if not each.exists()]
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    for made in missing:
        sync_folder(made.parent)


def stamp(path: Path) -> tuple[int, int, int]:
    """This differs once the file has been written or replaced, even by a copy that keeps times."""
    found = path.stat()
    return found.st_ino, found.st_size, found.st_ctime_ns


def keep_reading(read: Callable[[], object], every_s: float = REREAD_S) -> None:
    """Call `read` again and again for as long as the process lives, on a thread of its own.

    An event loop then uses what was last read, so a disk that stalls only delays a change.
    """

    def repeat() -> None:
        failure, began = "", time.monotonic()
        while True:
            time.sleep(max(every_s / 10, began + every_s - time.monotonic()))
            began = time.monotonic()
            try:
                read()
                failure = ""
            except Exception as error:  # Or no later change, such as a revoked key, would count.
                cause = str(error) if isinstance(error, RingserveError) else type(error).__name__
                if failure != (failure := cause):
                    log.error("a file could not be read again: %s", failure)

    threading.Thread(target=repeat, name="reread", daemon=True).start()


class Watch:
    """Debounces changes to a file, since a half-written one may parse as valid."""

    def __init__(self, in_use: object, what: str) -> None:
        self.problem = ""
        """Why the file, as it last settled, is not in use."""
        self._in_use = self._seen = in_use
        self._what = what
        self._looks = 0

    def look(self, found: object, take: Callable[[], None]) -> None:
        """Call every `LOOK_S`. If `take` raises `RingserveError`, it is tried again later."""
        self._looks = self._looks + 1 if found == self._seen else 1
        self._seen = found
        if self._looks % SETTLED_LOOKS:
            return
        try:
            if found != self._in_use:
                take()
                self._in_use = found
            self.problem = ""
        except RingserveError as error:
            if self.problem != str(error):
                log.error("keeping the old %s: %s", self._what, error)
            self.problem = str(error)


def sync_folder(folder: Path) -> None:
    """Make the folder's entries durable: a synced file can still vanish without this."""
    descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
