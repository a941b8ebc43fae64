from collections.abc import Callable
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

class Writer:
    def __init__(self, sockets: tuple[socket, ...], cipher: Cipher | None, orders: int = -1, /):
        """`orders` is a descriptor. While it is readable, the writer waits for nothing else."""

    def pace(self, record_bytes: int, window_bytes: int, rate: float, /) -> None: ...
    def write(
        self,
        run: tuple[int, bool, int, memoryview],
        steady: bool = False,
        yields: bool = False,
        waited: bool = False,
        /,
    ) -> int:
        """Cut a run into records, send some of them, and return the body's bytes that have left.

        One record leaves at least, unless the run `yields`: then each waits for the window, and
        none leaves once there are orders. `waited` says that the link had no work just before.
        """

    def rest(self, until: float, /) -> None: ...
    def has_orders(self) -> bool: ...
    def backlog(self) -> int: ...
    def take_readings(self) -> list[tuple[int, bool, float]]:
        """For `Meter.observe`."""

class Reader:
    def __init__(self, sockets: tuple[socket, ...], cipher: Cipher | None, gap_s: float, /): ...
    def read(
        self,
        destination: Callable[[int, int, int], memoryview],
        nearly_whole: Callable[[int], None],
        waited: Callable[[float, float], None],
        /,
    ) -> tuple[int, bool, int, memoryview]:
        """Put one record at its destination, with those that follow it and continue its rows.

        `waited` hears from when until when a record that was due took over `gap_s`.
        """

    def records(self) -> int: ...
