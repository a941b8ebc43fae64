"""The usage log's entries, and messages to and from the ledger.

Each process of an agent or gateway is a *run*, named by its incarnation, and writes one log. The
ledger remembers how far it has booked each, and is sent the rest. So an old or empty ledger catches
up in the same way as one that was away. An entry states facts that only ever grow, so it may come
late, twice or out of order. These links are apart from the journal's, and never delay it.
"""

from typing import Annotated, Literal

import numpy as np
from msgspec import Meta, Struct
from msgspec.structs import replace

from ringserve.plan.schema import Ring
from ringserve.protocol.fence import RingId

RANGE = np.dtype(
    [
        ("request", "V16"),
        ("session", "<u8"),
        ("tenant", "<u8"),
        ("began", "<f8"),  # Unix time of the first row.
        ("start", "<u4"),
        ("end", "<u4"),  # One past the last position.
    ]
)
FEWEST_KEPT = 1000
"""The least that an operator may ask the ledger to `Keep`."""

Number = Annotated[int, Meta(ge=0, le=2**63 - 1)]
Count = Annotated[int, Meta(ge=0, lt=2**32)]
Time = Annotated[float, Meta(ge=-1e12, le=1e12)]
RequestId = Annotated[bytes, Meta(min_length=16, max_length=16)]
Name = Annotated[str, Meta(pattern=r"\A[^\x00]*\Z")]
Result = Literal["refused", "unknown", "failed", "cancelled", "completed"]
"""From worst to best. `unknown`: it is still running, or has started over on another generation."""


NEVER = 1e12
"""Later than any time. Infinity would not survive JSON."""


class Cut(Struct, frozen=True, array_like=True):
    """A period was closed while the ledger had a run's log only up to this position."""

    position: Number
    resumed_at: Time = NEVER
    """When more of the log came. None of that is booked any earlier."""
    accepted: bool = False
    """An operator has written the rest off."""


class Run(Struct, frozen=True, array_like=True):
    """One process of an agent or gateway. The journal, the ledger and nodes each keep a copy."""

    number: Number
    """Its incarnation."""
    role: str
    name: Name
    since: Time
    """When it was journaled. It had no work before then."""
    idle_since: Time = NEVER
    """When its host left the last of its rings, unless it has been given one again."""
    revised_at: Time = 0
    """When `idle_since` last changed."""
    ended_at: Time = NEVER
    """When it is known to have been dead."""
    cuts: tuple[Cut, ...] = ()

    def merge(self, other: "Run") -> "Run":
        """Copies merge in any order, any number of times."""
        cuts: dict[int, Cut] = {}
        for cut in *self.cuts, *other.cuts:
            known = cuts.get(cut.position, cut)
            resumed_at = min(cut.resumed_at, known.resumed_at)
            cuts[cut.position] = Cut(cut.position, resumed_at, cut.accepted or known.accepted)
        return replace(
            max(self, other, key=lambda run: (run.revised_at, run.idle_since)),
            since=min(self.since, other.since),
            ended_at=min(self.ended_at, other.ended_at),
            cuts=tuple(cuts[position] for position in sorted(cuts)),
        )


class Delivery(Struct, frozen=True, array_like=True):
    """What a gateway has passed on to one client, for one request in one generation."""

    request: RequestId
    generation: Number
    tenant: str
    began: Time
    """When it arrived, on the loader's clock."""
    result: Result
    prompt_tokens: Count = 0
    cached_tokens: Count = 0
    completion_tokens: Count = 0
    completion_id: str = ""


class Delivered(Struct, frozen=True, tag=True):
    """From a gateway to a head's agent, which logs it too, in case the gateway's disk is lost."""

    delivery: Delivery


class Outcome(Struct, frozen=True, array_like=True):
    """How far a request has come in one generation, as its gateway or a head saw it.

    Both write it down, so that the loss of either loses no token and no result.
    """

    request: RequestId
    generation: Number
    tenant: str
    began: Time
    """Unix time of its arrival."""
    result: Result
    prompt_tokens: Count = 0
    cached_tokens: Count = 0
    completion_tokens: Count = 0
    completion_id: str = ""
    streamed: bool = False
    exchange: Number = 0
    """Random. It is the same for every attempt, and new for a resend."""
    attempts: Count = 1
    """How many sessions have been opened for this exchange, less those that a head refused."""
    final: bool = False
    """The gateway's last word on this exchange in this generation."""
    held: bool = False
    """Its tokens wait for its key to be bound. It counts only once some outcome says otherwise."""
    max_tokens: Count = 0
    """A head that is cut off may run this far, whatever the gateway has seen."""

    def advanced(self, result: Result, cached_tokens: int, new_tokens: int) -> "Outcome":
        """A head's account of the session that was opened with this outcome."""
        if self.completion_tokens or not new_tokens:
            cached_tokens = self.cached_tokens  # The client is told only of the first token's.
        return replace(
            self,
            result=result,
            cached_tokens=min(cached_tokens, self.prompt_tokens),
            completion_tokens=self.completion_tokens + new_tokens,
        )


