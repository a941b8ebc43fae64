"""A review is one pass over the journal and the nodes' reports, in which all is decided."""

import math
from collections.abc import Callable, Hashable, Iterator, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from ringserve.backends.interface import Pin
from ringserve.loader.deadlines import Deadlines
from ringserve.loader.failover.judge import Judge, Suspicion
from ringserve.loader.failover.judge import cannot_start as cannot_start
from ringserve.loader.fleet import Fleet, Node, Question
from ringserve.loader.journal.journal import Journal
from ringserve.loader.journal.live import LiveLoad, LiveRing, MoveBegan
from ringserve.loader.private_urls import PrivateUrls
from ringserve.loader.rollout.room import Room, Seen
from ringserve.protocol.control import RingState, Unreachable, Verified, Verify
from ringserve.protocol.fence import RingId
from ringserve.protocol.lease import WAIT_S
from ringserve.protocol.operator import Phase, Progress
from ringserve.protocol.plan.fit import Placed
from ringserve.protocol.plan.schema import Plan

NAMES_SHOWN = 5
DEAD_S = 5.0
"""A ring counts as dead once one of its hosts has been silent for this long."""
IDLE_DRAIN_S = 5.0
"""How long a rollback waits for an earlier drain's room before it takes the rejected ring's."""
BROKEN_S = 10.0
VERIFY_AGAIN_S = 10.0
"""A node that lacked the weights or a link is asked again after this long."""
STOP_S = 10.0
"""How long a change waits for a reachable host to be rid of stages that are already silenced."""

Owner = int | RingId | MoveBegan | None
"""A live generation, a placement of a ring, a move, or the cluster."""


@dataclass
class StandbyChecks:
    """The standbys of one generation that are not in use."""

    idle: set[str] = field(default_factory=set)
    verifying: list[str] = field(default_factory=list)
    staging: list[str] = field(default_factory=list)
    """Those that do not hold the weights yet, but are getting on with it."""
    faults: dict[str, str] = field(default_factory=dict)
    """What is wrong with each that has answered."""
    mismatched: set[str] = field(default_factory=set)
    """Those whose fault no fetch can mend, such as other arithmetic or a missing device."""
    failed_dials: dict[str, str] = field(default_factory=dict)
    """Links that failed. The standby stays usable, since it may replace the host at the far end."""


@dataclass
class Drain:
    """What this loader has seen of a ring since it began to drain or rest."""

    began_at: float
    worked_at: float
    used_at: float = -math.inf
    """When a request last ran on it or waited for it."""
    rows_done: int | None = None


