"""Messages between an operator's command and the loader, on an "operator" link.

The command sends one request, and gets any number of `Progress` messages and then one answer or a
`Failure`. It may then send another. While a request is open the loader sends `Progress` at least
every `STATUS_S`, so a link that is silent for `SILENT_S` should be dialled again.

Every request can be repeated, to the same loader or its successor, with no further effect. An
answer leaves only once the log has confirmed what it reports. While most copy holders are away,
`Unload`, `Replace` and `Forget` are answered from the loader's disk.
"""

from typing import Literal

from msgspec import Struct

from ringserve.backends.footprint import Footprint
from ringserve.backends.interface import Pin
from ringserve.protocol.control import DeviceStatus, LinkSpeed, Load, Verified
from ringserve.protocol.plan.schema import Plan
from ringserve.protocol.tier import TierUse
from ringserve.protocol.traffic import TenantRow

LoadState = Literal["placing", "serving", "draining", "retired", "failed"]
Until = Literal["serving", "complete"]
Follows = Literal["", "hosts", "plan"]
"""What a load takes from the plan that is wanted when it starts, in place of its own."""
MAX_LABEL_CHARACTERS = 128
Phase = Literal["fetching", "staging", "placing", "draining"]


class Change(Struct, frozen=True, tag=True, kw_only=True):
    """A request that `history` records."""

    by: str = ""
    reason: str = ""
    if_generation: int | None = None
    """Refuse unless this is the newest live generation, of the model if the change is to one. 0
    means that none is live."""
    change_id: int = 0
    """Random, and the same when the request is sent again, so that it is not made twice."""
    age_s: float = 0
    """How long ago the call began. It is refused if it would undo one that began later."""


class Save(Change, frozen=True):
    """Journal a load, or join the newest live one if it has the same plan and pin: `Saved`."""

    load_id: int
    """Random, from 1 to 2**63 - 1, and the same in every repeat."""
    plan: Plan
    pin: Pin
    force: bool = False
    """Never join, and let it withdraw a canary or drop rings that an amendment added."""
    share: float | None = None
    """Hold the load as a canary, with this share of new conversations (0 to 1)."""
    at_least: int = 0
    """The lowest number that a new generation may get, in case the journal is an old copy."""
    beside: bool = False
    """It may share hosts with another model."""
    replaces: bool = False
    """A new name takes the place of another model."""
    private_url: str = ""
    """The plan's model with its credentials. The loader passes them on, and stores them nowhere."""
    label: str = ""
    next: bool = False
    """Let a load that is under way serve first, and take the place of any other that waits."""
    follows: Follows = ""


class Rollback(Change, frozen=True):
    """Load earlier weights again, or join the rollback that has done so: `Saved`."""

    load_id: int
    generation: int = 0
    """Whose weights. 0 is the default, which the model's intent names."""
    model: str = ""
    old_hosts: bool = False
    at_least: int = 0
    keeps_name: bool = False
    """Refuse weights that served under a name other than `model`, which would then end."""


class Amend(Change, frozen=True):
    """Give the newest live load this plan, which may differ in rings, hosts and limits: `Saved`."""

    plan: Plan
    pin: Pin
    wait: bool = True
    """Answer only once the stages that change their host have moved."""
    beside: bool = False
    private_url: str = ""
    only_folder: bool = False
    """Take only `model` from this plan, and keep the rest of the load's own."""


class Replace(Change, frozen=True):
    """Move all of one host's stages to another, within their generations: `Done`."""

    old: str
    new: str
    wait: bool = True
    beside: bool = False


class Saved(Struct, frozen=True, tag=True):
    generation: int
    joined: bool = False
    """No new load was made, because the newest live one was the same."""
    notes: tuple[str, ...] = ()
    """How the load differs from what its plan suggests."""
    warnings: tuple[str, ...] = ()
    """What the operator could still prevent while the load is being placed."""
    rolls_back: int = 0
    """For a rollback, the generation whose weights it has."""
    on_other_hosts: bool = False
    """It has today's rings, which differ from that generation's."""


