"""What an outsider saw of a cluster, as plain data.

A history holds nothing that only the cluster could know, so it convicts a cluster that lies. Real
processes and the simulator produce the same events. Times are seconds on any one clock; for real
runs it is Unix time, so that the histories of several machines can be merged.

On disk a history is JSON lines: `Header`, then one event a line, in any order.
"""

import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any, Literal

import msgspec
from msgspec import Struct

from ringserve.protocol.plan.schema import Ring
from ringserve.system import clock
from ringserve.system.errors import RingserveError

_BOOTED_AT = time.time() - clock.now()


def now() -> float:
    """Unix time that does not jump when the machine's clock is set."""
    return _BOOTED_AT + clock.now()


class Header(Struct, frozen=True, tag=True):
    version: int = 1


class Chunk(Struct, frozen=True, array_like=True):
    """One event of a stream, or one choice of an unstreamed answer."""

    at: float
    text: str
    generation: int | None
    completion: str
    finish_reason: str | None = None
    tokens: tuple[int, int | None, int] | None = None
    """The usage that it stated: prompt, cached and completion tokens. A resend may omit one."""
    choice: int = 0


Outcome = Literal["complete", "refused", "error", "cut", "broken", "hung_up", "hung"]
"""How an exchange ended.

complete  The body, or the stream's `[DONE]`, arrived.
refused   An HTTP error.
error     An error event in the stream.
cut       The stream ended cleanly with neither, which the stock client takes for success.
broken    The connection failed.
hung_up   The client left on purpose.
hung      The client ran out of patience.
"""


class Exchange(Struct, frozen=True, tag=True):
    """One HTTP request, and all that came back."""

    at: float
    ended_at: float
    gateway: str
    body: dict[str, Any]
    outcome: Outcome
    chunks: tuple[Chunk, ...] = ()
    status: int = 0
    generation: int | None = None
    """From the response's header."""
    tenant: str = ""
    key: str | None = None
    error: str = ""
    """The error's code, or what broke."""
    retry_after: bool = False
    rings: tuple[str, ...] = ()
    """The rings that its request had been sent to. Only the simulator can tell."""

    @property
    def text(self) -> str:
        """The text of the first choice."""
        return "".join(chunk.text for chunk in self.chunks if not chunk.choice)

    @property
    def completion(self) -> str | None:
        return self.chunks[0].completion if self.chunks else None

    @property
    def finish_reason(self) -> str | None:
        return next((chunk.finish_reason for chunk in self.chunks if chunk.finish_reason), None)

    @property
    def tokens(self) -> tuple[int, int | None, int] | None:
        return next((chunk.tokens for chunk in reversed(self.chunks) if chunk.tokens), None)


class LoadCommand(Struct, frozen=True, tag=True):
    at: float
    ended_at: float
    model: str
    """The name that the checker's reference knows these weights by: for real runs, a folder."""
    rings: tuple[Ring, ...]
    generation: int | None
    """None if the command never told. The load may have been saved all the same."""
    complete: bool
    """The command reported that the load serves, and that older generations are retired."""
    error: str = ""
    amends: bool = False
    """The command amends the rings of a generation that is already live."""
    name: str = ""
    """The model's name in requests. A history with only one model may leave it out."""
    past_rings: tuple[Ring, ...] = ()
    """If `rings` is empty because of amendments: every ring that the generation has had."""
    rolls_back: int = 0
    """If the loader made this load: the earlier generation that it loads again."""


class UnloadCommand(Struct, frozen=True, tag=True):
    at: float
    ended_at: float
    generation: int
    error: str = ""
    unconfirmed_hosts: tuple[str, ...] = ()
    doubled_hosts: tuple[str, ...] = ()
    """Host names that a second, unreachable machine also had. Its fenced stages may stay."""


class ReplaceCommand(Struct, frozen=True, tag=True):
    at: float
    ended_at: float
    old: str
    new: str
    error: str = ""


class StageProcess(Struct, frozen=True, order=True, array_like=True):
    generation: int
    ring: str
    index: int
    host: str
    pid: int


class Processes(Struct, frozen=True, tag=True):
    """The stage processes that ran at one instant. The list holds until the next one."""

    at: float
    stages: tuple[StageProcess, ...]
    hosts: tuple[str, ...] | None = None
    """The hosts that the list covers, if not all."""
    took_s: float = 0
    """How long listing them took. The list may include changes within that time."""
    returned: tuple[tuple[int, str], ...] = ()
    """The generations and rings that run again after being retired, if the lister can tell."""


class Fault(Struct, frozen=True, tag=True):
    """A period in which a node, a stage or the store was faulty."""

    at: float
    ended_at: float
    kind: str
    """Such as kill, pause, cut, wipe, old-disk, power-loss or slow."""
    role: Literal["loader", "agent", "gateway", "stage", "store", "etcd"]
    name: str
    """The node's name. For a stage, its host's; for a gateway, its URL."""
    copied_at: float = 0
    """For an old disk, when the copy was taken."""
    excused_at: float = 0
    """For lost keys, when the loss was waived, or a loader first acted without noticing it."""


class Settled(Struct, frozen=True, tag=True):
    """Every fault is healed, and the cluster has had its time to converge."""

    at: float
    serving: tuple[int, ...]
    """The generations that `status` shows as neither retired nor failed."""


class StageUsage(Struct, frozen=True):
    generation: int
    ring: str
    index: int
    layers: str
    rows: int
    repeated_rows: int


class UsageReport(Struct, frozen=True, tag=True):
    at: float
    ended_at: float
    complete: bool
    stages: tuple[StageUsage, ...]
    completion: str | None = None
    """The request that was asked about, or None for the totals."""


class Resources(Struct, frozen=True, tag=True):
    """Resource use by role. A soak judges it, and the checker ignores it."""

    at: float
    memory_bytes: dict[str, int]
    descriptors: dict[str, int]
    shared_bytes: int
    disk_bytes: int


Event = (
    Exchange
    | LoadCommand
    | UnloadCommand
    | ReplaceCommand
    | Processes
    | Fault
    | Settled
    | UsageReport
    | Resources
)


def save(events: Iterable[Event], path: Path) -> None:
    path.write_bytes(msgspec.json.Encoder().encode_lines([Header(), *events]))


def read(paths: Iterable[Path]) -> list[Event]:
    """Merge saved histories into one, in order of time."""
    events: list[Event] = []
    for path in paths:
        try:
            header, _, lines = path.read_bytes().partition(b"\n")
            version = msgspec.json.decode(header, type=Header).version
            if version > Header().version:
                raise RingserveError(f"{path} has version {version}: it needs a newer ringserve")
            events += msgspec.json.Decoder(Event).decode_lines(lines)
        except (OSError, msgspec.DecodeError) as error:
            raise RingserveError(f"cannot read the history {path}: {error}") from error
    return sorted(events, key=lambda event: event.at)
