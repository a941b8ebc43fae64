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
        ("began", "<f8"),  # When the attempt began, on the loader's clock.
        ("start", "<u4"),
        ("end", "<u4"),  # One past the last position.
    ]
)
FEWEST_KEPT = 1000
"""The least that an operator may ask the ledger to `Keep`."""
SKEW_S = 5.0
"""A checkpoint that is further ahead of the loader's clock than this was made on another clock."""

Number = Annotated[int, Meta(ge=0, le=2**63 - 1)]
Count = Annotated[int, Meta(ge=0, lt=2**32)]
Time = Annotated[float, Meta(ge=-1e12, le=1e12)]
RequestId = Annotated[bytes, Meta(min_length=16, max_length=16)]
Name = Annotated[str, Meta(pattern=r"\A[^\x00]*\Z")]
Result = Literal["unknown", "refused", "failed", "cancelled", "completed"]
"""From worst to best. `unknown`: it is still running, or has started over on another generation."""


NEVER = 1e12
"""Later than any time. Infinity would not survive JSON."""


class Gap(Struct, frozen=True):
    """One reason why a report may lack something that is dated between these Unix times."""

    id: str
    cause: str
    since: float
    until: float
    accepted: bool = False


class Cut(Struct, frozen=True, array_like=True):
    """A period was closed while the ledger had a run's log only up to this position."""

    position: Number
    resumed_at: Time = NEVER
    """When more of the log came. None of that is booked any earlier."""
    accepted: Gap | None = None
    """An operator has written the rest off."""
    number: Number = 0
    """Among the cuts at this place. A ledger that forgot may come to a stop there again."""
    left: Number = 0
    """How many of the entries that later runs logged for this one the ledger had."""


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
    rest: tuple[Time, Time] = (0, 0)
    """Its last time with no ring, before it was given one again."""
    digest: Number = 0
    """Of the runs that a made-up one stands for."""
    came_blank: bool = False
    """It joined with no assignment, so its node has forgotten what its earlier runs knew."""

    def merge(self, other: "Run") -> "Run":
        """Copies merge in any order, any number of times."""
        cuts: dict[tuple[int, ...], Cut] = {}
        for cut in *self.cuts, *other.cuts:
            known = cuts.get(key := (cut.position, cut.left, cut.number), cut)
            resumed_at = min(cut.resumed_at, known.resumed_at)
            cuts[key] = replace(cut, resumed_at=resumed_at, accepted=cut.accepted or known.accepted)
        return replace(
            max(self, other, key=lambda run: (run.revised_at, run.idle_since)),
            since=min(self.since, other.since),
            ended_at=min(self.ended_at, other.ended_at),
            cuts=tuple(cuts[key] for key in sorted(cuts)),
            came_blank=self.came_blank or other.came_blank,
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
    first_sent: Time = 0
    """Only in a resend: its request was first answered at this time, or later."""
    by_key: bool = False
    """That time is when its key was bound, so its first sending had also begun by then."""
    born: Time = 0
    """The same in every sending of the request. An earlier release's log may not have it."""


class Delivered(Struct, frozen=True, tag=True):
    """From a gateway to a head's agent, which logs it too, in case the gateway's disk is lost."""

    delivery: Delivery


class Part(Struct, frozen=True, array_like=True):
    """What one stage has run."""

    ring: RingId
    """With the placement under which it ran."""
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
    dead: bool = False
    """Its own disk was found by a later run, so it is not still running from a copy."""


Rings = tuple[tuple[RingId, Ring], ...]


class Entry(Struct, frozen=True, omit_defaults=True):
    at: Time
    """On the loader's clock, or 0 before the node has heard from one."""
    deliveries: tuple[Delivery, ...] = ()
    parts: tuple[Part, ...] = ()
    rings: Rings = ()
    """The hosts and layers of each placement, before any of its parts."""
    through: Time = 0
    """A checkpoint. All that this run did before this time is in this entry or an earlier one."""
    closed: tuple[Closed, ...] = ()
    left_by: Number = 0
    """The earlier run on this disk that had not logged these facts when it was killed."""
    follows_a_loss: bool = False
    """The node has had no room for some deliveries."""
    rewinds: bool = False
    """The loader's clock has gone back, and this checkpoint replaces the later ones."""
    away: tuple[Time, Time] | None = None
    """The node could not tell whether a loader led. The end is `NEVER` until it is back."""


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
    collected: float = 0
    """The newest `Collect.through` whose whole answer is in this report or an earlier one."""
    more: bool = False
    """The node has a backlog, and the next report follows at once."""


class Booked(Struct, frozen=True, tag=True):
    positions: dict[int, int]
    """How much of each run's log the ledger holds durably."""


class Collect(Struct, frozen=True, tag=True):
    """Log and report everything now, running sessions too. Repeated as a sign of life."""

    through: float
    now: float
    """The loader's Unix time. A node uses no other."""
    went_back: bool = False
    """An earlier loader's clock was ahead of it."""
    horizon: float | None = None
    """A gateway admits no resend that was born before this. None until the ledger is open."""
    is_outdated: bool = False
    """The node has not confirmed its latest assignment, so it may not know every run."""
    is_stalled: bool = False
    """The loader has admitted no run since the node was current, as when its store hangs."""


class Trouble(Struct, frozen=True, tag=True):
    """What is wrong with the node's disk, if anything. Repeated as a sign of life."""

    kind: Literal["", "full", "failing", "stalled"] = ""
    text: str = ""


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
    """Unix times, on the loader's clock."""
    after: Cursor | None = None
    """`Answer.more` of the page before."""
    every_gap: bool = False
    """Also list the gaps that only some periods have, for an operator to accept."""


class Keep(Struct, frozen=True, tag=True):
    """Set how many requests' details the ledger keeps. Answered with an empty `Answer`."""

    requests: Annotated[int, Meta(ge=1, le=2**63 - 1)]


class Accept(Struct, frozen=True, tag=True):
    """Stop holding a gap against reports. Answered like `Keep`."""

    gap: Name


class Backup(Struct, frozen=True, tag=True):
    """Answered with a `Piece`. Sent again for the next, until an empty `Answer` comes."""


class Piece(Struct, frozen=True, tag=True):
    file: Annotated[str, Meta(pattern=r"\A\w+\.sqlite\Z")]
    data: bytes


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


NodeToLedger = Offer | Report | Trouble
OperatorToLedger = Query | Keep | Accept | Backup
LedgerToNode = Booked | Collect
LedgerToOperator = Lines | Answer | Piece | Unanswerable
