"""What a node and a loader say on a link for `copy`, besides a disk's requests and answers."""

import hashlib
import os
from contextlib import suppress
from pathlib import Path

from msgspec import Struct

from ringserve.log.records import MAX_PAYLOAD_BYTES, PAGE_BYTES

MAX_MESSAGE_BYTES = MAX_PAYLOAD_BYTES + 4 * PAGE_BYTES


class Machine(Struct, frozen=True, tag=True):
    """A node's first message."""

    boot_id: str
    place: str = ""
    """A hash that names its machine and state folder, through reboots and emptied disks."""

    @classmethod
    def here(cls, folder: Path = Path()) -> "Machine":
        """Containers on one machine have the same `boot_id`."""
        names = [os.fsencode(os.uname().nodename), bytes(folder.absolute())]
        with suppress(OSError):
            names.append(Path("/etc/machine-id").read_bytes())
        place = hashlib.sha256(b"\0".join(names)).hexdigest()[:16]
        return cls(Path("/proc/sys/kernel/random/boot_id").read_text(), place)


class Idle(Struct, frozen=True, tag=True):
    """The loader lives. It has no answer."""


class Leaving(Struct, frozen=True, tag=True):
    """A holder is stopping. The loader says it back once the node need wait no longer."""
