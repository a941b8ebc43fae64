"""What a host remembers about its own reports, so that a loss of records shows.

Records are not synced while they are written, so a power loss may take rows from them. A new boot
or a new mount therefore counts as a new disk, unless the last agent synced everything as it
stopped. So does a folder that was copied into place, since the copy may be old. The sign of that is
the birth time of an anchor, which no copy keeps, and which `chown -R` leaves alone. The anchor is a
symbolic link, because a copy over the folder would write into a plain file, and so keep its birth.
"""

import ctypes
import hashlib
import os
import secrets
import struct
from contextlib import suppress
from pathlib import Path

from ringserve.files import make_folder, write_durably

BOOT_ID = Path("/proc/sys/kernel/random/boot_id")
VERSION = 1
STATE = struct.Struct("<QQQQq?36s")
_AT_FDCWD, _AT_SYMLINK_NOFOLLOW, _STATX_BTIME = -100, 0x100, 0x800
_STATX = struct.Struct("=I76xqI164x")
"""The mask of valid fields, and the birth time's seconds and nanoseconds."""


def _birth_ns(anchor: Path) -> int:
    """Or its change time: where births are not kept, and for an earlier release's plain file."""
    statx, found = getattr(ctypes.CDLL(None), "statx", None), ctypes.create_string_buffer(256)
    if statx and anchor.is_symlink():
        statx(_AT_FDCWD, bytes(anchor), _AT_SYMLINK_NOFOLLOW, _STATX_BTIME, found)
    mask, seconds, nanoseconds = _STATX.unpack(found.raw)
    return int(seconds * 10**9 + nanoseconds) if mask & _STATX_BTIME else anchor.lstat().st_ctime_ns


def _page_cache_id(folder: Path) -> bytes:
    """Changes with each boot, and when the folder's ext4 or XFS volume is mounted afresh.

    A mount's own id will not do: a service in a sandbox gets new ones at every start.
    """
    device = folder.stat().st_dev
    name = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}").resolve().name
    mounts = [entry.stat().st_ino for entry in Path("/sys/fs").glob(f"*/{name}")]
    return hashlib.blake2b(BOOT_ID.read_bytes() + repr(mounts).encode(), digest_size=36).digest()


class Disk:
    """Opening it raises `OSError` if the folder cannot be written."""

    def __init__(self, folder: Path) -> None:
        make_folder(folder)
        self._path, self._link = folder / "state", folder / "anchor"
        if not os.path.lexists(self._link):
            self._link.symlink_to("state")
        self._boot, self._anchor = _page_cache_id(folder), _birth_ns(self._link)
        self.id, self.number, self.confirmed = 0, 0, 0
        with suppress(FileNotFoundError, struct.error):
            _, known, self.number, self.confirmed, anchored, synced, boot = STATE.unpack(
                self._path.read_bytes()
            )
            # Safeguard: a power loss is noticed
            # Safeguard: a copied folder is noticed
            if anchored == self._anchor and (synced or boot == self._boot):
                self.id = known
        if not self.id:
            self.renew()
        elif not self._link.is_symlink():
            self._drop_anchor()
        if self._path.exists():  # In place, which needs no room on a full disk.
            # Safeguard: a start takes back the mark of a clean stop
            self.save(sync=True)
        else:
            write_durably(self._path, self._pack(False))

    @property
    def born(self) -> float:
        return self._anchor / 1e9

    def renew(self) -> None:
        """Count as a new disk from now on."""
        self.id = secrets.randbits(63)
        self._drop_anchor()

    def _drop_anchor(self) -> None:
        draft = self._link.with_suffix(".draft")
        with suppress(OSError):
            draft.unlink(missing_ok=True)
            draft.symlink_to("state")
            draft.replace(self._link)
        self._anchor = _birth_ns(self._link)

    def _pack(self, all_synced: bool) -> bytes:
        return STATE.pack(
            VERSION, self.id, self.number, self.confirmed, self._anchor, all_synced, self._boot
        )

    def save(self, *, sync: bool = False, all_synced: bool = False) -> None:
        with open(self._path, "r+b", buffering=0) as file:
            file.write(self._pack(all_synced))
            if sync:
                os.fsync(file.fileno())
