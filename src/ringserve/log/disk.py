"""What one disk holds of the log. `Copy` keeps it in SQL, and the simulator in memory."""

from collections.abc import Sequence
from contextlib import AbstractContextManager
from typing import Protocol

from msgspec import Struct

from ringserve.log.records import ZEROS, Indexes, Row, Stream


class Extent(Struct, frozen=True, array_like=True):
    """How far a copy has got. The default is that of an empty disk."""

    last: int = 0
    confirmed: int = 0
    """Never more than `last`. Later records may be confirmed too."""
    floors: Indexes = ZEROS
    """Each stream's records before this index may be gone."""
    is_whole: bool = False
    """An empty disk's copy counts only once it has been filled."""
    promised: int = 0
    """It refuses earlier terms."""
    ticket: bytes = b""
    """A loader's seal on `promised`."""
    note: bytes = b""
    """A loader's seal on the last confirmed position. A former holder keeps it."""


class Disk(Protocol):
    """Every call blocks. All but `transaction` are made inside one."""

    def transaction(self, writing_bytes: int | None = None) -> AbstractContextManager[None]:
        """A transaction that may write says about how much. It is synced when it ends."""

    def extent(self) -> Extent: ...

    def page(self, after: int, upto: int, stream: Stream | None = None) -> list[Row]:
        """The next rows, for about `PAGE_BYTES`."""

    def write(self, extent: Extent, after: int, rows: Sequence[Row]) -> None:
        """Put these rows in place of all after that index, and drop some that are released."""


def every_row(disk: Disk, stream: Stream, upto: int) -> list[Row]:
    rows: list[Row] = []
    while page := disk.page(rows[-1].index if rows else 0, upto, stream):
        rows += page
    return rows
