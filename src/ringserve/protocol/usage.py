"""Messages to and from the ledger, on links of their own so that they never delay the journal.

Usage travels as ranges of positions. A range only ever grows and states a fact, so reports may be
late, repeated or out of order. An agent has one `Report` unconfirmed at a time, and keeps every
range until a `Confirmed` says that the ledger holds it durably.

The ledger must also learn what it will never be told. So a report names the disk that it comes
from and counts the reports before it, which shows when either end has forgotten something.
"""

from typing import Annotated, Literal

import numpy as np
from msgspec import Meta, Struct
from msgspec.structs import replace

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
MAX_REPORT_RANGES = 4096
MAX_OUTCOMES = 1024
"""In one message."""
FEWEST_KEPT = 1000
"""The least that an operator may ask the ledger to `Keep`."""
HEARTBEAT_S = 4.0
CONFIRM_S = 10.0
"""A node that waits this long and hears nothing dials again, in case another loader leads now."""

Number = Annotated[int, Meta(ge=0, le=2**63 - 1)]
Count = Annotated[int, Meta(ge=0, lt=2**32)]
Time = Annotated[float, Meta(ge=-1e12, le=1e12)]
RequestId = Annotated[bytes, Meta(min_length=16, max_length=16)]


class Part(Struct, frozen=True):
    """What one stage has run."""

    ring: RingId
    layer: int
    """The stage's last layer. A ring's notary reports rows that came back as the last stage's."""
    ranges: bytes
    dropped: bool = False
    """The record had no room for some session."""


class Report(Struct, frozen=True, tag=True):
    disk: Number
    """Random, and changed whenever the host may have lost records: by a power loss, for one."""
    number: Number
    """Counts the host's reports."""
    confirmed: Number
    """The newest number that a ledger has confirmed."""
    clock: Time
    """The host's Unix time, by which the ledger corrects a clock that is far off."""
    held: tuple[RingId, ...]
    """Rings that the host may report more of."""
    parts: tuple[Part, ...] = ()
    collected: int = 0
    """The newest `Collect` whose every range is in this report or an earlier one."""
    more: bool = False
    """The host has a backlog, and the next report follows at once."""
    born: Time = 0
    """When `disk` was drawn, by the host's clock."""
    persists: bool = False
    """The host sends the rest of a backlog after a refusal. Agents before 0.4.0 do not."""


class Heartbeat(Struct, frozen=True, tag=True):
    """Sent every `HEARTBEAT_S`, and before all else when it changes. Answered with `Confirmed`."""

    peers: dict[str, int] = {}
    """The incarnation of each agent that the node dials, or 0 while it has no link to it."""


class Collect(Struct, frozen=True, tag=True):
    """Report everything now, running sessions too."""

    question: int


class Confirmed(Struct, frozen=True, tag=True):
    refused: tuple[RingId, ...] = ()
    """No load has these rings on this host. The loader may be behind, so the agent keeps them."""


class Pending(Struct, frozen=True, tag=True):
    """The message is waiting its turn. To send it again would only lengthen the queue."""


Result = Literal["refused", "unknown", "failed", "cancelled", "completed"]
"""From worst to best. `unknown`: it is still running, or has started over on another generation."""

OWN_PREFIX = "ringserve:"
"""No client's tenant may begin with this."""
PROOF_TENANT = OWN_PREFIX + "proof"
WARMING_TENANT = OWN_PREFIX + "warming"
"""The cluster's own requests. Reports leave them out, unless one of these names is asked for."""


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


class Outcomes(Struct, frozen=True, tag=True):
    clock: Time
    outcomes: tuple[Outcome, ...]
    collected: int = 0
    confirmed: Number = 0
    """How many of these a ledger has confirmed to this process. One that has had fewer forgot."""


Grouping = Literal["stage", "generation", "tenant", "request"]
Line = dict[str, int | str]
Cursor = tuple[Time, bytes, Number]


class Query(Struct, frozen=True, tag=True):
    by: Grouping = "stage"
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


class Lines(Struct, frozen=True, tag=True):
    """Any number of these come before the `Answer`. One with no lines says that work goes on."""

    lines: list[Line]


class Answer(Struct, frozen=True, tag=True):
    gaps: list[str]
    """Every reason why the lines may lack rows."""
    since: float | None = None
    until: float | None = None
    """The range that was counted. It is widened to whole hours where details have expired."""
    more: Cursor | None = None


class Unanswerable(Struct, frozen=True, tag=True):
    reason: str


AgentToLedger = Report | Heartbeat
GatewayToLedger = Outcomes | Heartbeat
OperatorToLedger = Query | Keep
LedgerToNode = Confirmed | Pending | Collect
LedgerToOperator = Lines | Answer | Unanswerable
