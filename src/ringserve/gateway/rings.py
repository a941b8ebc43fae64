"""What a gateway knows of the rings: the loader's assignment, and what their heads report.

- Tombstones only grow, whoever brings the notice, and a ring under one is forgotten at once.
- A ring that has moved is a new ring with the old one's state. News of the move may come before the
  assignment, and the generation must not be taken for ended meanwhile, or its streams would fail.
- Each model has its own generations, limits and rings. A request that names none gets the oldest.
- When a live host is replaced, the outgoing placement finishes its sessions and is given no others.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from ringserve.backends.interface import Pin, Tokenizer
from ringserve.gateway.lengths import AnswerLengths
from ringserve.protocol import signing
from ringserve.protocol.control import AssignedLoad, Assignment, Load, RingState
from ringserve.protocol.fence import Refused, RingId, Tombstones, written_name
from ringserve.protocol.plan.schema import Limits, Plan
from ringserve.protocol.sessions import RingReport

if TYPE_CHECKING:
    from ringserve.gateway.requests import Request

RECOVERY_GAP_S = 10.0
"""A recovery of which nothing has been heard for this long has ended, or stopped."""
GOES_ON_S = 0.75
"""By then even an idle head has missed a heartbeat, if one of its hosts is paused."""
UNMEASURED_ROWS_PER_S = 10_000
"""Ranks a ring that has not timed its stages yet."""
GAP_SLACK = 1.3
"""An answer's length of time is judged with gaps between tokens this much longer than they are."""


def context_tokens(plan: Plan, pin: Pin) -> int:
    planned = min(plan.limits.context_tokens, plan.limits.cache_rows)
    return min(planned, pin.context_tokens or planned)


@dataclass(eq=False, slots=True)
class Generation:
    """A load, with its rings and its tokenizer."""

    load: Load
    rings: list["RingView"] = field(default_factory=list)
    tokenizer: Tokenizer | None = None
    problem: str = ""
    """Why the tokenizer failed to load."""
    recovering_at: float = float("-inf")
    """When a head or the loader last said that one of its rings is on its way back."""
    mending_at: float = float("-inf")
    """Likewise, but not for a ring that only waits for an agent which may never return."""
    broken: dict[RingId, float] = field(default_factory=dict)
    """When each placement of its rings last broke."""
    rolled_back: bool = False
    """A later load of its model is a rollback, and has served."""
    rejected: bool = False
    """That rollback has other weights, so this generation takes no resend either."""
    superseded: bool = False
    """A later generation has served in its place. That one may be gone by now."""
    ring_names: tuple[str, ...] = ()
    """Every ring of its plan. Those that a failed load never placed are not among `rings`."""
    answer_lengths: AnswerLengths = field(default_factory=AnswerLengths)
    """Of the later turns that it has answered through this gateway."""

    @property
    def number(self) -> int:
        return self.load.generation

    @property
    def model(self) -> str:
        return self.load.plan.name

    @property
    def limits(self) -> Limits:
        return self.load.plan.limits

    @property
    def context_tokens(self) -> int:
        return context_tokens(self.load.plan, self.load.pin)

    @property
    def is_canary(self) -> bool:
        return self.load.share is not None

    def is_named(self, model: str | None) -> bool:
        return model in (None, self.model)

    @property
    def is_default(self) -> bool:
        """Whether it may take a new request for its model that names no generation."""
        return not self.is_canary and not self.closed

    def first_token_target_s(self, prompt_rows: int) -> float:
        return self.limits.first_token_s + self.limits.first_token_row_ms * prompt_rows / 1000

    @property
    def begun(self) -> bool:
        """Whether any of its rings has been put in service."""
        return any(ring.state >= RingState.SERVING for ring in self.rings)

    @property
    def whole(self) -> bool:
        """Every ring of its plan has been put in service."""
        begun = {ring.id.ring for ring in self.rings if ring.state >= RingState.SERVING}
        return begun.issuperset(self.ring_names)

    def is_coming(self, now: float) -> bool:
        """Whether it is being placed, or one of its rings is on its way back."""
        return not self.begun or now - self.recovering_at <= RECOVERY_GAP_S

    def extends(self, now: float, limit_s: float) -> bool:
        """Whether a recovery lets a request wait past this limit. A lost agent is no recovery."""
        is_awaited = self.recovering_at > self.mending_at
        gap_s = min(limit_s, RECOVERY_GAP_S) if is_awaited else RECOVERY_GAP_S
        return not self.begun or now - self.mending_at <= gap_s

    @property
    def recovery_s(self) -> float:
        """How long a request waits for a ring that is coming."""
        return self.limits.stall_s + self.load.plan.reload.place_s + 2 * self.load.pin.load_s

    @property
    def ending(self) -> bool:
        """Every ring drains."""
        return all(ring.state >= RingState.DRAINING for ring in self.rings)

    @property
    def closed(self) -> bool:
        return self.rolled_back or self.ending

    @property
    def ended(self) -> bool:
        return self.ending and all(ring.closed for ring in self.rings)


