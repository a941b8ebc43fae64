"""One look at the journal and the fleet, in which all decisions are made afresh."""

from collections.abc import Callable, Hashable, Sequence
from dataclasses import dataclass, field
from typing import TypeVar, cast

from msgspec.structs import replace

from ringserve.backends.interface import Pin
from ringserve.host.health.judge import Judge, Suspicion
from ringserve.host.health.judge import cannot_start as cannot_start
from ringserve.loader.fleet import Fleet, Node, Question
from ringserve.loader.journal.journal import Journal
from ringserve.loader.journal.live import LiveRing
from ringserve.loader.rollout.room import Room, Seen
from ringserve.protocol.control import Unreachable, Verified, Verify
from ringserve.protocol.fence import RingId
from ringserve.protocol.operator import Phase, Progress
from ringserve.protocol.plan.fit import Placed
from ringserve.protocol.plan.schema import Plan
from ringserve.protocol.sessions import RETURN_S

NAMES_SHOWN = 5
DEAD_S = 5.0
"""A ring counts as dead once one of its hosts has been silent for this long."""
BROKEN_S = 10.0
VERIFY_AGAIN_S = 10.0
"""A node that lacked the weights or a link is asked again after this long."""
STOP_S = 10.0
"""How long a change waits for a reachable host to be rid of stages that are already silenced."""

T = TypeVar("T")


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
    """These do not rule a standby out, since the link may be to the host that it would replace."""


class Review:
    def __init__(self, journal: Journal, fleet: Fleet, now: float) -> None:
        self.journal = journal
        self.state = journal.state
        self.fleet = fleet
        self._now = now
        self.timed = False
        """This review has read the clock, so a later one may decide otherwise with no news."""
        self.started_at = now
        self.counted_at: float | None = None
        """When the time began that the next `Waited` record will stand for."""
        self.messages: list[tuple[int, object]] = []
        """For each link, what to send once this review's entries are durable."""
        self.tried_at: dict[int, float] = {}
        """When a command last asked for each generation. Its deadlines count from then."""
        self.phases: dict[int, dict[Phase, float]] = {}
        """When each phase of each load under way began."""
        self.private_urls: dict[str, str] = {}
        """Each model's URL with the credentials that an operator gave in it."""
        self.left_busy: dict[str, float] = {}
        """When each gateway's link last ended while it had requests."""
        self.move_progress: dict[RingId, str] = {}
        """What each move waits for."""
        self.judges: dict[RingId, Judge] = {}
        """By ring id without a placement."""
        self.suspicions: dict[RingId, list[Suspicion]] = {}
        self.standby_checks: dict[int, StandbyChecks] = {}
        """By generation."""
        self._since: dict[Hashable, object] = {}
        self._before: dict[Hashable, object] = {}
        self._asked: set[Hashable] = set()
        self._questions = 0

    @property
    def now(self) -> float:
        self.timed = True
        return self._now

    @now.setter
    def now(self, now: float) -> None:
        self._now = now

    @property
    def timers(self) -> int:
        return len(self._since)

    def begin(self, now: float, *, keep_timers: bool, keep_questions: bool = False) -> None:
        self._now, self.timed = now, False
        self._before = self._since if keep_timers else {}
        self._since = {}
        for node in self.fleet.joined():
            for purpose in set(node.questions) - self._asked if node.questions else ():
                del node.questions[purpose]
        self._asked = self._asked if keep_questions else set()
        self.move_progress = {}
        self.suspicions = {}
        self.standby_checks = {}
        self.tried_at = {g: at for g, at in self.tried_at.items() if g in self.state.live}
        self.phases = {g: at for g, at in self.phases.items() if g in self.state.live}

    def waited(self, *key: Hashable) -> float:
        """For how long every review has asked about `key`."""
        return self.now - self.first(key, self.now)

    def stalled_s(self, key: Hashable, progress: tuple[int, ...]) -> float:
        """Since `progress` last passed its best, so that work which is done again gains no time."""
        best, since = self.first(key, (progress, self.now))
        if progress > best:
            _, since = self._since[key] = progress, self.now
        return self.now - since

    def first(self, key: Hashable, value: T) -> T:
        """The value that `key` came with first, for as long as every review asks about it."""
        return cast(T, self._since.setdefault(key, self._before.get(key, value)))

    def verify(self, purpose: Hashable, node: Node, make: Callable[[], Verify]) -> Verified | None:
        """The node's answer, or None until it has given one. It stands while each review asks."""
        self._asked.add(purpose)
        question = node.questions.get(purpose)
        if question is None:
            self._questions += 1
            question = Question(self._questions)
            node.questions[purpose] = question
        elif question.failed_at is None or self.now - question.failed_at < VERIFY_AGAIN_S:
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
        return Seen(
            ring.id, frozenset(ring.all_hosts), ring.state,
            held=self.state.live[ring.id.generation].held,
            drained=self.state.rests(ring),
            healthy=healthy,
            dead=silent and self.waited("silent", ring.id) >= DEAD_S,
            broken=not healthy and self.waited("unhealthy", ring.id) >= BROKEN_S,
            placed=self.placed(ring),
        )  # fmt: skip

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

    def drained_s(self, ring: LiveRing) -> float:
        # The journaled time outlives a loader. The review's own survives a wrong clock.
        return max(self.journal.unix_time - ring.moved_at, self.waited("drain", ring.id))

    def idle(self, ring: LiveRing, sequence: int) -> bool:
        """Whether a ring that lost its traffic at entry `sequence` owes no answer or resume."""
        gateways = self.fleet.gateways
        if ring.outgoing:
            return False
        if not all(node.has(sequence) and ring.id in node.drained for node in gateways.values()):
            return False
        report = self.fleet.report(ring)
        # Gateways keep a ring for its held streams. If the last has left, another may yet come.
        holds = not gateways and report and report.resumable
        if not holds and all(name in gateways for name in self.state.gateways):
            return True
        if self._may_lack_tokens(ring):
            return False
        # A silent gateway may still be streaming, and only the head can tell.
        # A head that is recovering has no sessions, although its streams wait at the gateways.
        settled = bool(report and report.healthy) and self.waited("settled", ring.id) >= RETURN_S
        if not (settled and report and self.fleet.agents[ring.ring.head].has(sequence)):
            return False
        # The report is old, so it counts only if no request can have begun since.
        return report.closed and not (report.running or report.waiting or report.resumable)

    def _may_lack_tokens(self, ring: LiveRing) -> bool:
        """A head may have finished an answer into the link of a gateway that is cut off.

        That gateway waits for `stall_s`. While others would wait too, a ring is kept only on the
        head's word that it holds such a stream.
        """
        stall_s = self.state.live[ring.id.generation].load.plan.limits.stall_s
        others = self.state.answering(ring.lineage)
        if self.fleet.gateways and not any(map(self.fleet.healthy, others)):
            return False
        # Only the loader before this one knew whether these had requests.
        unknown = self.state.gateways.keys() - self.state.gateways_away
        unheard = any(("gateway", name) not in self.fleet.heard for name in unknown)
        return (unheard and self.now - self.started_at < stall_s) or any(
            node.requests and ring.id in node.healthy and ring.id not in node.drained
            for name, node in self.fleet.fell_silent.items()
            if name in self.state.gateways and self.now - node.heard_at < stall_s
        )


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
