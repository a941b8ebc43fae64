"""What a node and a loader say on a link for `copy`, besides a disk's requests and answers."""

from pathlib import Path

from msgspec import Struct

from ringserve.log.records import MAX_PAYLOAD_BYTES, PAGE_BYTES

MAX_MESSAGE_BYTES = MAX_PAYLOAD_BYTES + 4 * PAGE_BYTES


class Machine(Struct, frozen=True, tag=True):
    """A node's first message."""

    boot_id: str

    @classmethod
    def here(cls) -> "Machine":
        """Containers on one machine have the same one."""
        return cls(Path("/proc/sys/kernel/random/boot_id").read_text())


class Idle(Struct, frozen=True, tag=True):
    """The loader lives. It has no answer."""


class Leaving(Struct, frozen=True, tag=True):
    """A holder is stopping. The loader says it back once the node need wait no longer."""