class Review:
    def __init__(self, journal: Journal, fleet: Fleet, now: float) -> None:
        self.journal = journal
        self.state = journal.state
        self.fleet = fleet
        self.now = now
        self.polls = False
        """Set by code that waits for a time with no `Deadlines` entry, so that reviews go on."""
        self.request = self.new_deadlines()
        """The deadlines of the request that is being answered."""
        self.started_at = self.asked_at = now
        """The second is when that request arrived."""
        self.unix_offset = journal.unix_time - now
        self.counted_at: float | None = None
        """When the period began that the next `Waited` record will count."""
        self.messages: list[tuple[int, object]] = []
        """For each link, what to send once this review's entries are durable."""
        self.tried_at: dict[int, float] = {}
        """When a command last asked for each generation. Its deadlines count from then."""
        self.phases: dict[int, dict[Phase, float]] = {}
        """When each phase of each load under way began."""
        self.private_urls = PrivateUrls()
        self.shareable: tuple[int, list[LiveLoad], list[LiveLoad]] = -1, [], []
        """The last result of `copies.shareable`, after the entry that it holds for."""
        self.drains: dict[tuple[RingId, int], Drain] = {}
        """By ring id without a placement, and the entry that last changed its state."""
        self.move_progress: dict[RingId, str] = {}
        """What each move waits for."""
        self.judges: dict[RingId, Judge] = {}
        """By ring id without a placement."""
        self.suspicions: dict[RingId, list[Suspicion]] = {}
        self.standby_checks: dict[int, StandbyChecks] = {}
        """By generation."""
        self._deadlines: dict[tuple[Owner, str], Deadlines] = {}
        self._asked: set[Hashable] = set()
        self._questions = 0

    def begin(self, now: float, *, keep_deadlines: bool, keep_questions: bool = False) -> None:
        self.now, self.polls = now, False
        owners = set(self._owners()) if keep_deadlines else set()
        self._deadlines = {key: each for key, each in self._deadlines.items() if key[0] in owners}
        self.drains = self.drains if keep_deadlines else {}
        for node in self.fleet.joined():
            for purpose in set(node.questions) - self._asked if node.questions else ():
                del node.questions[purpose]
        self._asked = self._asked if keep_questions else set()
        self.move_progress = {}
        self.suspicions = {}
        self.standby_checks = {}
        self.tried_at = {g: at for g, at in self.tried_at.items() if g in self.state.live}
        self.phases = {g: at for g, at in self.phases.items() if g in self.state.live}

    def deadlines(self, purpose: str, owner: Owner = None) -> Deadlines:
        if (owner, purpose) not in self._deadlines:
            self._deadlines[owner, purpose] = self.new_deadlines()
        return self._deadlines[owner, purpose]

    def new_deadlines(self) -> Deadlines:
        return Deadlines(lambda: self.now)

    def _owners(self) -> Iterator[Owner]:
        yield from (None, *self.state.live, *(ring.id for ring in self.state.unsilenced.values()))
        for ring in self.state.rings():
            yield from (ring.id, ring.move, ring.outgoing.id if ring.outgoing else None)

    @property
    def is_count_due(self) -> bool:
        """Whether it is time to journal another part of a lease as waited out."""
        return self.counted_at is not None and self.now - self.counted_at >= WAIT_S

    @property
    def is_timing(self) -> bool:
        """Whether a later review may decide otherwise with no news."""
        is_open = self.polls or self.drains or self.is_count_due
        return bool(is_open) or any(self._deadlines.values()) or any(self.suspicions.values())

    def verify(self, purpose: Hashable, node: Node, make: Callable[[], Verify]) -> Verified | None:
        """Ask a node, and return its answer or None. It is kept while each review asks."""
        self._asked.add(purpose)
        question = node.questions.get(purpose)
        if question is None:
            self._questions += 1
            question = Question(self._questions)
            node.questions[purpose] = question
        elif question.failed_at is None or self.now - question.failed_at < VERIFY_AGAIN_S:
            self.polls |= question.failed_at is not None
            return question.answer
        question.failed_at = None
        self.messages.append((node.link, replace(make(), question=question.number)))
        return question.answer

    def see(self, ring: LiveRing) -> Seen:
        fleet = self.fleet
        heard_well = fleet.healthy(ring)
        silent = not heard_well and bool(fleet.silent(ring.hosts))
        # It may be the loader that is cut off from the head, so a gateway's word counts too.
        healthy = heard_well or any(ring.id in node.healthy for node in fleet.gateways.values())
        is_placing = ring.state == RingState.PLACING and not silent
        is_rollback = self.state.intent(ring).rollback == ring.id.generation
        is_waiting_rollback = is_rollback and ring.state == RingState.WAITING
        health = self.deadlines("health", ring.id)
        return Seen(
            ring.id, frozenset(ring.all_hosts), ring.state,
            held=self.state.live[ring.id.generation].held,
            drained=self.state.rests(ring),
            healthy=healthy,
            dead=health.passed("silent", DEAD_S, holds=silent),
            broken=health.passed("unhealthy", BROKEN_S, holds=not healthy),
            cramped=is_placing and any(stage and stage.awaits_room for stage in fleet.stages(ring)),
            moving=ring.is_being_moved,
            has_waited=health.passed("waiting", IDLE_DRAIN_S, holds=is_waiting_rollback),
            placed=self.placed(ring),
        )  # fmt: skip

    def missed_hosts(self, ring: LiveRing) -> dict[str, str]:
        """The hosts that keep a ring from answering, each with the reason."""
        found = self.suspicions.get(ring.id, ())
        return {each.hosts[0]: each.reason for each in found if each.stops and len(each.hosts) == 1}

    def answering(self, lineage: int) -> list[LiveRing]:
        """The rings that can answer any new request now. With none, the model is down."""
        return list(filter(self.fleet.healthy, self.state.answering(lineage)))

    def undrained(self, plan: Plan) -> Plan:
        """The plan without the rings that would be drained for maintenance."""
        rings = (LiveRing(RingId(0, 0, r.name), r, r.hosts, plan.name, 0) for r in plan.rings)
        return replace(plan, rings=tuple(each.ring for each in rings if not self.state.rests(each)))

    def placed(self, ring: LiveRing) -> Placed:
        load = self.state.live[ring.id.generation].load
        return Placed(ring.ring, load.pin, load.plan.limits)

    def fits_moved(self, ring: LiveRing, old: str, new: str, *, with_all: bool = False) -> bool:
        """Whether the new host has room for the ring's stages on the old one."""
        room = Room(self.state.intent(ring), map(self.see, self.state.rings(ring.lineage)))
        return room.fits_moved(self.see(ring), old, new, with_all=with_all)

    def why_silent(self, host: str) -> str:
        if host in self.state.agents:
            return f"no contact with host {host}"
        return f"no agent has joined as host {host}"

    def routed(self, sequence: int) -> Progress | None:
        """None once the connected gateways route by that entry."""
        behind = self.fleet.gateways_behind(sequence)
        return Progress(f"waiting for {listed('gateway', behind)}") if behind else None


