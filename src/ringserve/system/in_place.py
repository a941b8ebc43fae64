"""Has btrfs overwrite a folder's files in place, as `chattr +C` does.

Otherwise each write takes new blocks, so room that was reserved is no use on a full disk, and a
write to a mapped record is a SIGBUS. Other file systems refuse the flag.
"""

import fcntl
import os
import struct
from contextlib import suppress
from pathlib import Path

GET_FLAGS, SET_FLAGS = 0x80086601, 0x40086602
NO_COPY = 0x00800000
"""`FS_NOCOW_FL`. A file takes it from its folder when it is made."""
COMPRESSION = 0x4 | 0x400
"""`FS_COMPR_FL` and `FS_NOCOMP_FL`. btrfs refuses either beside it."""
FLAGS = struct.Struct("I")


def ask_for(folder: Path) -> None:
    with suppress(OSError):
        flags = _ioctl(folder, GET_FLAGS)
        if flags & COMPRESSION:  # It also refuses to drop the one and take the other at once.
            _ioctl(folder, SET_FLAGS, flags := flags & ~COMPRESSION)
        _ioctl(folder, SET_FLAGS, flags | NO_COPY)


def is_lacking(file: Path) -> bool:
    """Whether it was made before its folder had the flag."""
    with suppress(OSError):
        return bool(_ioctl(file.parent, GET_FLAGS) & ~_ioctl(file, GET_FLAGS) & NO_COPY)
    return False


def _ioctl(path: Path, request: int, flags: int = 0) -> int:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        return int(FLAGS.unpack(fcntl.ioctl(descriptor, request, FLAGS.pack(flags)))[0])
    finally:
        os.close(descriptor)
