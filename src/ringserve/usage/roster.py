"""Keeps a run's usage records in shared memory, and shows the next run whether any is missing.

The agent makes each record before its stage starts, and holds it open. A record has no name until
its first client's row, so an idle stage leaves nothing behind. The writer then links it into the
memory folder, where it outlives every process, and sets its byte in the run's *roster* file.
The agent names an adopted stage's record itself, at once.

While the agent lives, deleting a name loses nothing. If the agent dies, the next one reports a gap
when the roster is missing, or lists a record that is missing. So a record that cannot be named,
because the folder is full, still counts its rows, and only a crash turns that into a gap.
"""

import fcntl
import itertools
import os
from contextlib import suppress
from pathlib import Path

from ringserve.system.linux import memory_file

PREFIX = "ringserve-usage"


class Roster:
    """The agent's end. No method touches a disk."""

    def __init__(self, memory: Path, run: int) -> None:
        self._path = memory / f"{PREFIX}-{run}"
        self._numbers = itertools.count()
        self._held: int | None = None
        with suppress(OSError):
            self._held = os.open(self._path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
            fcntl.flock(self._held, fcntl.LOCK_EX)

    def new_file(self, size: int) -> tuple[Path, int]:
        """Return a record's future name, and a descriptor of its blank file."""
        name = self._path.with_suffix(f".{next(self._numbers)}")
        with suppress(OSError):
            descriptor = os.open(name.parent, os.O_RDWR | os.O_TMPFILE, 0o600)
            try:
                os.posix_fallocate(descriptor, 0, size)
                return name, descriptor
            except OSError:
                os.close(descriptor)
        return name, memory_file(PREFIX)

    def close(self) -> None:
        if self._held is not None:
            os.close(self._held)
            self._held = None


def enlist(name: Path, descriptor: int) -> None:
    """Name a record. Its writer calls this before it records the first row."""
    with suppress(OSError):
        # Python follows the link in /proc only if it is given a folder's descriptor.
        os.link(f"/proc/self/fd/{descriptor}", name, src_dir_fd=descriptor)
    try:
        _set_byte(name, b"\1")
    except OSError:
        with suppress(OSError):
            name.with_suffix("").unlink()


def strike(name: Path) -> None:
    """Delete a record whose rows are all logged."""
    with suppress(OSError, ValueError):
        _set_byte(name, b"\0")
    with suppress(OSError):
        name.unlink()


def remove(memory: Path, run: int) -> None:
    """Delete the roster of a run whose end is logged."""
    with suppress(OSError):
        (memory / f"{PREFIX}-{run}").unlink()


def left_by(memory: Path, run: int) -> tuple[set[Path], bool]:
    """Return the names of a dead run's records, and whether its roster was there to list them.

    A run that still holds its roster is alive, in the folder from which this one's was copied.
    """
    roster = memory / f"{PREFIX}-{run}"
    names = set(filter(_is_ours, memory.glob(f"{roster.name}.*")))
    if not _is_ours(roster):
        return names, False
    with roster.open("rb") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return set(), False
        listed = (number for number, is_set in enumerate(file.read()) if is_set)
        return names.union(roster.with_suffix(f".{number}") for number in listed), True


def _set_byte(name: Path, byte: bytes) -> None:
    number = int(name.suffix[1:])
    with name.with_suffix("").open("r+b", buffering=0) as roster:
        os.pwrite(roster.fileno(), byte, number)


def _is_ours(path: Path) -> bool:
    """Any user may make a file in the memory folder."""
    with suppress(FileNotFoundError):
        return path.lstat().st_uid == os.geteuid()
    return False
