"""Messages between the agents of a ring.

Batches go from stage to stage in two lanes, each on its own socket and in its own order, so that
urgent rows can overtake bulky ones. Everything else goes over one link for each pair of hosts,
where no queue of rows can delay it.

An epoch is a period in which no stage of the ring has lost a batch or its cache. Only the head
opens one, with a probe. Any agent that sees a loss closes it, and runs none of its batches again.
"""

import math
from enum import IntEnum

from msgspec import Struct

from ringserve.backends.interface import Token
from ringserve.protocol.fence import Refused, RingId

MAX_BATCHES_IN_FLIGHT = 512
"""The head never has more than this in the ring. Each host has room for them all, so a full ring
cannot deadlock."""

NEVER = -1
"""A gate that nobody opens."""
LEAD_S = 0.002
"""How long before its rows a batch is handed on: enough to wake an agent and then a stage."""

LapId = tuple[int, int]
"""The head's incarnation and a counter. It is never reused."""


class Lane(IntEnum):
    EXPRESS = 0
    BULK = 1


class Hint(Struct, frozen=True, array_like=True):
    """The head's timetable, as far as places need it. A wrong hint costs only time."""

    car_rows: int = 0
    """The size of the next express turn."""
    bulk_turns: int = 1
    """How many bulk turns a place should fit between two convoys."""
    period_s: float = 0


class Batch(Struct, array_like=True, eq=False):
    """The header of a batch. Its table and rows lie in a buffer of the host's shared memory."""

    ring: RingId
    epoch: int
    lane: Lane
    number: int
    """Counts from 0 in each epoch and lane, so that a stage notices a lost batch."""
    rows: int
    probe: bool = False
    stage: int = 0
    """The stage that runs it next."""
    follows: int = 0
    """How many batches of the same turn come after this one."""
    hint: Hint = Hint()
    next_s: float = math.inf
    """How long after this batch arrives the ring's next express turn is due, if that is known."""
    buffer: int = -1
    """Which buffer holds it on this host. Like `arrived_at`, it means nothing on the wire."""
    arrived_at: float = 0
    gate: int = 0
    """Unless it is 0, the rows are not there until this gate opens (see `stage.gates`). The agent
    clears it when it hears that they are, and sets `NEVER` if they will not come. On the wire it
    only says that the header has come ahead of its rows."""
    link_row_s: float = 0
    """What a row has lately cost on the link that brought it."""

    @property
    def opens_epoch(self) -> bool:
        return self.probe and self.lane == Lane.EXPRESS and self.number == 0


class Route(Struct, frozen=True, tag=True):
    """One lane of one hop between hosts. It is the first message on a link for rows."""

    ring: RingId
    stage: int
    """The stage at the receiving end."""
    lane: Lane


class Returned(Struct, frozen=True, tag=True, omit_defaults=True):
    """The last stage's results for one turn, on their way to the head."""

    ring: RingId
    epoch: int
    batches: list[tuple[Lane, int, list[Token]]]
    """Each batch's lane, number and tokens."""
    tables: tuple[bytes, ...] = ()
    """The batches' tables, on the way to a notary that is not the head (see `Ring.notary`)."""


class Lap(Struct, frozen=True, tag=True):
    """Renews the ring's lease (see `agent.lease`), and gathers its condition on the way."""

    ring: RingId
    id: LapId
    after: LapId | None
    """The newest lap that had returned to the head when this one left."""
    ready: bool = True
    """Every stage and link so far is up."""
    busy: bool = False
    """Some stage holds a batch."""
    fingerprint: int = 0
    """Changes whenever an agent restarts or closes an epoch."""
    highest_epoch: int = 0
    blocks: int = 2**32
    """The smallest cache of any stage."""
    costs: bytes = b""
    """Each stage's measured cost, as `head.costs` packs it."""
    links: tuple[float, float] = (0, 0)
    """What a row costs on the slowest link so far, and on all of them together."""
    relayed: bool = False
    """A notary that is not the head will take results. Agents before 0.4.0 do not say so."""


class Alarm(Struct, frozen=True, tag=True):
    """An agent has closed the epoch. This goes on to the head, sooner than the next lap would."""

    ring: RingId
    epoch: int


class Ask(Struct, frozen=True, tag=True):
    """Sent while a lease has lapsed. A neighbour that knows the ring is retired refuses it."""

    ring: RingId


PeerMessage = Returned | Lap | Alarm | Ask | Refused
