"""The tally does for a device in host memory what a driver does for a GPU: it refuses to overfill.

The tally shares no state with `memory.device`, which hands out the room, so it catches that
module's bugs. Each device has one empty file, and each allocation is a lock on a range of that file
as long as the allocation. The locks belong to an open file, the stage's *claim*. So memory counts
for exactly as long as the stage, its agent or the keeper holds the claim, whoever is killed.
"""

import fcntl
import os
import struct

from ringserve.system.errors import RingserveError
from ringserve.system.linux import Descriptor, memory_file

_LOCK = struct.Struct("hhqqi4x")
_PAGE_BYTES = 4096
_RANGE_PAGES = 1 << 31
_RANGES = 1 << 31


class OutOfMemoryError(RingserveError):
    """A stage has asked for more than its device has left."""


def new_claim(neighbour: Descriptor | None) -> Descriptor:
    """Open an empty claim, on the same device as the `neighbour` claim or else on a new one."""
    return _reopen(neighbour.number) if neighbour else Descriptor(memory_file("ringserve-device"))


def free(claim: Descriptor) -> None:
    _lock(claim.number, fcntl.F_OFD_SETLK, fcntl.F_UNLCK, 0, 0)


class Claim:
    """One stage's allocations on its device."""

    def __init__(self, descriptor: int, device_bytes: float) -> None:
        self._file = Descriptor(os.dup(descriptor))
        self._device_bytes = device_bytes

    @property
    def blocks(self) -> int:
        """The size of the stage's cache. It is the file's offset, where no stray write reaches."""
        return os.lseek(self._file.number, 0, os.SEEK_CUR)

    @blocks.setter
    def blocks(self, count: int) -> None:
        os.lseek(self._file.number, count, os.SEEK_SET)

    def hold(self, inode: int, size: int, *, grows: bool = True) -> None:
        """Set the size of the memory file with this inode. Stages that share one count it once."""
        start = inode % _RANGES * _RANGE_PAGES
        pages = min(size // _PAGE_BYTES, _RANGE_PAGES - 1)
        number = self._file.number
        _lock(number, fcntl.F_OFD_SETLK, fcntl.F_UNLCK, start + pages, _RANGE_PAGES - pages)
        if pages:
            _lock(number, fcntl.F_OFD_SETLK, fcntl.F_RDLCK, start, pages)
        if grows and (held := held_bytes(number)) > self._device_bytes:
            raise OutOfMemoryError(
                f"the device is out of memory: it has {self._device_bytes / 1e9:g} GB "
                f"(device_gb), and would hold {held / 1e9:.3f} GB"
            )


def held_bytes(claim: int) -> int:
    """What all claims together hold of this claim's device."""
    onlooker = _reopen(claim)  # A file does not see its own locks.
    pages = 0
    unseen = [(0, _RANGES * _RANGE_PAGES)]
    while unseen:
        start, end = unseen.pop()
        kind, at, size = _lock(
            onlooker.number, fcntl.F_OFD_GETLK, fcntl.F_WRLCK, start, end - start
        )
        if kind != fcntl.F_UNLCK:
            pages += size
            unseen += [(a, b) for a, b in ((start, at), (at + _RANGE_PAGES, end)) if a < b]
    return pages * _PAGE_BYTES


def _reopen(descriptor: int) -> Descriptor:
    return Descriptor(os.open(f"/proc/self/fd/{descriptor}", os.O_RDWR))


def _lock(descriptor: int, command: int, kind: int, start: int, size: int) -> tuple[int, int, int]:
    answer = fcntl.fcntl(descriptor, command, _LOCK.pack(kind, os.SEEK_SET, start, size, 0))
    kind, _, start, size, _ = _LOCK.unpack(answer)
    return kind, start, size