class Wait(Struct, frozen=True, tag=True):
    """Wait until the load is complete, or serves as a canary: `Settled`."""

    generation: int
    goes_back: bool = False
    """Wait for it as the way back from a failure, which may be that of its own amendment."""
    plan: Plan | None = None
    """Fail if another amendment takes the place of this one, which the command has asked for."""
    until: Until = "complete"
    """`serving` is once no gateway can give a new conversation older weights."""


class Settled(Struct, frozen=True, tag=True):
    generation: int
    held: bool = False
    missing_rings: tuple[str, ...] = ()
    """Rings that the rollout went on without. They are placed when their hosts return."""
    unconfirmed_hosts: tuple[str, ...] = ()
    """Hosts that may still have silenced stages of older generations."""
    drained: bool = False
    """Every ring is drained for maintenance, so none answers."""
    notes: tuple[str, ...] = ()
    """How the load differs from what its plan suggests, such as a standby in use."""
    superseded_by: int = 0
    """It has served, and this later load has taken over or is about to."""


class Share(Change, frozen=True):
    """Change a held load's share of new conversations: `Saved`."""

    generation: int
    share: float


class Promote(Change, frozen=True):
    """Let a held load replace the older ones: `Saved`. Follow it with `Wait`."""

    generation: int
    force: bool = False
    """Go ahead even if it has fewer rings than serve now."""


class Abort(Change, frozen=True):
    """Send a held load no more requests, let its answers finish, and retire it: `Unloaded`."""

    generation: int


class Unload(Change, frozen=True):
    """Retire a generation at once, whatever its state: `Unloaded`."""

    generation: int
    must_note: bool = False
    """The history must have the unload, even if a node's tombstone has retired the generation."""


class Unloaded(Struct, frozen=True, tag=True):
    generation: int
    unconfirmed_hosts: tuple[str, ...] = ()
    has_copy: bool = True
    """False if only the loader's disk has the unload so far."""


class Drain(Change, frozen=True):
    """Send no request to these rings, or to any on these hosts, and wait until idle: `Done`."""

    hosts: tuple[str, ...] = ()
    rings: tuple[str, ...] = ()
    force: bool = False
    """Go ahead even if no other ring can serve."""
    model: str = ""
    """Whose rings. It may be empty while there is only one."""


class Undrain(Change, frozen=True):
    """Undo `Drain`: `Done`."""

    hosts: tuple[str, ...] = ()
    rings: tuple[str, ...] = ()
    model: str = ""


class Forget(Change, frozen=True):
    """Stop waiting for a node that is gone for good: `Done`. It may still join again."""

    role: Literal["agent", "gateway"]
    name: str


class AcceptGap(Change, frozen=True):
    """Record in the history that an operator has accepted a gap in the usage: `Done`."""

    gap: str
    text: str


class KeptDetails(Change, frozen=True):
    """Record that the ledger has been told how many requests' details to keep: `Done`."""

    requests: int


class Slow(Change, frozen=True):
    """Set a device slot's slowdown: `Done`."""

    ring: str
    stage: int
    factor: float
    model: str = ""


class Done(Struct, frozen=True, tag=True):
    note: str = ""
    """Anything that the operator should be told."""


class CheckHosts(Struct, frozen=True, tag=True):
    """Ask the plan's hosts and the gateways whether they could run it: `HostsChecked`."""

    plan: Plan
    pin: Pin
    beside: bool = False
    replaces: bool = False
    may_fetch: bool = True
    """If not, a node that lacks its files is at fault."""


class HostMemory(Struct, frozen=True):
    """A 0 means that the host could not tell."""

    available_bytes: int
    """Beside what runs there now."""
    total_bytes: int
    footprints: tuple[Footprint, ...]

    @staticmethod
    def of(answer: Verified) -> "HostMemory":
        return HostMemory(answer.available_bytes, answer.total_bytes, answer.footprints)


