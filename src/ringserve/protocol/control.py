"""Messages between the loader and the agents and gateways, which dial it.

A node opens with `Join`. The loader checks the node's mark against its log, and only then sends
an `Assignment`: the node's whole desired state, sent again whenever it changes. The node sends its
status at least every `STATUS_S`, and the loader answers each with `Current`, or with `Hold`.
"""

from enum import IntEnum
from typing import Annotated, Literal

from msgspec import Meta, Struct

from ringserve.backends.footprint import Footprint
from ringserve.backends.interface import Pin
from ringserve.protocol.api_keys import KeysFile
from ringserve.protocol.fence import Notice, RingId, Tombstones
from ringserve.protocol.health import Neighbour
from ringserve.protocol.marks import Mark
from ringserve.protocol.plan.schema import Plan, Ring
from ringserve.protocol.sessions import RingReport
from ringserve.protocol.traffic import TenantRow, Traffic
from ringserve.protocol.weights import Shares

STATUS_S = 1.0
SILENT_S = 3.0
"""A link to or from the loader that carries nothing for this long is given up."""
OWN_TENANT = "(ringserve)"
"""The tenant of the cluster's own requests, such as a load's trials. No key can have this name."""
BY_LOADER = "loader"
"""Who the history names for a change that no operator asked for."""


class RingState(IntEnum):
    """A ring only ever moves forward through these, so the higher of two views is the newer."""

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
    share: float | None = None
    """While the load is held as a canary, the share of new conversations that it takes."""
    saved_at: float = 0
    """Unix time."""
    by: str = ""
    reason: str = ""
    rolls_back: int = 0
    """For a rollback, the generation whose plan and weights it loads again."""
    follows: int = 0
    """The newest generation that was live when it was saved."""
    placements: dict[str, int] = {}
    """The placement number of each ring that has moved. `plan` has the hosts that are in force."""
    revision: int = 0
    """Raised with each change of its plan, so that a host reads again what it had failed to."""
    label: str = ""
    """The operator's name for the weights."""
    is_sealed: bool = False
    """It was saved as a canary, and all gateways since have sealed ids: see `gateway.seals`."""

    def ring_id(self, ring: str) -> RingId:
        return RingId(self.generation, self.load_id, ring, self.placements.get(ring, 0))


class AssignedLoad(Struct, frozen=True):
    load: Load
    """For an agent, `load.plan.rings` has only the rings that use its host."""
    states: dict[str, RingState]
    """The state of each ring in `load.plan.rings`."""
    ring_names: tuple[str, ...] = ()
    """Every ring of the whole plan, in order."""
    resting: frozenset[str] = frozenset()
    """The rings that are drained for maintenance, and take no new request."""
    incoming: dict[str, Ring] = {}
    """For an agent: the next placement of each ring that is about to move. A host loads the stages
    that it would gain, and reports them under the next placement number. They run nothing yet."""
    outgoing: dict[str, Ring] = {}
    """The previous placement of each ring that has moved while it served. It finishes its answers
    and takes no new ones, until the move's tombstone retires it."""
    on_trial: frozenset[str] = frozenset()
    """For a gateway: the rings through which it is to send a chat of its own. See `Trial`."""
    mirrored_to: dict[str, tuple[str, ...]] = {}
    """For an agent: the standbys that hold a mirror of each ring's KV cache."""
    rolled_back: bool = False
    """A rollback of its model has served since, so it takes no new request."""
    lingers: bool = False
    """For an agent: all its rings drain, and no ring waits for their room. So their heads stay open
    for clients whose streams were cut."""
    restored: bool = False
    """It is `rolled_back`, but the rollback has its very weights. So it still takes resends."""
    superseded: bool | None = None
    """For a gateway: a later load of its model has served, so once it drains it takes no new
    conversation. A loader of 0.14.0 does not say."""

    @property
    def rejected(self) -> bool:
        return self.rolled_back and not self.restored


