"""A copy of a record's marks in memory, by which the next run notices storage that went back.

A record is never synced, and storage may drop its pages with no error, boot or mount. The stage
copies each mark after it has written it, so a record that is behind its witness has lost rows,
wherever the stage was killed. A witness that is short or missing only proves less.
"""

import mmap
import os
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import numpy as np
import numpy.typing as npt

PREFIX = "ringserve-marks"
MARK = np.dtype("<u8")


def path_of(memory: Path, record: Path) -> Path:
    return memory / f"{PREFIX}-{record.stem}"


def records_of(memory: Path, run: int, folder: Path) -> Iterator[Path]:
    """The records that this run had written to, and not given up."""
    for path in memory.glob(f"{PREFIX}-*-{run:x}-*"):
        yield folder / f"{path.name.removeprefix(PREFIX + '-')}.record"


def read(path: Path) -> npt.NDArray[np.uint64]:
    """Any user may make a file there."""
    with suppress(FileNotFoundError):
        if path.lstat().st_uid == os.geteuid():
            return np.fromfile(path, MARK)
    return np.empty(0, MARK)


class Witness:
    """The writing end. Its file is made for the first client's row."""

    def __init__(self, path: Path) -> None:
        self.marks: npt.NDArray[np.uint64] = np.empty(0, MARK)
        self._path = path

    def grow(self, entries: int) -> None:
        """With no room in memory it stays as it is."""
        flags = os.O_RDWR | (0 if len(self.marks) else os.O_CREAT | os.O_EXCL)
        with suppress(OSError), open(os.open(self._path, flags, 0o600), "r+b") as file:
            os.posix_fallocate(file.fileno(), 0, entries * MARK.itemsize)
            self.marks = np.frombuffer(mmap.mmap(file.fileno(), 0), MARK)
