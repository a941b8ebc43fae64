"""The entries of journal formats 1 to 5, with every struct that they hold, as 0.7.0 had them.

Fields that the import has no use for are left out, except from structs that were stored as arrays.
"""

from collections.abc import Iterable, Sequence
from enum import IntEnum
from typing import Any, Literal

from msgspec import UNSET, Struct, UnsetType
from msgspec.structs import replace

from ringserve.migrate.runs import Run

NodeRole = Literal["agent", "gateway"]


class Stage(Struct, frozen=True):
    host: str
    first_layer: int
    last_layer: int
    device: str = ""


class Ring(Struct, frozen=True):
    name: str
    stages: tuple[Stage, ...]
    standby: tuple[str, ...] = ()

    @property
    def stage_hosts(self) -> tuple[str, ...]:
        return tuple(stage.host for stage in self.stages)

    @property
    def hosts(self) -> tuple[str, ...]:
        return tuple(dict.fromkeys(self.stage_hosts))

    def placed_on(self, hosts: Sequence[str]) -> "Ring":
        pairs = zip(self.stages, hosts, strict=True)
        return replace(self, stages=tuple(replace(stage, host=host) for stage, host in pairs))

    def substitutions(self, hosts: Sequence[str]) -> dict[str, str]:
        return {old: new for old, new in zip(self.stage_hosts, hosts, strict=True) if old != new}


class Reload(Struct, frozen=True):
    strategy: str = "overlap"
    drain_s: float | None = None
    place_s: float = 60
    rings_at_a_time: int = 0
    dead_rings: int = 0


class Limits(Struct, frozen=True):
    context_tokens: int = 32_768
    cache_rows: int = 1_500_000
    sessions: int = 4096
    queue_s: float = 10
    stall_s: float = 60
    first_token_s: float = 2
    first_token_row_ms: float = 0.25
    token_gap_ms: float = 200
    lease_s: float = 2
    hung_s: float = 30
    lost_s: float = 1
    spare_after_s: float = 60
    mirror_rows: int = 590_000


class Plan(Struct, frozen=True):
    name: str
    model: str
    rings: tuple[Ring, ...]
    reload: Reload = Reload()
    limits: Limits = Limits()
    settings: dict[str, Any] = {}
    version: int = 1


class Pin(Struct, frozen=True):
    backend: str
    arithmetic: str
    layers: int
    row_bytes: int
    digests: dict[str, str]
    context_tokens: int | None = None
    load_s: float = 0
    can_slow: bool = False
    cache_rows: int | None = None
    date: str | UnsetType = UNSET


class RingId(Struct, frozen=True, array_like=True):
    generation: int
    load_id: int
    ring: str
    placement: int = 0


class Move(Struct, frozen=True, order=True, array_like=True):
    generation: int
    ring: str
    placement: int
    hosts: tuple[str, ...]


class Tombstones(Struct, frozen=True):
    generations: tuple[tuple[int, int], ...] = ()
    rings: frozenset[tuple[int, str]] = frozenset()
    moves: frozenset[Move] = frozenset()

    def covers_generation(self, generation: int) -> bool:
        return any(first <= generation <= last for first, last in self.generations)

    def covers_ring(self, generation: int, ring: str) -> bool:
        return self.covers_generation(generation) or (generation, ring) in self.rings

    def merge(self, other: "Tombstones") -> "Tombstones":
        whole = Tombstones(_join(self.generations + other.generations))
        rings = (ring for ring in self.rings | other.rings if not whole.covers_generation(ring[0]))
        retired = Tombstones(whole.generations, frozenset(rings))
        newest = {(move.generation, move.ring): move for move in sorted(self.moves | other.moves)}
        moves = (move for ring, move in newest.items() if not retired.covers_ring(*ring))
        return replace(retired, moves=frozenset(moves))


def _join(ranges: Iterable[tuple[int, int]]) -> tuple[tuple[int, int], ...]:
    joined: list[tuple[int, int]] = []
    for first, last in sorted(ranges):
        if joined and first <= joined[-1][1] + 1:
            joined[-1] = joined[-1][0], max(joined[-1][1], last)
        else:
            joined.append((first, last))
    return tuple(joined)


class RingState(IntEnum):
    WAITING = 0
    PLACING = 1
    SERVING = 2
    DRAINING = 3
    RETIRED = 4

    @property
    def has_stages(self) -> bool:
        return RingState.PLACING <= self <= RingState.DRAINING


