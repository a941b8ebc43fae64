from collections.abc import Callable
from mmap import mmap
from socket import socket

from ringserve.host.net.cipher import Cipher

MAX_RECORD_BYTES: int
MIN_WINDOW_BYTES: int
MAX_SOCKETS: int
HEADER: int
ROWS: int
LAST_ROWS: int
ABORT: int
"""It ends a batch whose rows will never be whole."""
PADDING: int

def backlog_bytes(sock: socket, /) -> int:
    """What was written, and is not yet acknowledged. On a Unix socket, not yet read.

    gVisor does not say. There the socket's buffer is the window, and full buffers set the pace.
    """

class Outbox:
    def __init__(
        self, flags: mmap | None, clear_s: float, patience_s: float, min_run_bytes: int, /
    ) -> None: ...
    def add(
        self,
        ticket: int,
        header: bytes,
        frame: memoryview,
        hop: int,
        is_decode: bool,
        flag: int,
        announce_at: int,
        steady_until: float = 0,
        /,
    ) -> None:
        """The batch is announced when so many bytes of its frame have left, if any are left."""

    def pace(self, record_bytes: int, window_bytes: int, rate: float, padding: int = 0, /) -> None:
        """`rate` is in bytes a second. The link fills idle time with `padding` bytes."""

    def take_news(self) -> tuple[list[int], list[tuple[int, bool, float]]]:
        """The tickets that the link has finished with, and readings for `Meter.observe`."""

    def take_record(
        self, backlog: int, now: float, /
    ) -> tuple[int, float, int, bytes] | int | None:
        """For a wire that is no `Writer`: the next record, or else any flag that the wire is kept
        free for, or 0. It is None if the outbox is empty."""

    def close(self) -> None: ...

class Writer:
    def __init__(self, sockets: tuple[socket, ...], cipher: Cipher | None, /) -> None: ...
    def write(
        self, record: tuple[int, float, int, memoryview], steady: bool = False, /
    ) -> None: ...
    def serve(
        self, outbox: Outbox, news: int, idle_bytes: int, idle_s: float, steady_s: float, /
    ) -> None:
        """Send its batches until it is closed, and write to the eventfd `news` when it has any."""

class Reader:
    def __init__(self, sockets: tuple[socket, ...], cipher: Cipher | None, gap_s: float, /): ...
    def read(
        self,
        destination: Callable[[int, int, int], memoryview],
        nearly_whole: Callable[[int], None],
        waited: Callable[[float, float], None],
        /,
    ) -> tuple[int, float, int, memoryview]:
        """Put one record at its destination, with those that follow it and continue its rows.

        `waited` hears from when until when a record that was due took over `gap_s`.
        """

    def records(self) -> int: ...