class HostsChecked(Struct, frozen=True, tag=True):
    errors: dict[str, str]
    """For every host of the plan, standbys too: what is wrong, or empty text."""
    gateways: dict[str, str] = {}
    """The same for every gateway that is in contact."""
    memory: dict[str, HostMemory] = {}
    refusal: str = ""
    """Why `Save` would be refused, or its load would fail, whatever the nodes say."""
    notes: tuple[str, ...] = ()
    speeds: dict[str, dict[str, LinkSpeed]] = {}
    """Of each link that would carry rows, by its sender and then its receiver."""
    layer_costs: dict[str, tuple[float, ...]] = {}
    """A layer's `Cost.terms`, on each host that runs a model of this shape."""


class GetLoad(Struct, frozen=True, tag=True):
    """Fetch a load's plan and pin: `Fetched`."""

    which: int | Literal["newest", "previous", "today", "read"]
    """A generation, the newest load that is wanted, what a rollback loads by default, the load
    whose rings settled last, or the last to read its source, which `model` then names. It may
    instead be the digest of the load's inventory."""
    model: str = ""
    compared: tuple[Plan, Pin] | None = None
    """Also say what a load of these would do to that model now."""
    change_id: int = 0
    """With `which` 0: the load that the keyed change with this id has made or joined."""
    last_asked: bool = False
    """With "today": the plan that a load of weights alone would get, settled or not."""


class Fetched(Struct, frozen=True, tag=True):
    load: Load | None
    """None if there is no such load."""
    models: tuple[str, ...] = ()
    """The live ones, oldest first."""
    joins: bool = False
    """A load of what is compared would only repeat the newest one."""
    stops_all: bool = False
    """It would be a swap that stops every ring which answers."""
    undoes: str = ""
    """What it would undo, so that it needs `force`."""
    amends: bool = False
    """An amendment would do as well."""
    is_made: bool | None = None
    """Whether the change with `change_id` was made. None from a loader before 0.15.0."""


class GetOffer(Struct, frozen=True, tag=True):
    """Ask a halted loader what `Recover` would take: `Offer`."""

    gateways: tuple[str, ...] | None = None
    agents: tuple[str, ...] | None = None
    """The cluster's nodes, besides those in contact. None means the roster that was restored."""


class Offer(Struct, frozen=True, tag=True):
    halted: str
    """Why."""
    version: int
    """A checksum of `loads`."""
    loads: tuple[Load, ...]
    gateways: tuple[str, ...]
    agents: tuple[str, ...]
    absent: tuple[str, ...]
    """Those of the nodes that are not in contact, each with its role."""
    later: tuple[int, ...]
    """Generations of which a node in contact holds a live ring that the journal lacks."""
    lost_changes: tuple[str, ...] = ()
    """Later changes to `loads` that nodes in contact remember, and a recovery would take back."""
    log: tuple[int, ...] = ()
    """The rank of the log that has `loads`, while the loader awaits other copies."""
    held_alone: tuple[int, ...] = ()
    """The held generations among `loads` whose model has no other to take the rest."""


class Prefetch(Struct, frozen=True, tag=True):
    """Have a halted loader's nodes fetch a plan's model. `Done` once they have it, or cannot."""

    plan: Plan
    pin: Pin
    private_url: str = ""


class Recover(Change, frozen=True):
    """End a halt, with the loads of the `Offer` that has this version: `Done`."""

    version: int = 0
    gateways: tuple[str, ...] | None = None
    agents: tuple[str, ...] | None = None
    start_empty: bool = False
    """Retire every generation instead, since the operator has a plan to load."""
    plan: Plan | None = None
    """That plan. Nothing is retired for one that could not serve."""
    old_gateways: tuple[str, ...] = ()
    """Names that the operator gave. Another machine may have had them before the halt."""
    absent: tuple[str, ...] | None = None
    """As in the offer. No other node's copy is given up for being out of contact."""
    taken_back: tuple[str, ...] = ()
    """The offer's `lost_changes` that the operator has agreed to. Any other stops the recovery."""
    log: tuple[int, ...] = ()
    """As in the offer. No recovery goes on from an earlier log."""