class Staging(Struct, frozen=True):
    """Weights that an agent is to hold in host memory, verified, before a stage needs them."""

    load: Load
    """Its plan has no rings."""
    rings: tuple[Ring, ...]
    """The rings that the host stands by for or is about to run, in the placement in force."""
    slices: tuple[tuple[int, int], ...]
    """The first and the last layer of each."""


class Seal(Struct, frozen=True):
    body: bytes
    """An assignment in MessagePack, as the loader made it. A large one is packed with zlib."""
    signature: bytes


class Assignment(Struct, frozen=True, tag=True):
    term: int
    sequence: int
    """The journal's sequence number. A node ignores a lower (term, sequence) than it has seen."""
    highest_generation: int
    loads: tuple[AssignedLoad, ...]
    """The loads that are not retired, oldest first."""
    tombstones: Tombstones
    addresses: dict[str, str]
    """Where the agents listen: those of the node's rings, or for a gateway, the heads."""
    slowdowns: tuple[tuple[str, int, float], ...] = ()
    """Ring name, stage index and factor, for an agent's device slots."""
    signers: tuple[bytes, ...] = ()
    """The loader's public keys."""
    notices: tuple[Notice, ...] = ()
    """The proof of each tombstone."""
    seal: Seal | None = None
    staging: tuple[Staging, ...] = ()
    models: tuple[str, ...] = ()
    """The name of each live model, oldest first. A request that names none gets the oldest."""
    gateways: tuple[str, ...] = ()
    agents: tuple[str, ...] = ()
    """The enrolled nodes. A gateway keeps them for `recover`."""


class Join(Struct, frozen=True, tag=True):
    address: str
    """Where others reach this node."""
    known: Assignment | None
    """The newest assignment that it has, with every tombstone that it has learnt since."""
    mark: Mark | None = None
    machine: str = ""
    """A gateway's `linux.machine_id`, since machines behind one NAT dial from the same address."""
    boot: str = ""
    """A gateway's `linux.boot_of` its state folder. An exact clone differs only in this."""


class StageStatus(Struct, frozen=True):
    ring: RingId
    index: int
    state: Literal["starting", "ready", "suspended", "hung", "failed", "stopping"]
    """`suspended` is ready but without a lease. A `stopping` stage's process still exists."""
    pid: int | None = None
    queued_rows: int = 0
    busy: float = 0
    """The recent share of time spent running batches."""
    failures: int = 0
    """Starts in a row that failed before the ring's probe had passed the stage."""
    error: str = ""
    bad_model: bool = False
    """The failure was a `ModelError`."""
    fixed_s: float = 0
    row_s: float = 0
    """What a step and each of its rows cost, without sampling. Both are 0 until measured."""
    stalled_s: float = 0
    """For how long in all its steps have stood still, which those costs leave out."""
    usual_s: float = 0
    """The least that a probe's step has cost here for any length of time, or 0 if unknown."""
    usual_age_s: float = 0
    """For how long that has been measured."""
    awaits_room: bool = False
    """It is `starting`, but its device has no room for its weights yet."""
    awaits_answers: bool = False
    """Running answers hold that room."""
    more_costs: tuple[float, float, float] = (0, 0, 0)
    """The rest of `Cost.terms`, after `fixed_s` and `row_s`."""


class DeviceStatus(Struct, frozen=True):
    """The memory of one device slot, as the back end counts it."""

    ring: str
    stage: int
    budget_bytes: int | None
    """The plan's `device_gb`, if it has one."""
    weight_bytes: int
    cache_bytes: int
    cache_rows: dict[int, int]
    """By generation: the rows for which its cache has memory now."""


class Staged(Struct, frozen=True):
    """How far an agent is with the slices of one `Staging`."""

    generation: int
    ready: int
    total: int
    error: str = ""
    bad_model: bool = False
    """The failure was a `ModelError`."""
    ready_bytes: int = 0


