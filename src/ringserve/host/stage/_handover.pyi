from mmap import mmap
from typing import Generic, TypeVar

WORDS: int
MEMORY_BYTES: int
LAST_FLAG: int
_T = TypeVar("_T")

class Flags(Generic[_T]):
    def __init__(self, memory: mmap, outcomes: tuple[_T, _T, _T], patience_s: float, /) -> None:
        """The outcomes are those for a flag that is set, pending and void."""

    def open(self, flag: int, /) -> None: ...
    def set(self, flag: int, /) -> None: ...
    def void(self, flag: int, /) -> None:
        """Say that the writer has ended. A flag that it had set stays set."""

    def expect(self, flag: int, at: float, /) -> None:
        """Say when the flag will probably be set, so that whoever waits can be awake then."""

    def expect_soon(self, flag: int, /) -> None:
        """Wake whoever waits, since the flag is about to be set."""

    def set_for(self, flag: int, /) -> float:
        """When it was expected, once the flag is set, and infinite until then."""

    def peek(self, flag: int, /) -> _T: ...
    def wait(self, flag: int, /) -> _T:
        """Sleep while the flag is pending, for `patience_s` at most."""

class Announcer:
    """Sends one short message at a set time, even while another thread holds the interpreter."""

    def __init__(self, channel: int, /) -> None: ...
    def run(self) -> None:
        """The body of the announcer's thread, which ends after `close`."""

    def send_at(self, notice: bytes, at: float, /) -> bool: ...
    def cancel(self) -> bool:
        """Return whether the notice has left. The channel is then the caller's again."""

    def close(self) -> bool: ...