class Load(Struct, frozen=True):
    generation: int
    load_id: int
    plan: Plan
    pin: Pin
    revision: int = 0
    share: float | None = None
    saved_at: float = 0
    by: str = ""
    reason: str = ""
    rolls_back: int = 0
    follows: int = 0
    placements: dict[str, int] = {}


class Completion(Struct, frozen=True):
    revision: int
    plan: Plan
    ring_names: tuple[str, ...]


class MoveOrder(Struct, frozen=True):
    ring: RingId
    hosts: tuple[str, ...]


class LoadRow(Struct, frozen=True):
    generation: int
    state: str
    name: str = ""
    model: str = ""
    share: float | None = None
    complete: bool = False
    saved_at: float = 0
    by: str = ""
    reason: str = ""
    outcome: str = ""


class Event(Struct, frozen=True):
    at: float
    action: str
    generation: int | None = None
    detail: str = ""
    by: str = ""
    reason: str = ""


class _Record(Struct, frozen=True, tag=True):
    pass


class TermBegan(_Record, frozen=True):
    pass


class JournalLost(_Record, frozen=True):
    promoted: bool = False


class NumbersRaised(_Record, frozen=True):
    highest_generation: int
    next_generation: int


class LoadSaved(_Record, frozen=True):
    load: Load
    ring_names: tuple[str, ...]
    remembered: bool = False


class Vouched(_Record, frozen=True):
    pass


class WordGiven(_Record, frozen=True):
    role: NodeRole
    name: str


class FirstKnew(_Record, frozen=True):
    pass


class Recalled(_Record, frozen=True):
    unloaded: tuple[int, ...] = ()
    loads: tuple[LoadRow, ...] = ()
    plans: tuple[Load, ...] = ()
    events: tuple[Event, ...] = ()
    given_up: tuple[tuple[str, str, str], ...] = ()
    moves: tuple[MoveOrder, ...] = ()


class RingsMoved(_Record, frozen=True):
    generation: int
    rings: tuple[str, ...]
    state: RingState


class MoveBegan(_Record, frozen=True):
    generation: int
    ring: str
    hosts: tuple[str, ...]
    automatic: bool
    by: str
    reason: str


class MoveCalledOff(_Record, frozen=True):
    generation: int
    ring: str
    why: str


class HandedOver(_Record, frozen=True):
    generation: int
    ring: str


class LoadCompleted(_Record, frozen=True):
    generation: int
    remembered: Completion | None = None


class TookOver(_Record, frozen=True):
    generation: int
    rollback: bool = False


class LoadStopped(_Record, frozen=True):
    generation: int
    outcome: str
    failed: bool = False
    restores: int = 0


class Retired(_Record, frozen=True):
    tombstones: Tombstones


class Silenced(_Record, frozen=True):
    rings: tuple[tuple[int, str], ...]


class StagesGone(_Record, frozen=True):
    hosts: tuple[tuple[str, int], ...]


class NodeJoined(_Record, frozen=True):
    role: NodeRole
    name: str
    address: str
    stranger: bool = False
    source: str = ""
    away: bool = False


class NodeLeft(_Record, frozen=True):
    role: NodeRole
    name: str
    former: bool = False


class RunsNoted(_Record, frozen=True):
    runs: tuple[Run, ...]
    dropped: tuple[int, ...] = ()


class Slowed(_Record, frozen=True):
    ring: str
    stage: int
    factor: float
    hosts: tuple[str, ...] = ()


class RestingSet(_Record, frozen=True):
    hosts: frozenset[str]
    rings: frozenset[str]


class ChangeBegan(_Record, frozen=True):
    pass


class Noted(_Record, frozen=True):
    event: Event


Record = (
    TermBegan | JournalLost | NumbersRaised | LoadSaved | RingsMoved | LoadCompleted | LoadStopped
    | Retired | Silenced | StagesGone | NodeJoined | NodeLeft | Slowed | RestingSet | Noted
    | MoveBegan | MoveCalledOff | HandedOver | RunsNoted | Vouched | WordGiven
    | TookOver | ChangeBegan | FirstKnew | Recalled
)  # fmt: skip


class Entry(Struct, frozen=True):
    sequence: int
    at: float
    record: Record
    checksum: bytes = b""
    """Of all the bytes before it. Formats 1 to 3 have none."""