@dataclass(eq=False, slots=True)
class RingView:
    """One placement of a ring, as this gateway sees it."""

    id: RingId
    generation: Generation
    head: str
    lease_s: float
    salt: int
    """For rendezvous hashing. It follows the name, so a reload keeps conversations in place."""
    report: RingReport
    state: RingState = RingState.WAITING
    resting: bool = False
    outgoing: bool = False
    """A later placement of this ring is in force."""
    on_trial: bool = False
    unused: bool = False
    """The ring drains or rests, and no request here needs it, so none waits for its recovery."""
    draining_since: float = 0
    ends_by: float = math.inf
    """The earliest time by which, at any report in its drain, all its answers were due to end."""
    healthy: bool = False
    heard_at: float = 0
    reported_at: float = -math.inf
    """When its head last reported on the link that is open now."""
    broken_at: float = -math.inf
    doubted_at: float = -math.inf
    """When its head last reported a heartbeat that was overdue, or no lease."""
    expected: bool = False
    """It is broken, but its head says that it is recovering, or only the link to it has closed."""
    fled: dict[int, int] = field(default_factory=dict)
    """The clients whose requests have left it since it broke, and how many tokens each had."""
    dropped: list["Request"] = field(default_factory=list)
    """Requests whose sessions it has lost since its last report. They avoid it until the next."""
    sessions: dict[int, "Request"] = field(default_factory=dict)
    unreported_rows: int = 0
    unreported_sessions: int = 0
    unreported_flex: int = 0
    """What this gateway has sent since the report, so that a burst does not all go one way."""
    shut_at: int | None = None
    """This gateway's assignment sequence when the head refused a request as `draining`."""
    rejected: bool = False
    """Its head has said that its generation was rolled back. A later term may have lost that."""

    @property
    def leaving(self) -> bool:
        return self.resting or self.state == RingState.DRAINING

    @property
    def closed(self) -> bool:
        """Its head starts no further answer."""
        return self.outgoing or (self.leaving and self.report.closed)

    @property
    def usable(self) -> bool:
        return (
            self.healthy
            and self.state >= RingState.SERVING
            and not (self.outgoing or self.report.handed_over)
            and self.generation.tokenizer is not None
        )

    @property
    def population(self) -> int:
        return self.report.running + self.report.waiting + self.unreported_sessions

    @property
    def flex_population(self) -> int:
        return self.report.flex_sessions + self.unreported_flex

    @property
    def wait_s(self) -> float:
        return self.report.wait_s + self.seconds_for(self.unreported_rows)

    @property
    def has_room(self) -> bool:
        limits = self.generation.limits
        return self.wait_s < limits.queue_s and self.population < limits.sessions

    @property
    def slow_gap_s(self) -> float:
        return GAP_SLACK * max(self.report.lap_s, self.generation.limits.token_gap_s)

    def seconds_for(self, rows: float) -> float:
        return rows / (self.report.rows_per_s or UNMEASURED_ROWS_PER_S)

    def may_share_the_pause_of(self, earlier: "RingView") -> bool:
        """A ring's placements share most hosts, so this one must first show that it goes on."""
        is_later = earlier.outgoing and self.id.unplaced == earlier.id.unplaced
        broken_at = max(earlier.broken_at, self.broken_at, self.doubted_at)
        return is_later and not earlier.healthy and self.heard_at < broken_at + GOES_ON_S

    def hear(self, now: float, report: RingReport) -> None:
        self.report = report
        self.heard_at = self.reported_at = now
        self.doubted_at = now if report.unanswered_s or not report.healthy else self.doubted_at
        self.expected = report.recovering
        self.unreported_rows = 0
        self.unreported_sessions = self.unreported_flex = 0
        if report.recovering and not self.unused:
            self.generation.recovering_at = self.generation.mending_at = now
        if self.state == RingState.DRAINING and report.tokens_left:
            self.ends_by = min(self.ends_by, now + report.tokens_left * self.slow_gap_s)