class Fetching(Struct, frozen=True):
    """How much of its share of one generation's model a node has on its own disk."""

    generation: int
    done_bytes: int
    total_bytes: int
    """The node has its share when the two are equal. Bytes that it had before count as done."""
    error: str = ""
    """Why the last try failed. The node goes on trying. If it has its share all the same, it reads
    the operator's folder, and has no copy of its own."""
    final: bool = False
    """Waiting will not mend that: no source has the pinned bytes, or the disk is full."""
    has_folder: bool = False
    """The host had a folder for this model when it heard of it, so others may ask it for bytes."""


class Unreachable(Struct, frozen=True):
    """A node has dialled a host's agent, and failed."""

    host: str
    address: str
    cause: str


class Trial(Struct, frozen=True):
    """One gateway's own chat, fixed and greedy, through a ring that is `on_trial`."""

    ring: RingId
    answer: bytes = b""
    """Once it has passed: a digest of the prompt's and the answer's tokens. All must agree."""
    problem: str = ""
    """Why it has failed. The load then fails at once."""


class AgentStatus(Struct, frozen=True, tag=True):
    asked_at: float
    sequence: int
    """The newest assignment that is in force here, and that the agent has tried to store."""
    stages: tuple[StageStatus, ...]
    rings: tuple[RingReport, ...]
    """The rings whose head this is."""
    problem: str = ""
    """Something wrong with the host itself, such as a full disk."""
    unreachable: tuple[Unreachable, ...] = ()
    """The peers whose last dial failed."""
    staged: tuple[Staged, ...] = ()
    device_bytes: int = 0
    """The most that one of its devices holds in weights and caches, as the back end counts them."""
    host_bytes: int = 0
    """Weights that wait in the host's memory, counted likewise."""
    neighbours: tuple[Neighbour, ...] = ()
    """What it hears of each host with which it has a link."""
    devices: tuple[DeviceStatus, ...] = ()
    stopping: bool = False
    """The agent is about to exit, and leaves no stage to a next one."""
    fetching: tuple[Fetching, ...] = ()
    starved: bool = False
    """The host is short of processor time."""
    disk_stalled_s: float = 0
    """For how long its disk has not answered. It is 0 for the first few seconds."""


class GatewayStatus(Struct, frozen=True, tag=True):
    asked_at: float
    sequence: int
    """The newest assignment that is in force here."""
    needed: tuple[RingId, ...] = ()
    """The draining or resting rings that some request here runs on or waits for."""
    unready: dict[int, str] = {}
    """Generations whose tokenizer is still loading (empty text) or failed to load (the error)."""
    requests: int = 0
    trials: tuple[Trial, ...] = ()
    unreachable: tuple[Unreachable, ...] = ()
    """The heads whose last dial failed."""
    traffic: tuple[Traffic, ...] = ()
    healthy: tuple[RingId, ...] = ()
    """The rings that answer this gateway. The loader may have lost touch with their heads."""
    held: int = 0
    """Requests that wait here for a ring."""
    api_keys: KeysFile | None = None
    full: bool = False
    """It has lately been at the limit of its one core, and so refused requests."""
    fetching: tuple[Fetching, ...] = ()
    lease_s: float | None = None
    """What is left of its lease. None until it has had one."""
    new_debts: dict[str, float] = {}
    """By tenant, since its last status: see `protocol.rates`."""
    known_debts: dict[str, float] = {}
    """Without those, and only in a link's first status, since a new loader has none."""
    rates: dict[str, int] = {}
    """What both kinds of debt are reckoned at."""
    tenants: tuple[TenantRow, ...] = ()
    limited: dict[str, int] = {}
    """The latest 429s of some tenants with limits of their own."""


class Leave(Struct, frozen=True, tag=True):
    """A gateway will answer nothing more, so no load needs to wait for it."""


