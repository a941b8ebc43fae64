"""The usage log's entries, and messages to and from the ledger.

Each process of an agent or gateway is a *run*, named by its incarnation, and writes one log. The
ledger remembers how far it has booked each, and is sent the rest. So an old or empty ledger catches
up in the same way as one that was away. An entry states facts that only ever grow, so it may come
late, twice or out of order. These links are apart from the journal's, and never delay it.
"""

from enum import IntEnum
from typing import Annotated, Literal

import numpy as np
from msgspec import Meta, Struct

from ringserve.protocol.fence import RingId
from ringserve.protocol.plan.schema import Ring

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
RESEND_S = 600
"""The horizon stays this far behind the loader's clock, so a request can always be resent soon."""
CLOSE_S = 1.0
"""Two gateways may date arrivals that are this close in the wrong order."""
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


class Run(Struct, frozen=True, array_like=True):
    """One process of an agent or gateway. It is in the journal until the ledger has its log."""

    number: Number
    """Its incarnation."""
    role: str
    name: Name
    since: Time
    """When it was journaled. It had no work before then."""
    idle_since: Time = NEVER
    """When its host left the last of its rings, unless it has been given one again."""
    revised_at: Time = 0
    """When the journal last changed it."""
    rest: tuple[Time, Time] = (0, 0)
    """Its last time with no ring, before it was given one again."""


class Sending(IntEnum):
    """What a gateway knows of a sending's place, with no need to compare two gateways' clocks."""

    FIRST = 0
    UNANSWERED = 1
    """Another may have come before it, but had no token yet."""
    RESENT = 2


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
    born: Time = 0
    """The same in every sending of the request. Earlier releases gave it only in a resend."""
    cached_by_choice: Annotated[tuple[Count, ...], Meta(max_length=256)] | bool = ()
    """The parts of `cached_tokens`, each under its prompt's first choice. None before 0.9.0.
    0.7.0 logged a flag in this place, which is ignored."""
    sending: Sending = Sending.RESENT
    is_exact: bool = False
    """`cached_tokens` is what the client is told, and has no row that any sending had run there."""
    n: Annotated[int, Meta(ge=1, le=256)] = 1
    """The choices of each prompt."""
    flex: bool = False


class Delivered(Struct, frozen=True, tag=True):
    """From a gateway to a head's agent, which logs it too, in case the gateway's disk is lost."""

    delivery: Delivery


class Unjournaled(Struct, frozen=True, tag=True):
    """A gateway's first message to a head's agent, if it began to work with no loader."""

    since: Time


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
    horizon: Time = 0
    """A gateway's log has, by this entry, all that it ever will of requests born before this."""
    models: tuple[tuple[Number, Name], ...] = ()
    """The name of the model of each generation in `rings`."""
    gateways: tuple[tuple[Number, Name, Time], ...] = ()
    """The run, name and start of each `Unjournaled` gateway, before it has a session here."""
    is_closing: bool = False
    """At this checkpoint, its disk may have an earlier run that it has yet to close."""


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
    running_since: Time = NEVER
    """The birth of the oldest request that a gateway is answering for the first time."""


class Booked(Struct, frozen=True, tag=True):
    positions: dict[int, int]
    """How much of each run's log the ledger has. A new leader may have less, and asks again."""


class Collect(Struct, frozen=True, tag=True):
    """Log and report everything now, running sessions too. Repeated as a sign of life."""

    through: float
    now: float
    """The loader's Unix time. A node uses no other."""
    went_back: bool = False
    """An earlier loader's clock was ahead of it."""
    horizon: float | None = None
    """A gateway admits no resend that was born before this. None until the ledger is open."""


class Trouble(Struct, frozen=True, tag=True):
    """What is wrong with the node's disk, if anything. Repeated as a sign of life."""

    kind: Literal["", "full", "failing", "stalled"] = ""
    text: str = ""


Grouping = Literal["day", "tenant", "tier", "model", "generation", "stage", "request"]
Line = dict[str, int | str]


class Query(Struct, frozen=True, tag=True):
    by: tuple[Grouping, ...] = ("stage",)
    generation: Number | None = None
    tenant: str | None = None
    request: RequestId | None = None
    since: Time | None = None
    until: Time | None = None
    """Unix times, on the loader's clock."""
    every_gap: bool = False
    """Also list the gaps that only some periods have, for an operator to accept."""
    model: str | None = None


class Keep(Struct, frozen=True, tag=True):
    """Set how many requests' details the ledger keeps. Answered with an empty `Answer`."""

    requests: Annotated[int, Meta(ge=1, le=2**63 - 1)]


class Accept(Struct, frozen=True, tag=True):
    """Stop holding a gap against reports. Answered like `Keep`."""

    gap: Name


class Lines(Struct, frozen=True, tag=True):
    """Any number of these come before the `Answer`. One with no lines says that work goes on."""

    lines: list[Line]


class Answer(Struct, frozen=True, tag=True):
    gaps: list[Gap] = []
    since: float | None = None
    until: float | None = None
    """The range that was counted. It is widened to whole hours where details have expired."""
    names_models: bool = True
    """False for a period that an earlier release may have exported, which keeps its columns."""


class Unanswerable(Struct, frozen=True, tag=True):
    reason: str


NodeToLedger = Offer | Report | Trouble
OperatorToLedger = Query | Keep | Accept
LedgerToNode = Booked | Collect
LedgerToOperator = Lines | Answer | Unanswerable
