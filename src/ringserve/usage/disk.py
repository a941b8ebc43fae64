"""What a host remembers about its own reports, so that a loss of records shows.

Records are not synced while they are written, so a power loss may take rows from them. A new boot
or a new mount therefore counts as a new disk, unless the last agent synced everything as it
stopped. So does a folder that was copied into place, since the copy may be old.
"""

import hashlib
import os
import secrets
import struct
from contextlib import suppress
from pathlib import Path

from ringserve.files import write_durably

BOOT_ID = Path("/proc/sys/kernel/random/boot_id")
VERSION = 1
STATE = struct.Struct("<QQQQq?36s")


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
        folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._path, anchor = folder / "state", folder / "anchor"
        if not anchor.exists():
            anchor.touch()
        self._boot = _page_cache_id(folder)
        self._anchor = anchor.stat().st_ctime_ns  # No copy can keep this.
        self.id, self.number, self.confirmed = secrets.randbits(63), 0, 0
        with suppress(FileNotFoundError, struct.error):
            _, known, self.number, self.confirmed, anchored, synced, boot = STATE.unpack(
                self._path.read_bytes()
            )
            if anchored == self._anchor and (synced or boot == self._boot):
                self.id = known
        if self._path.exists():  # In place, which needs no room on a full disk.
            self.save(sync=True)
        else:
            write_durably(self._path, self._pack(False))

    def _pack(self, all_synced: bool) -> bytes:
        return STATE.pack(
            VERSION, self.id, self.number, self.confirmed, self._anchor, all_synced, self._boot
        )

    def save(self, *, sync: bool = False, all_synced: bool = False) -> None:
        with open(self._path, "r+b", buffering=0) as file:
            file.write(self._pack(all_synced))
            if sync:
                os.fsync(file.fileno())