class Backup(Struct, frozen=True, tag=True):
    """Answered by pieces of a copy of the log, and then `Done`. It is sent again for each piece."""


class BackupPiece(Struct, frozen=True, tag=True):
    data: bytes


class WaiveKeys(Change, frozen=True):
    """Stop refusing unknown idempotency keys, though the store may have lost some: `Done`."""


class GetStatus(Struct, frozen=True, tag=True):
    """Answered by `Status`."""


class Problem(Struct, frozen=True):
    kind: str
    """A stable word for alerts, such as `host_silent` or `stage_failed`."""
    text: str
    """What is wrong and why, for a person."""
    subject: str = ""
    """The host that causes it, if one does."""


class LoadProgress(Struct, frozen=True):
    phase: Phase
    elapsed_s: float
    """Since the change began."""
    left_s: float | None
    """An estimate for this phase, if there is one."""
    fraction: float
    """The share of this phase that is done."""
    done_bytes: int = 0
    total_bytes: int = 0
    """Of the weights that all nodes are fetching or staging. Both are 0 until they are known."""
    phases_s: dict[Phase, float] = {}
    """How long each phase has taken under this loader."""


class LoadRow(Struct, frozen=True):
    generation: int
    state: LoadState
    name: str = ""
    model: str = ""
    share: float | None = None
    complete: bool = False
    """It has replaced every older load."""
    saved_at: float = 0
    by: str = ""
    reason: str = ""
    outcome: str = ""
    """Why it failed or ended."""
    progress: LoadProgress | None = None
    """While the load is under way."""
    step_s: float = 0
    row_s: float = 0
    """What its own stages take in all for a step and for each row, in its median ring. Waiting for
    a device that it shares with another generation is not counted. Both are 0 until measured."""
    label: str = ""


class Activity(Struct, frozen=True):
    """A move or a recovery that is under way."""

    text: str
    moving: dict[str, str] = {}
    """Each host that is about to give up its stages, and the host that loads them."""
    done: float | None = None
    """The share of those stages that is loaded."""


class RingRow(Struct, frozen=True):
    generation: int
    ring: str
    state: Literal["waiting", "placing", "serving", "draining"]
    healthy: bool
    drained: bool
    """Taken out for maintenance."""
    running: int = 0
    waiting: int = 0
    wait_s: float = 0
    lap_s: float = 0
    cache_used: float = 0
    placement: int = 0
    """How many times stages of the ring have moved to another host in this generation."""
    standby: tuple[str, ...] = ()
    """The standby hosts that are not in use."""
    tokens_per_s: float = 0
    capacity_used: float = 0
    bottleneck: str = ""
    staged: dict[str, tuple[int, int]] = {}
    """For each standby that has begun: how many slices' weights it holds, and of how many."""
    activity: Activity | None = None
    mirrored: float = 0
    """The share of the running sessions' cache that the standby holds."""
    cache_lent: float = 0
    """The share of the plan's `cache_rows` whose memory another generation has for now."""
    host_cache: TierUse = TierUse()
    flex_running: int = 0
    flex_waiting: int = 0
    """These count in no other field but `tokens_per_s`."""


class TrafficRow(Struct, frozen=True):
    """How one generation's recent requests ended, over all gateways."""

    generation: int
    completed: int
    late: int
    cancelled: int
    refused: int
    cut: int
    first_token_p50_s: float | None = None
    first_token_p95_s: float | None = None
    token_gap_p50_s: float | None = None
    token_gap_p95_s: float | None = None
    seconds: float = 0
    """How far back they go. That differs between models."""


