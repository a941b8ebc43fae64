"""Small files: replacing them durably, and noticing that they have changed."""

import os
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

REREAD_S = 0.5


def write_durably(path: Path, data: bytes) -> None:
    """Replace `path`, readable by its owner alone. A power loss leaves the old or the new whole."""
    descriptor, draft = tempfile.mkstemp(dir=path.parent, prefix=f".{path.name}.")
    try:
        with open(descriptor, "wb") as file:
            file.write(data)
            # Safeguard: a file is synced
            # Safeguard: a file is flushed before its sync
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


def keep_reading(read: Callable[[], None]) -> None:
    """Call `read` every `REREAD_S` for as long as the process lives, on a thread of its own.

    An event loop then uses what was last read, so a disk that stalls only delays a change.
    """

    def repeat() -> None:
        while True:
            time.sleep(REREAD_S)
            read()

    threading.Thread(target=repeat, name="reread", daemon=True).start()


def sync_folder(folder: Path) -> None:
    """Make the folder's entries durable: a synced file can still vanish without this."""
    descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