class Current(Struct, frozen=True, tag=True):
    """Every assignment that was due when the status arrived has been sent before this."""

    asked_at: float
    recovering: tuple[RingId, ...] = ()
    """For a gateway: broken rings whose stages are starting again, or moving to another host."""
    unix_time: float = 0
    """The loader's, between the status and this answer. Usage is dated by that clock alone."""
    mark: Mark | None = None
    """To be stored, and presented with every later `Join`. None unless the commit before this
    answer was confirmed."""
    awaited: tuple[RingId, ...] = ()
    """Those of `recovering` for which nothing is being done: an agent has ended, and may return."""
    lease_s: float = 0
    """A gateway may admit requests for this long after `asked_at`: see `protocol.lease`."""
    debts: dict[str, float] = {}
    rates: dict[str, int] = {}
    """Both are for a gateway, and by tenant: see `protocol.rates`."""


class Hold(Struct, frozen=True, tag=True):
    """The loader cannot trust its log. Go on as with no loader, but obey these retirements."""

    notices: tuple[Notice, ...] = ()


class Verify(Struct, frozen=True, tag=True):
    """Check all that a load of this plan would need of the node, and start nothing.

    An agent checks the bytes, device and settings of its stages. A gateway checks that it can load
    the tokenizer and make a trial's prompt.
    """

    question: int
    plan: Plan
    pin: Pin
    dial: dict[str, str] = {}
    """Hosts and their addresses. The node dials each once, and hangs up after the handshake."""
    time: tuple[str, ...] = ()
    """For an agent: the hosts in `dial` to which it also times a link for rows."""


class LinkSpeed(Struct, frozen=True):
    bytes_per_s: float
    """Of rows, after all framing."""
    delay_s: float = 0
    """One way."""


class Verified(Struct, frozen=True, tag=True):
    question: int
    error: str = ""
    unreachable: tuple[Unreachable, ...] = ()
    available_bytes: int = 0
    """The memory that the host has to spare now. 0 if unknown."""
    speeds: dict[str, LinkSpeed] = {}
    """For each host in `Verify.time` that could be timed."""
    footprints: tuple[Footprint, ...] = ()
    """Of each of the host's stages in the plan."""
    total_bytes: int = 0
    """All the memory that the host, or its container, may use."""
    lacks_files: bool = False
    """The error is only that the node lacks pinned bytes, which a load would have it fetch."""


class Bind(Struct, frozen=True, tag=True):
    """Bind an idempotency key to a generation, unless it is bound already."""

    question: int
    request: Annotated[bytes, Meta(max_length=16)]
    """Derived from the tenant and the key."""
    input_hash: Annotated[bytes, Meta(max_length=16)]
    generation: Annotated[int, Meta(ge=0, le=2**63 - 1)]
    """The limits keep out what the store would refuse, along with the rest of its batch."""
    load_id: Annotated[int, Meta(ge=0, le=2**63 - 1)] = 0
    only_looks: bool = False
    """Leave a free key free, and answer with generation 0 and the birth that it is to have."""
    born: Annotated[int, Meta(ge=0, lt=2**48)] = 0
    """The birth of the request to bind the key to. In a lookup, the earliest that would do."""
    cached: Annotated[int, Meta(ge=0, lt=2**31)] | None = None
    """The request's count of cached tokens."""
    withdraws: bool = False
    """The gateway will take no answer to the question `-question`. Answered like a free key."""


class Bound(Struct, frozen=True, tag=True):
    """What the store durably holds for the key. With no store, no answer comes."""

    question: int
    input_hash: bytes
    generation: int
    request: bytes = b""
    at: float = 0
    """The Unix time at which it was bound."""
    load_id: int = 0
    """0 if the key is bound to the generation's number alone."""
    born: int = 0
    """The birth of the key's request. 0 in a key that was stored without one."""
    cached: int | None = None
    """The count of cached tokens that every answer states. None in a key from before 0.9.0."""
    refusal: str = ""
    """Why the store can give no answer for now. The other fields then mean nothing."""
    mark: Mark | None = None
    """A batch's first answer has one, so that the gateway can show the loss of these keys."""


AgentToLoader = Join | AgentStatus | Verified
LoaderToAgent = Assignment | Shares | Current | Hold | Verify
GatewayToLoader = Join | GatewayStatus | Verified | Bind | Leave
LoaderToGateway = Assignment | Current | Hold | Bound
