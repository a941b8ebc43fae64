"""Messages between the agents of a ring.

- Batches go from stage to stage in two lanes, each in its own order, so that decode rows can
  overtake prefill rows. Everything else goes over a message link, which no queue of rows delays.
- An epoch is a period in which the ring has lost no batch. Only the head opens one, with a probe.
  An agent that sees a loss closes it and runs none of its batches again, so no stage can run a row
  whose predecessor was lost.
- KV caches outlive epochs. Each epoch begins with a survey of them (see `head.survey`), so a broken
  link or a crashed process costs only the batches in flight.
"""

import struct
from enum import IntEnum
from typing import Annotated, NamedTuple

from msgspec import Meta, Struct

from ringserve.backends.interface import Token
from ringserve.protocol.fence import Refused, RingId
from ringserve.protocol.health import Pulse
from ringserve.protocol.mirror import Copy
from ringserve.protocol.tier import TierRoom, Transfer

MAX_BATCHES_IN_FLIGHT = 512
"""The head never has more than this in the ring. Each host has room for them all, so a full ring
cannot deadlock."""

LEAD_S = 0.003
"""How long before its rows a batch is handed on: enough to wake an agent and then a stage."""

CALIBRATING_BATCHES = 4
"""The first decode batches of an epoch are probes, by which a new stage is timed."""

MAX_CLAIMS = 64
"""A head that drains tells of so many tenants."""

HeartbeatId = tuple[int, int]
"""The head's incarnation and a counter. It is never reused."""

Demand = tuple[int, ...]
"""The blocks that a cache would hold at each level of need, rising.

First comes each `Need`, then headroom, and then idle blocks from the newest to the oldest.
"""

_COST = struct.Struct("<I9f")


class Lane(IntEnum):
    DECODE = 0
    PREFILL = 1


class Need(IntEnum):
    """The levels of a `Demand` that are for open sessions."""

    LONGEST = 0
    """For any one of them to advance. Every generation is sure of this (see `plan.fit`)."""
    SHARES = 1
    """For the sessions of the tenants that keep within their shares of the device."""
    HELD = 2
    GROWTH = 3
    PROMPTS = 4


class Batch(Struct, frozen=True, array_like=True):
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
    """How many batches of the same step come after this one."""
    attachment_bytes: int = 0
    """The size of what it carries to the last stage beside its rows. See `attachments`."""
    context: int = 0
    positions: int = 0
    scored: int = 0
    """What it costs by, besides its rows. See `schedule.costs.Size`."""
    shared_context: int = 0
    """The part of the last batch's `context` that this one's repeats, if they run in one step."""
    step_rows: float = 0
    """A stage joins prefill steps that have caught up with each other, up to so many plain rows.
    With 0, this one joins no other."""
    due_s: float = 0
    """If it is handed on before its rows are whole, about how long before."""
    lap: tuple[float, int] | None = None
    """If stages are to await this microbatch's next lap: the least time until then, and how many
    microbatches go round."""

    @property
    def opens_epoch(self) -> bool:
        return self.probe and self.lane == Lane.DECODE and self.number == 0


class Returned(Struct, frozen=True, tag=True, omit_defaults=True):
    """The last stage's results for one step, on their way to the head."""

    ring: RingId
    epoch: int
    batches: list[tuple[Lane, int, list[Token]]]
    """Each batch's lane, number and tokens."""
    tables: tuple[bytes, ...] = ()
    """The batches' tables, on the way to a second recorder that is not the head."""


class StageCost(NamedTuple):
    """What a step costs on one stage, and then on the link to the next one, if there is a link."""

    stage: int
    fixed_s: float
    row_s: float
    handover_s: float
    link_fixed_s: float = 0
    link_row_s: float = 0
    knee_rows: float = 0
    read_s: float = 0
    attend_s: float = 0
    score_s: float = 0

    def pack(self) -> bytes:
        return _COST.pack(*self)


class Claim(Struct, frozen=True, array_like=True):
    """What a tenant holds under one head. Heads that share memory count each other's."""

    tenant: str
    weight: Annotated[float, Meta(gt=0)]
    blocks: int = 0


class CacheSize(Struct, frozen=True, array_like=True):
    """How a head and the devices of its ring agree on the blocks that its cache has."""

    epoch: int
    number: int
    """It rises whenever the head wants other blocks."""
    demand: Demand
    released: bytes | None
    """A bitmap of the blocks that need no memory, until every stage has followed it."""
    followed: bool = True
    """Every stage so far has memory for all other blocks."""
    quota: int = 2**32
    """The least that a device so far grants, the probes' blocks included."""
    most_quota: int = 2**32
    """What it would be if the other generations' idle blocks all gave way."""
    most_held: int = 2**32
    """What running answers may hold, so that each other generation has its `Need.SHARES`."""


class Heartbeat(Struct, frozen=True, tag=True):
    """Renews the ring's lease (see `agent.lease`), and gathers its condition on the way round."""

    ring: RingId
    id: HeartbeatId
    after: HeartbeatId | None
    """The newest heartbeat that had returned to the head when this one left."""
    ready: bool = True
    """Every stage and link so far is up."""
    busy: bool = False
    """Some stage holds a batch."""
    flight_fingerprint: int = 0
    """Changes whenever a batch may have been lost."""
    survey: bytes | None = None
    """If the head has asked: the blocks that every stage so far holds."""
    highest_epoch: int = 0
    blocks: int = 2**32
    """The smallest KV cache of any stage."""
    costs: bytes = b""
    """Each stage's packed `StageCost`. A host on the way appends its own, and decodes none."""
    keeps: tuple[int, bytes] | None = None
    """From the head of a placement that drains: its epoch or 0, and a bitmap of the blocks and
    sequence slots that it may still use."""
    taken: bytes | None = b""
    """The union of what earlier placements keep of this one's stages. None means everything."""
    copies: tuple[Copy, ...] = ()
    """For the ring's mirrors."""
    claims: tuple[Claim, ...] = ()
    """From the head of a placement that drains."""
    drainers: tuple[Claim, ...] = ()
    """The `claims` of earlier placements that share this one's stages."""
    leaves: int | None = None
    """From a head whose sessions are owed room: the most blocks that earlier ones should keep."""
    may_keep: int | None = None
    """This placement's part of what a later one `leaves`."""
    size: CacheSize | None = None
    tier: TierRoom = TierRoom()
    has_strangers: bool = False
    """A head that has another first device has prefill on one of this ring's."""

    def stage_costs(self) -> list[StageCost]:
        """By stage index."""
        return sorted(map(StageCost._make, _COST.iter_unpack(self.costs)))


class Alarm(Struct, frozen=True, tag=True):
    """An agent has closed the epoch, or is ready for the next. It is sooner than a heartbeat."""

    ring: RingId
    epoch: int
    crashed: tuple[Lane, tuple[int, ...]] | None = None
    """The lane and the numbers of the batches on which a stage has crashed."""


class Ask(Struct, frozen=True, tag=True):
    """Sent while a lease has lapsed. A neighbour that knows the ring is retired refuses it."""

    ring: RingId


RingMessage = Returned | Heartbeat | Transfer | Alarm | Ask | Refused
PeerMessage = RingMessage | Pulse
