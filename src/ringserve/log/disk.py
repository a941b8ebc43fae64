"""What one disk holds of the log, and how it answers a loader.

A disk decides nothing. It takes a write only if it is exactly as the loader last saw it, so one
that has promised a later term, gone back or been emptied refuses, and says how it stands.
"""

from collections.abc import Sequence
from contextlib import AbstractContextManager
from typing import Protocol

from msgspec import Struct
from msgspec.structs import replace

from ringserve.log.records import ZEROS, Indexes, Row, Stream
from ringserve.log.seats import Seat
from ringserve.protocol.position import Position


class Extent(Struct, frozen=True, array_like=True):
    """How far a copy has got. The default is that of an empty disk."""

    last: int = 0
    confirmed: int = 0
    """Never more than `last`. Later records may be confirmed too."""
    floors: Indexes = ZEROS
    """Each stream's records before this index may be gone."""
    is_whole: bool = False
    """False until an empty disk has been filled. Only a whole copy counts in a quorum."""
    promised: int = 0
    """No loader of an earlier term writes here."""
    witness: Position = Position()
    """The newest confirmed record that it was told of. A former holder keeps this."""
    seal: bytes = b""
    """A loader's authentication tag over the other fields. See `seals`."""
    seats: tuple[Seat, ...] = ()
    """Only on the loader's disk, and not under the seal."""


class Room(Struct, frozen=True, array_like=True):
    used: int = 0
    """The copy's bytes."""
    free: int = 1 << 60


class Disk(Protocol):
    """Every call blocks. All but `transaction` are made inside one."""

    def transaction(self, writing_bytes: int | None = None) -> AbstractContextManager[None]:
        """A transaction that may write says about how much. It is synced when it ends."""

    def extent(self) -> Extent: ...

    def room(self) -> Room: ...

    def page(self, after: int, upto: int, stream: Stream | None = None) -> list[Row]:
        """The next rows, for about `PAGE_BYTES`."""

    def write(self, extent: Extent, after: int, rows: Sequence[Row]) -> None:
        """Put these rows in place of all after that index."""

    def trim(self, floors: Indexes, more: int) -> None:
        """Drop some released rows: a fixed number, and this many more."""


class Ask(Struct, frozen=True, tag=True):
    """Answered by `Holding`."""


class Write(Struct, frozen=True, tag=True):
    """Answered by `Stored`, or else by `Holding`. One that changes nothing is a heartbeat."""

    expected: Extent
    extent: Extent
    after: int
    rows: list[Row]


class Fetch(Struct, frozen=True, tag=True):
    """Answered by `Page`."""

    after: int
    stream: Stream | None = None


class Holding(Struct, frozen=True, tag=True):
    extent: Extent
    own: list[Row]
    """All rows of the stream `log`."""
    room: Room
    went_back: bool = False


class Stored(Struct, frozen=True, tag=True):
    room: Room


class Page(Struct, frozen=True, tag=True):
    rows: list[Row]


class Failed(Struct, frozen=True, tag=True):
    """A shell's answer to any request that raised an error."""

    why: str


Request = Ask | Write | Fetch
Answer = Holding | Stored | Page | Failed


def answer(disk: Disk, request: Request) -> Answer:
    writing_bytes = None
    if isinstance(request, Write) and (request.rows or request.extent != request.expected):
        writing_bytes = sum(len(row.body) for row in request.rows)
    with disk.transaction(writing_bytes):
        extent = disk.extent()
        if isinstance(request, Fetch):
            return Page(disk.page(request.after, extent.last, request.stream))
        if isinstance(request, Write) and request.expected == extent:
            if writing_bytes is not None:
                disk.write(request.extent, request.after, request.rows)
            disk.trim(request.extent.floors, 2 * len(request.rows))
            return Stored(disk.room())
        return Holding(extent, every_row(disk, "log", extent.last), disk.room())


class Memory:
    """What a holder's process remembers of its disk. Restoring the disk cannot undo that."""

    def __init__(self) -> None:
        self._stored, self._went_back = (0, 0), False

    def tell(self, request: Request, said: Answer) -> Answer:
        """Add to an answer whether the disk has ever gone back under this process."""
        if isinstance(said, Holding):
            self._went_back |= (said.extent.promised, said.extent.last) < self._stored
            return replace(said, went_back=self._went_back)
        if isinstance(request, Write) and isinstance(said, Stored):
            self._stored = request.extent.promised, request.extent.last
        return said


def every_row(disk: Disk, stream: Stream, upto: int) -> list[Row]:
    rows: list[Row] = []
    while page := disk.page(rows[-1].index if rows else 0, upto, stream):
        rows += page
    return rows