class Rings:
    """All generations and rings that are in force."""

    def __init__(self, remembered: Assignment | None = None, cluster_id: str = "") -> None:
        """What an earlier incarnation `remembered` can only retire rings, and inform the loader."""
        self.cluster_id = cluster_id
        """Every gateway knows it, through all restarts and rotations, and no client is told it."""
        self.is_behind = True
        """No assignment has come since the start, or since a head told of a retirement."""
        self.assignment: Assignment | None = None
        self.lease_until = -math.inf
        """No request that arrives later gets a ring: see `protocol.lease`."""
        self.known = remembered
        """The newest assignment, with every tombstone that this gateway has heard of."""
        self.generations: dict[int, Generation] = {}
        """Oldest first."""
        self.views: dict[RingId, RingView] = {}
        self.names: list[str] = []
        """The models that a new request may ask for, oldest first. One may have no ring now."""
        self._by_model: dict[str, list[Generation]] = {}
        self._ring_rows_per_s: dict[str, float] = {}
        """The last speed that a head of each model reported. It stands for rings that are down."""

    def of(self, model: str) -> list[Generation]:
        """Oldest first."""
        return self._by_model.get(model, [])

    def peers(self, generation: Generation) -> list[Generation]:
        """Those that may succeed it: its model's, or any, if another name has replaced its own."""
        is_live = generation.model in self.names
        return self.of(generation.model) if is_live else list(self.generations.values())

    def model_for(
        self, asked: str | None, allows: Callable[[str], bool], number: int | None = None
    ) -> str:
        """The model of a request, which may be tied to a generation. Empty if there is none.

        The default is the oldest that its key `allows`.
        """
        if generation := self.generations.get(number or 0):
            return generation.model
        return next(filter(allows, self.names), "") if asked is None else asked

    def limits(self, model: str) -> Limits:
        """The limits for a request that has no generation yet. A canary's are only for its own."""
        newest = max(self.of(model), key=lambda g: (not g.is_canary, g.number), default=None)
        return newest.limits if newest else Limits()

    def rows_per_s(self, model: str) -> float:
        """How fast the rings of the model's newest generation together will read prompts."""
        generations = self.of(model)
        rings = len(generations[-1].load.plan.rings) if generations else 1
        return rings * self._ring_rows_per_s.get(model, UNMEASURED_ROWS_PER_S)

    def drain_left_s(self, model: str) -> float:
        """About how long the model's newest generation must still wait for another to make room."""
        generations = self.of(model)
        if not generations or generations[-1].begun:
            return 0
        draining = (
            view.report
            for view in self.views.values()
            if view.state == RingState.DRAINING and view.healthy
            if generations[-1] in self.peers(view.generation)
        )
        return min((report.tokens_left * report.lap_s for report in draining), default=0)

    def hear(self, now: float, view: RingView, report: RingReport) -> None:
        view.hear(now, report)
        if report.rows_per_s:
            self._ring_rows_per_s[view.generation.model] = report.rows_per_s

    @property
    def in_force(self) -> Assignment | None:
        """`known`, or None if that was only read from disk and no loader has confirmed it."""
        return self.known if self.assignment else None

    @property
    def tombstones(self) -> Tombstones:
        return self.known.tombstones if self.known else Tombstones()

    @property
    def heads(self) -> dict[str, str]:
        """The address of each host that heads a ring with stages."""
        addresses = self.assignment.addresses if self.assignment else {}
        hosts = (view.head for view in self.views.values() if view.state.has_stages)
        return {host: addresses[host] for host in hosts if host in addresses}

    @property
    def models(self) -> dict[str, Load]:
        """The newest load under each name that a new request may ask for, oldest name first."""
        live = (each for name in self.names for each in self.of(name) if not each.closed)
        return {each.model: each.load for each in live}

    def holds(self, generation: Generation) -> bool:
        return self.generations.get(generation.number) is generation

    def is_stale(self, assignment: Assignment) -> bool:
        held = self.assignment
        return bool(held and (assignment.term, assignment.sequence) < (held.term, held.sequence))

    def assign(self, assignment: Assignment, current_at: float) -> list[RingView]:
        """Take an assignment, and return the rings that are gone.

        `current_at` is when the one before was last known to be in force. A drain is dated from
        then, so that a gateway which hears of it late does not overrate the time that is left.
        """
        before = self.views
        generations = self.generations
        if self.assignment and self.assignment.term != assignment.term:
            for view in before.values():
                view.rejected = False
        self.assignment = assignment
        self.is_behind = False
        self.known = signing.following(self.known, assignment)
        self.views = {}
        self.generations = {}
        for assigned in assignment.loads:
            load = assigned.load
            if self.tombstones.covers_generation(load.generation):
                continue
            generation = generations.get(load.generation)
            if generation is None or generation.load.load_id != load.load_id:
                generation = Generation(load)
            self.generations[load.generation] = generation
            generation.rolled_back, generation.rejected = assigned.rolled_back, assigned.rejected
            generation.ring_names = assigned.ring_names or tuple(assigned.states)
            self._assign_rings(generation, assigned, current_at)
        for generation in generations.values():
            if not self.holds(generation):
                generation.rings = []  # A cycle would keep its tokenizer: collections are rare.
        self._index()
        for assigned in assignment.loads:
            if each := self.generations.get(assigned.load.generation):
                said = assigned.superseded
                each.superseded = self._may_be_superseded(each) if said is None else said
        return [view for view in before.values() if view is not self.views.get(view.id)]

    def _may_be_superseded(self, generation: Generation) -> bool:
        """For a loader that does not say. A number that is missing here may have served."""
        number = generation.number
        later = [each for each in self.generations.values() if each.number > number]
        if later and later[-1].number - number > len(later):
            return True
        return any(
            each.begun and not each.is_canary for each in later if each.model == generation.model
        )

    def retire(self, refused: Refused) -> list[RingView]:
        """Forget the rings that a head's refusal proves retired, and return them."""
        known = self.known and signing.convinced(self.known, refused)
        if known is None:
            return []
        self.known = known
        self.is_behind = True
        gone = [view for view in self.views.values() if known.tombstones.covers(view.id)]
        for view in gone:
            del self.views[view.id]
            if view.outgoing or known.tombstones.covers_ring(view.id.generation, view.id.ring):
                view.generation.rings.remove(view)
        self._index()
        return gone

    def _index(self) -> None:
        generations = self.generations.values()
        self._by_model = {}
        for each in generations:
            self._by_model.setdefault(each.model, []).append(each)
        # A name that another is to replace is no longer listed, but serves until it drains.
        listed = self.assignment.models if self.assignment else ()
        serving = (each.model for each in generations if not each.closed)
        self.names = list(dict.fromkeys((*listed, *serving)))
        speeds = self._ring_rows_per_s
        self._ring_rows_per_s = {name: speeds[name] for name in speeds.keys() & self._by_model}

    def _assign_rings(
        self, generation: Generation, assigned: AssignedLoad, current_at: float
    ) -> None:
        generation.load = load = assigned.load
        earlier = {view.id: view for view in generation.rings}
        in_force = {view.id.ring: view for view in generation.rings if not view.outgoing}
        generation.rings = []
        for ring in load.plan.rings:
            ring_id = load.ring_id(ring.name)
            state = assigned.states[ring.name]
            # Safeguard: a tombstone overrules an assignment (gateway rings)
            retired = self.tombstones.covers_ring(load.generation, ring.name)
            if retired or state == RingState.RETIRED:
                continue
            view = in_force.get(ring.name)
            if view is None or view.id != ring_id:
                view = _new_view(ring_id, generation, ring.head, view)
            if view.state < RingState.DRAINING:
                view.draining_since = current_at
                view.ends_by = math.inf
            view.state = state  # It goes back if the store has lost a drain.
            view.lease_s = load.plan.lease_s(ring)
            view.resting = ring.name in assigned.resting
            view.on_trial = ring.name in assigned.on_trial
            generation.rings.append(view)
            if not self.tombstones.covers(ring_id):
                self.views[ring_id] = view
            if old := assigned.outgoing.get(ring.name):
                old_id = replace(ring_id, placement=ring_id.placement - 1)
                old_view = earlier.get(old_id) or _new_view(old_id, generation, old.head, None)
                self._keep_outgoing(old_view, load.plan.lease_s(old))

    def _keep_outgoing(self, view: RingView, lease_s: float) -> None:
        if not self.tombstones.covers(view.id):
            view.outgoing = True
            view.on_trial = False
            view.state = RingState.DRAINING
            view.lease_s = lease_s
            view.generation.rings.append(view)
            self.views[view.id] = view


def _new_view(
    ring_id: RingId, generation: Generation, head: str, before_move: RingView | None
) -> RingView:
    salt = xxh3_64_intdigest(written_name(ring_id.ring).encode())
    view = RingView(ring_id, generation, head, 0, salt, RingReport(ring_id, 0, healthy=False))
    if before_move:
        view.state = before_move.state
        view.draining_since = before_move.draining_since
    return view