class Part(Struct, frozen=True, array_like=True):
    """What one stage has run."""

    ring: RingId
    layer: Count
    """The stage's last layer. A second record of results counts as the last stage's."""
    ranges: bytes
    dropped: bool = False
    """The record had no room for some session."""
    has_outcomes: bool = True
    """False for a record of format 1, whose requests' outcomes were in no log."""

    def __post_init__(self) -> None:
        # What the store cannot take would fail every transaction, and so stop all hosts' usage.
        storable = 0 <= self.ring.generation < 2**63 and "\0" not in self.ring.ring
        if len(self.ranges) % RANGE.itemsize or not storable:
            raise ValueError("a malformed part of a usage log")


class Closed(Struct, frozen=True, array_like=True):
    """A run has ended. It says so itself as it stops, and so does the next run on its disk."""

    run: Number
    length: Number
    """Of its log, as found on the disk."""
    whole: bool
    """All that it recorded has reached a log."""


class Entry(Struct, frozen=True, array_like=True, omit_defaults=True):
    at: Time
    outcome: Outcome | None = None
    parts: tuple[Part, ...] = ()
    rings: tuple[tuple[RingId, Ring], ...] = ()
    """For a ledger whose journal has forgotten them."""
    through: Time = 0
    """All that this run did before this time is in this entry or an earlier one."""
    has_stages: bool = False
    peers: tuple[tuple[Name, Number], ...] = ()
    """The host and run of each agent that it has a link to, or with no `through`, has just lost."""
    closed: tuple[Closed, ...] = ()


class Offer(Struct, frozen=True, tag=True):
    """A link's first message: the runs whose logs the node has. Answered with `Booked`."""

    runs: tuple[Number, ...]


class Report(Struct, frozen=True, tag=True):
    """A stretch of one run's log. Answered with `Booked`, and only one is under way at a time."""

    run: Number
    after: Number
    """The position that the ledger last gave."""
    start: Number
    """It is past `after` only if the node no longer has what lies between."""
    end: Number
    entries: list[bytes]
    """Each is an `Entry` in MessagePack, compressed with zlib."""
    clock: Time
    """The node's Unix time, by which the ledger corrects its entries' times."""
    collected: int = 0
    """The newest `Collect` whose whole answer is in this report or an earlier one."""
    more: bool = False
    """The node has a backlog, and the next report follows at once."""


class Booked(Struct, frozen=True, tag=True):
    positions: dict[int, int]
    """How much of each run's log the ledger holds durably."""


class Collect(Struct, frozen=True, tag=True):
    """Log and report everything now, running sessions too. Repeated as a sign of life."""

    question: int


Grouping = Literal["day", "tenant", "generation", "stage", "request"]
Line = dict[str, int | str]
Cursor = tuple[Time, bytes, Number]


class Query(Struct, frozen=True, tag=True):
    by: tuple[Grouping, ...] = ("stage",)
    generation: Number | None = None
    tenant: str | None = None
    request: RequestId | None = None
    since: Time | None = None
    until: Time | None = None
    """Unix times. A request counts whole at the time when it began."""
    after: Cursor | None = None
    """`Answer.more` of the page before."""


class Keep(Struct, frozen=True, tag=True):
    """Set how many requests' details the ledger keeps. Answered with an empty `Answer`."""

    requests: Annotated[int, Meta(ge=1, le=2**63 - 1)]


class Accept(Struct, frozen=True, tag=True):
    """Stop holding a gap against reports, as far as it reaches now. Answered like `Keep`."""

    gap: Name


class Backup(Struct, frozen=True, tag=True):
    """Answered with a `Piece`. Sent again for the next, until an empty `Answer` comes."""


class Piece(Struct, frozen=True, tag=True):
    file: Annotated[str, Meta(pattern=r"\A\w+\.sqlite\Z")]
    data: bytes


class Gap(Struct, frozen=True):
    """One reason why a report may lack something."""

    id: str
    cause: str
    since: float
    until: float
    """It touches only requests that began between these Unix times."""
    requests: int | None = None
    rows: int | None = None
    """If the other nodes' logs bound the loss: how many of the report's requests it touches, and
    the most rows that any stage lacks. Tokens and results are then whole."""
    accepted: bool = False


class Lines(Struct, frozen=True, tag=True):
    """Any number of these come before the `Answer`. One with no lines says that work goes on."""

    lines: list[Line]


class Answer(Struct, frozen=True, tag=True):
    gaps: list[Gap] = []
    since: float | None = None
    until: float | None = None
    """The range that was counted. It is widened to whole hours where details have expired."""
    more: Cursor | None = None


class Unanswerable(Struct, frozen=True, tag=True):
    reason: str


NodeToLedger = Offer | Report
OperatorToLedger = Query | Keep | Accept | Backup
LedgerToNode = Booked | Collect
LedgerToOperator = Lines | Answer | Piece | Unanswerable
