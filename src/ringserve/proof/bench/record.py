"""What a run records. Records of one run add up, across processes and across machines."""

from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
from msgspec import Struct

from ringserve.system.errors import RingserveError

GAP_BUCKETS_PER_E = 200
"""Gaps are counted in buckets that are each 0.5% wider than the last."""
SMALL_TENANT = -1
MOMENT_S = 0.05
UNFINISHED = "unfinished"
"""The error of a request that the benchmark itself hung up on, at the end of a run."""


class Crowd(NamedTuple):
    """For this span, conversations start `times` as often."""

    from_s: float
    until_s: float
    times: float


class Traffic(Struct, frozen=True):
    """With a `rate`, conversations in an open loop. Otherwise `agents`, or `sessions` loops."""

    seed: int
    warm_s: float
    window_s: float
    """Infinite until a reload ends, if the reload decides the window's length."""
    tail_s: float
    """How long after the window its requests may take to end."""
    rate: float = 0
    mix: str = "chat"
    sessions: int = 0
    prompt_tokens: int = 0
    answer_tokens: int = 0
    running_usage: bool = False
    """Ask for usage in every chunk, so that the tokens of each are known."""
    trace: str = ""
    """A file to replay in place of the mix."""
    small_per_s: float = 0
    """Requests a second of one more tenant, whose prompts and answers are small."""
    agents: int = 0
    crowds: tuple[Crowd, ...] = ()
    retries: int = 0
    """How often a refused turn is sent again, after its `Retry-After`. Each try is a request."""
    flex: int = 0
    """So many more loops send flex work."""
    jumps: bool = False
    """The conversations begin with the window."""

    @property
    def end_s(self) -> float:
        return self.warm_s + self.window_s


class Request(Struct, array_like=True, gc=False):
    """Times are seconds from the start of the run."""

    due: float
    """The scheduled send time. Latencies count from here, which avoids coordinated omission."""
    end: float
    pause_s: float
    tenant: int
    prompt_tokens: int
    asked_tokens: int
    status: int = 200
    error: str | None = None
    generation: int | None = None
    cached_tokens: int | None = None
    tokens: int = 0
    first: float = 0
    last: float = 0
    longest_gap_s: float = 0
    longest_gap_from: float = 0
    previous_tokens: int = 0
    """The prompt of its conversation's last answered turn, which a ring should have cached."""
    completion: str | None = None
    resumes: int = 0
    moved_at: float = 0
    """When the stream last moved to another ring. Only a client that resumes records this."""


class Load(Struct):
    """What one client process saw. All but `requests` and the timelines is of the window only."""

    requests: list[Request] = []
    tokens_by_second: dict[int, int] = {}
    tokens: int = 0
    rows: int = 0
    gaps: dict[int, int] = {}
    lags: dict[int, int] = {}
    """How late the process's event loop ran a timer, in the same buckets as gaps."""
    cpu_s: float = 0
    moments: set[int] = set()
    """The numbers of the intervals of `MOMENT_S` in which any token arrived."""
    live_tokens: int = 0
    """The sum of its agents' latest prompts, at the window's end."""
    flex_requests: list[Request] = []
    flex_tokens: int = 0
    """No other field counts flex work."""


class Record(Struct):
    workload: str
    traffic: Traffic
    start_at: float
    """Unix time."""
    shards: list[int]
    shard_count: int
    loads: list[Load]
    checked: int = 0
    wrong: list[str] = []
    cluster: dict[str, Any] = {}
    """Figures about the cluster itself: its CPU and memory, and any reload or fault."""
    version: int = 2


def add_counts(counts: Sequence[dict[int, int]]) -> Counter[int]:
    return sum(map(Counter, counts), Counter())


def read_record(path: Path) -> Record:
    try:
        record = msgspec.json.decode(path.read_bytes(), type=Record)
    except (OSError, msgspec.DecodeError) as error:
        raise RingserveError(f"{path} is not a record saved by `bench --save`: {error}") from error
    if kill := record.cluster.pop("kill", None):  # Version 1 knew one kind of fault.
        record.cluster["fault"] = kill | {"kind": "kill-host", "victims": [kill["host"]]}
    return record


def merge(records: Sequence[Record]) -> Record:
    """Join the shards of one run. A missing shard is refused, since it could hold the misses."""
    first = records[0]
    if len({(r.workload, r.traffic, r.start_at, r.shard_count) for r in records}) > 1:
        raise RingserveError("the records differ in their workload, seed, settings or start time")
    shards = sorted(shard for record in records for shard in record.shards)
    if shards != list(range(first.shard_count)):
        raise RingserveError(f"need shards 0 to {first.shard_count - 1} once each, not {shards}")
    return msgspec.structs.replace(
        first,
        shards=shards,
        loads=[load for record in records for load in record.loads],
        checked=sum(record.checked for record in records),
        wrong=[wrong for record in records for wrong in record.wrong],
        cluster={name: value for record in records for name, value in record.cluster.items()},
    )