def placement_s(plan: Plan, pin: Pin) -> float:
    return plan.reload.place_s + 2 * pin.load_s


def listed(noun: str, names: Sequence[str]) -> str:
    """Such as "host h1", or "hosts h1, h2, h3, h4, h5 and 9 more"."""
    more = f" and {len(names) - NAMES_SHOWN} more" if len(names) > NAMES_SHOWN else ""
    plural = "s" if len(names) > 1 else ""
    return f"{noun}{plural} {', '.join(names[:NAMES_SHOWN])}{more}"


def place(ring: LiveRing, index: int) -> str:
    return f"{ring.id} stage {index} on host {ring.ring.stages[index].host}"


def cannot_reach(node: Node, failed: Unreachable) -> str:
    return f"{node} cannot reach host {failed.host} at {failed.address}: {failed.cause}"


def trouble(fleet: Fleet, ring: LiveRing) -> str:
    """The likeliest reason why a ring with stages cannot answer."""
    if silent := fleet.silent(ring.hosts):
        return f"no contact with {listed('host', silent)}"
    stages = list(enumerate(fleet.stages(ring)))
    for index, stage in stages:
        if stage and stage.error and stage.state in ("failed", "starting"):
            return f"stage {index} on host {ring.ring.stages[index].host} failed: {stage.error}"
    for agent in (fleet.agents[host] for host in ring.hosts):
        for failed in agent.unreachable:
            if failed.host in ring.hosts:
                return cannot_reach(agent, failed)
    if crowded := [str(index) for index, stage in stages if stage and stage.awaits_room]:
        return f"waiting for other generations to leave room for {listed('stage', crowded)}"
    for state in ("hung", "failed", "stopping", "starting"):
        if found := [i for i, stage in stages if (stage.state if stage else "starting") == state]:
            hosts = list(dict.fromkeys(ring.ring.stages[index].host for index in found))
            return f"{listed('stage', list(map(str, found)))} on {listed('host', hosts)} {state}"
    for agent in (fleet.agents[host] for host in ring.hosts):
        unheard = (each.host for each in agent.neighbours.values() if each.state == "unheard")
        if hosts := [host for host in unheard if host in ring.hosts]:
            return f"{agent} gets no full-size probes from {listed('host', hosts)}"
    return "its stages are up, but no probe has gone round its hosts"