class StageRow(Struct, frozen=True):
    generation: int
    ring: str
    index: int
    host: str
    layers: str
    state: str
    """As in `StageStatus`, or `unknown` while its host is silent."""
    pid: int | None = None
    slow: bool = False
    queued_rows: int = 0
    busy: float = 0
    error: str = ""


class NodeRow(Struct, frozen=True):
    role: Literal["agent", "gateway"]
    name: str
    address: str
    connected: bool
    version: str = ""
    drained: bool = False
    requests: int = 0
    held: int = 0
    """A gateway's requests that wait for a ring."""
    device_bytes: int = 0
    """What an agent's fullest device holds, as the back end counts it."""
    host_bytes: int = 0
    """Staged weights and mirrors in an agent's host memory, likewise."""
    devices: tuple[DeviceStatus, ...] = ()
    may_be_off: bool = False
    """The host is drained, or every ring that it has is."""
    unready: bool = False
    """A gateway lacks a tokenizer, or does not hear a ring that answers the loader."""


class Event(Struct, frozen=True):
    at: float
    """Unix time."""
    action: str
    """Such as `load`, `amend`, `promote`, `unload` or `drain`."""
    generation: int | None = None
    detail: str = ""
    by: str = ""
    reason: str = ""


class Status(Struct, frozen=True, tag=True):
    problems: tuple[Problem, ...]
    loads: tuple[LoadRow, ...]
    """The live loads and the latest of the others, oldest first."""
    rings: tuple[RingRow, ...]
    stages: tuple[StageRow, ...]
    nodes: tuple[NodeRow, ...]
    loader: str
    version: str
    term: int
    highest_generation: int
    progress: str = ""
    """What a reload under way is doing."""
    traffic: tuple[TrafficRow, ...] = ()
    traffic_s: float = 0
    """How far back `traffic` goes."""
    token_gap_s: float | None = None
    """The median of the mean gaps of the answers that have just ended, in all generations."""
    notes: tuple[Problem, ...] = ()
    """Worth knowing, though nothing is wrong with what runs."""
    traffic_before: tuple[TrafficRow, ...] = ()
    """While a canary is held: the other generations' `traffic` from before its first answer."""
    moves: tuple[Event, ...] = ()
    """The latest takeovers and other moves, oldest first."""
    holders: tuple[str, ...] = ()
    """The nodes that keep a copy of the log."""
    tenants: tuple[TenantRow, ...] = ()
    """The busiest of each tier."""


class GetHistory(Struct, frozen=True, tag=True):
    """Answered by `History`."""

    after: int | None = None
    """Ask for one page, of the loads after this generation. None asks for all at once."""


class History(Struct, frozen=True, tag=True):
    loads: tuple[LoadRow, ...]
    """Every load, oldest first."""
    events: tuple[Event, ...]
    """The latest of the operators' changes, oldest first."""
    has_more: bool = False
    """This is a page of the loads, and the last page has the events."""


NO_LOADER = "waiting for a loader"
"""A `Progress` that begins so comes from a loader that cannot lead."""


class Progress(Struct, frozen=True, tag=True):
    text: str
    """What the request is waiting for. It is often the same as the last, and may be empty."""
    load: LoadProgress | None = None


class Failure(Struct, frozen=True, tag=True):
    message: str
    restores: int = 0
    """For a change that had disturbed service, the generation that is being put back."""


OperatorToLoader = (
    Save | Rollback | Amend | Wait | Share | Promote | Abort | Unload
    | Drain | Undrain | Forget | Slow | Replace | AcceptGap | WaiveKeys | KeptDetails
    | CheckHosts | GetLoad | GetStatus | GetHistory | GetOffer | Prefetch | Recover
)  # fmt: skip
Answer = (
    Offer | Saved | Settled | Unloaded | Done | HostsChecked | Fetched | Status | History
    | Failure
)  # fmt: skip
LoaderToOperator = Answer | Progress
