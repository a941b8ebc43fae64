"""A standby's copies of other hosts' caches: one file in memory for each stage of the ring.

- Blocks are taken only for a ring that this host stages, under exactly its generation and load id,
  and only from the host that the placement in force names for the stage.
- A file has room for `limits.mirror_rows`, and goes when the ring is no longer staged here.
"""

import os
import threading
import weakref
from collections.abc import Iterable

from ringserve.host.net._pump import LAST_ROWS, MAX_RECORD_BYTES, PADDING
from ringserve.host.net.records import Record
from ringserve.protocol.control import Staging
from ringserve.protocol.fence import RingId, admits
from ringserve.protocol.handshake import LinkError
from ringserve.protocol.mirror import Mirrored
from ringserve.rows import BLOCK_ROWS
from ringserve.system.linux import memory_file

STAGE_SHIFT = 32
"""A record's ticket has the stage's index above this bit, and the block's place below."""


class Image:
    """The saved blocks of one stage, as `stage.blocks.Blocks.restore` takes them."""

    def __init__(self, record_bytes: int, block_bytes: int) -> None:
        self.record_bytes = record_bytes
        self.places = 0
        self._block_bytes = block_bytes
        self._writing = threading.Lock()
        self._start_file()

    def _start_file(self) -> None:
        self._descriptor = memory_file("ringserve-mirror")
        self._close = weakref.finalize(self, os.close, self._descriptor)
        self._lent = False

    def lend(self) -> int:
        """The file, for a stage to start from."""
        self._lent = True
        return self._descriptor

    def write(self, place: int, record: memoryview) -> None:
        with self._writing:
            if place < self.places:
                os.pwrite(self._descriptor, record, place * self.record_bytes)

    def limit(self, places: int) -> None:
        with self._writing:
            self.places = places
            if os.fstat(self._descriptor).st_size <= places * self.record_bytes:
                return
            if self._lent:  # A stage that has it mapped would crash if it were cut.
                self._close()
                self._start_file()
            else:
                os.ftruncate(self._descriptor, places * self.record_bytes)

    @property
    def counted_bytes(self) -> int:
        return os.fstat(self._descriptor).st_size // self.record_bytes * self._block_bytes


class Images:
    """All that this host holds as a standby."""

    def __init__(self) -> None:
        self._staging: tuple[Staging, ...] = ()
        self._images: dict[tuple[RingId, int], Image] = {}

    @property
    def counted_bytes(self) -> int:
        return sum(image.counted_bytes for image in self._images.values())

    def descriptor(self, ring: RingId, index: int) -> int | None:
        image = self._images.get((ring, index))
        return image.lend() if image else None

    def follow(self, staging: Iterable[Staging]) -> None:
        self._staging = tuple(staging)
        for key, image in list(self._images.items()):
            image.limit(self._places(key[0]))
            if not image.places:
                del self._images[key]

    def open(self, host: str, offer: Mirrored) -> "Filer | None":
        """Take a link's first message. None refuses it."""
        places = self._places(offer.ring, host, offer.stages)
        if not places:
            return None
        for index, sizes in offer.stages.items():
            image = self._images.get((offer.ring, index))
            if image is None or image.record_bytes != sizes[0]:
                image = self._images[offer.ring, index] = Image(*sizes)
            image.limit(places)
        return Filer({index: self._images[offer.ring, index] for index in offer.stages})

    def _places(self, ring_id: RingId, host: str = "", stages: Iterable[int] = ()) -> int:
        for each in self._staging:
            for ring in each.rings:
                hosts = dict(enumerate(ring.stage_hosts))
                ours = admits(each.load.ring_id(ring.name).unplaced, ring_id)
                if ours and all(hosts.get(index) == host for index in stages):
                    return each.load.plan.limits.mirrored_rows // BLOCK_ROWS
        return 0


class Filer:
    """Puts together the blocks of one link, in its receiver's thread."""

    def __init__(self, images: dict[int, Image]) -> None:
        self._images = images
        largest = max((image.record_bytes for image in images.values()), default=0)
        self._record = memoryview(bytearray(largest + MAX_RECORD_BYTES))
        self._filled = 0

    def destination(self, kind: int, ticket: int, size: int) -> memoryview:
        if self._filled + size > len(self._record):
            raise LinkError("a block is larger than its sender said")
        return self._record[self._filled : self._filled + size]

    def nearly_whole(self, ticket: int) -> None:
        """Nobody waits for a block."""

    def received(self, record: Record) -> None:
        if record.kind != PADDING:
            self._filled += len(record.body)
        if record.kind != LAST_ROWS:
            return
        index, place = divmod(record.ticket, 1 << STAGE_SHIFT)
        image = self._images.get(index)
        if image is None or self._filled != image.record_bytes:
            raise LinkError("a block is not as its sender said")
        image.write(place, self._record[: self._filled])
        self._filled = 0

    def close(self) -> None:
        self._images = {}
