"""The loader's core among obedient, instant nodes, with a list for a store."""

from contextlib import suppress
from dataclasses import dataclass, field
from itertools import count
from random import Random

import msgspec

from ringserve import __version__
from ringserve.backends.features import RULES
from ringserve.backends.interface import Pin
from ringserve.host.health.links import links
from ringserve.loader.core import TICK_S, Close, Commit, Destroyed, GiveUp
from ringserve.loader.journal import stored
from ringserve.loader.journal.records import Entry
from ringserve.loader.journal.state import State
from ringserve.loader.rollout import amendments
from ringserve.proof.plans import ring
from ringserve.proof.simulator.audit import AuditedLoader
from ringserve.proof.simulator.loader import SIGNER
from ringserve.protocol import control, operator, signing
from ringserve.protocol.control import RingState
from ringserve.protocol.handshake import WIRE_VERSION, Hello
from ringserve.protocol.health import RESTART_S, Neighbour
from ringserve.protocol.marks import Mark
from ringserve.protocol.plan.schema import Plan, Reload
from ringserve.protocol.sessions import RingReport
from ringserve.system.errors import RingserveError

UNIX_TIME = 1_800_000_000
_BOOTS = count()
PIN = Pin("fake", "1", 12, 8, {}, can_slow=True, rules=RULES)


def plan(model="a", rings=None, standby="", **reload):
    rings = rings or {"east": "h1 h2", "west": "h3 h4"}
    placed = tuple(ring(name, hosts, 12) for name, hosts in rings.items())
    placed = tuple(msgspec.structs.replace(each, standby=tuple(standby.split())) for each in placed)
    return Plan("m", model, placed, Reload(**reload))


@dataclass
class Node:
    role: str
    name: str
    known: control.Assignment | None = None
    mark: Mark | None = None
    link: int | None = None
    up: bool = True
    incarnation: int = 1
    port: int = 1
    source: str = "10.0.0.1"
    machine: str = ""
    boot: str = field(default_factory=lambda: f"boot {next(_BOOTS)}")
    said: tuple = ()
    unread: list = field(default_factory=list)
    """What reached its socket while it was paused."""
    said_at: float = 0
    recovering: tuple = ()
    bad_models: set = field(default_factory=set)
    crashing_models: set = field(default_factory=set)
    slow_models: set = field(default_factory=set)
    slow_starts: set = field(default_factory=set)
    """Their weights are staged at once, but their stages do not start."""
    unfit_models: set = field(default_factory=set)
    """Their weights are sound, but the host lacks their device."""
    mute_models: set = field(default_factory=set)
    """A gateway's trial of these fails for good."""
    odd_models: set = field(default_factory=set)
    """A gateway's trial of these has an answer of its own."""
    unreachable: set = field(default_factory=set)
    """The hosts that it cannot dial."""
    answering: tuple = ()
    """The rings that a gateway calls healthy."""
    cut_from_loader: bool = False
    lease_until: float = 0
    ran_at: float = 0
    ended: bool = False
    """It closed its links when it went down."""
    stage_state: str = "ready"
    repeated_crashes: int = 0
    step_s: float = 0.01
    share_busy: float = 0.9
    starved: bool = False
    disk_stalled_s: float = 0
    stored: int = 0
    stalled_s: float = 0
    """Of each of its stages."""
    bytes_per_s: float = 1e9
    """Of the rows that it sends."""
    damaged: int = 0
    """Batches that it has sent."""
    takes_bytes_per_s: float = 1e9
    fetching: tuple = ()
    busy: bool = False
    """A gateway has requests on every ring, or a head has sessions."""

    def rings(self):
        for assigned in self.known.loads if self.known else ():
            for each in assigned.load.plan.rings:
                yield assigned, each, assigned.load.ring_id(each.name), assigned.states[each.name]

    def leaving(self):
        for assigned, each, ring_id, state in self.rings():
            if state == RingState.DRAINING or each.name in assigned.resting:
                yield ring_id

    def rolled_back(self):
        return {each.load.generation for each in self.known.loads if each.rolled_back}

    def running(self):
        own = (entry for entry in self.rings() if self.name in entry[1].hosts)
        return {ring_id: a.load.plan.model for a, _, ring_id, at in own if at.has_stages}

    def placements(self, kind):
        """The "incoming" or "outgoing" placements that the node has been told of."""
        for assigned, each, ring_id, state in self.rings():
            if state.has_stages and (other := getattr(assigned, kind).get(each.name)):
                number = ring_id.placement + (1 if kind == "incoming" else -1)
                yield assigned, each, other, msgspec.structs.replace(ring_id, placement=number)

    def failed_dials(self, hosts):
        failed = sorted(self.unreachable.intersection(hosts))
        return tuple(control.Unreachable(host, f"{host}:1", "refused") for host in failed)

    def trials(self):
        for assigned, each, ring_id, _ in self.rings():
            model = assigned.load.plan.model
            if each.name in assigned.on_trial and each.head not in self.unreachable:
                if model in self.mute_models:
                    yield control.Trial(ring_id, problem="the template fails")
                else:
                    yield control.Trial(ring_id, b"odd" if model in self.odd_models else b"usual")

    def stage(self, ring_id, index, model=None):
        model = model or self.running()[ring_id]
        if model in self.bad_models:
            return control.StageStatus(ring_id, index, "failed", error="bad bytes", bad_model=True)
        if model in self.crashing_models:
            return control.StageStatus(ring_id, index, "failed", error="no memory", failures=3)
        state = "starting" if model in self.slow_models | self.slow_starts else self.stage_state
        costs = {"fixed_s": self.step_s, "row_s": 1e-6, "stalled_s": self.stalled_s}
        return control.StageStatus(ring_id, index, state, 1, busy=self.share_busy, **costs)

    def staged(self):
        for staging in self.known.staging if self.known else ():
            model, total = staging.load.plan.model, len(staging.slices)
            bad = model in self.bad_models
            ready = 0 if bad or model in self.slow_models else total
            yield control.Staged(staging.load.generation, ready, total, "bad bytes" * bad, bad)


class World:
    loader_class = AuditedLoader

    def __init__(self, hosts="h1 h2 h3 h4", gateways="g1", signer=SIGNER):
        self.nodes = {name: Node("agent", name) for name in hosts.split()}
        self.nodes |= {name: Node("gateway", name) for name in gateways.split()}
        self.now, self.disk = 100.0, []
        self.signer, self.frozen = signer, False
        self.crash_at = None
        """The number of commits with entries to go, and whether the last one reaches the disk."""
        self.crashes = self.clock_error_s = 0
        self._chance = Random(0)
        self.holders_away = False
        """Commits then reach only the loader's disk, and a loader that restarts has no log."""
        self.confirmed = 0
        """How many entries the copy holders have."""
        self.is_shared = False
        self.cold_at = 0
        self.memo, self.pending, self.destroyed = None, [], set()
        self.observers = []
        self.progress = []
        self._numbers, self.requests, self._answers = count(1), {}, {}
        self.restart()

    def __getitem__(self, name):
        return self.nodes[name]

    def replayed(self):
        state = State()
        for entry in self.disk:
            state.apply(msgspec.msgpack.decode(entry, type=Entry))
        return state

    def restart(self):
        self.has_log = not self.holders_away
        times = self.now, UNIX_TIME + self.now + self.clock_error_s
        inherited = len(self.disk) if self.has_log else None
        self.core = self.loader_class(
            "l", self.signer, self.replayed(), inherited, *times, chance=self._chance
        )
        self.core.marks.recall(self.memo, self.cold_at, shared=self.is_shared)
        self.core.repeat(self.pending)
        self._commit = None
        for node in self.nodes.values():
            node.link = None
        for link, request in self.requests.items():
            self.core.operator_asked(self.now, link, request)

    def set_up(self, up, *names):
        for name in names:
            self[name].up = up

    @property
    def term(self):
        return self.core.term

    def backup(self):
        return list(self.disk)

    def put_back(self, backup):
        """Every copy of the log goes back, which leaves no sign."""
        self.disk = list(backup)
        self.restart()

    def restore(self, backup):
        """As the shell does when only a copy that `ringserve backup` made survives."""
        self.put_back(backup)
        self.core.halt("its log is a backup")

    def restore_latest(self):
        self.restore(self.backup())

    def lose_journal(self):
        self.restore([])

    def recover(self, **options):
        """As an operator who confirms what is offered."""
        offer = self.ask(operator.GetOffer())
        return self.ask(operator.Recover(offer.version, **options))

    def recover_anyhow(self):
        """As an operator who names a plan if the nodes run what the journal lacks."""
        answer = self.recover(start_empty=bool(self.ask(operator.GetOffer()).later))
        assert answer == operator.Done()

    def hang_up(self, name, *, reset=False):
        """End a node's link from its side, as the end of its process or a reset does."""
        if not reset:
            self.core.peer_closed(self.hello(self[name]))
        self.core.disconnected(self.now, self[name].link)
        self[name].link = None
        self[name].ended = True

    def hello(self, node):
        return Hello(
            WIRE_VERSION, __version__, "c", node.role, node.name, node.incarnation, "control"
        )

    def run(self, seconds):
        for _ in range(round(seconds / TICK_S)):
            self.step()

    def step(self):
        self.now += TICK_S
        for node in self.nodes.values():
            if node.up:
                node.ran_at, node.ended = self.now, False
            if node.up and not node.cut_from_loader:
                self._speak(node)
        self.core.tick(self.now)
        self._obey()
        if self._commit and not self.frozen:
            self._store()
        self.core.check_invariants()
        for observer in self.observers:
            observer()

    def _store(self):
        commit, self._commit = self._commit, None
        crash = False
        if commit.entries and self.crash_at:
            left, lands = self.crash_at
            crash, self.crash_at = left == 1, (left - 1, lands) if left > 1 else None
        if not self.has_log:
            self.pending += stored.pending_of(commit.entries, self.pending)
        elif not crash or lands:
            self.disk += map(msgspec.msgpack.encode, commit.entries)
        if crash:
            self.crashes += 1
            self.restart()
        else:
            is_confirmed = self.has_log and not self.holders_away
            if is_confirmed:
                self.confirmed, self.pending = len(self.disk), []
            self.core.committed(self.now, self.confirmed if is_confirmed else None)
            self.memo = self.core.mark or self.memo
            self._obey()

    def _obey(self):
        orders, self.core.out = self.core.out, []
        by_link = {node.link: node for node in self.nodes.values()} if orders else {}
        for order in orders:
            if isinstance(order, Commit):
                self._commit = order
            elif isinstance(order, Destroyed):
                self.destroyed.add(order.name)
            elif isinstance(order, GiveUp):
                self.holders_away = False
                self.restore(self.disk)
                break
            elif node := by_link.get(order.link):
                if isinstance(order, Close):
                    node.link = None
                elif node.up and not node.cut_from_loader:
                    self._hear(node, order.message)
                else:
                    node.unread.append(order.message)
            elif isinstance(order, Close):
                continue
            elif isinstance(order.message, operator.Progress):
                self.progress.append(order.message.text)
            elif self.requests.pop(order.link, None):
                self._answers[order.link] = order.message

    def _hear(self, node, message):
        if isinstance(message, control.Assignment):
            durable = msgspec.msgpack.decode(self.disk[-1], type=Entry).sequence
            assert message.sequence <= durable, "sent before it was saved"
            if known := node.known:
                assert (message.term, message.sequence) >= (known.term, known.sequence)
            node.known = message
        elif isinstance(message, control.Verify):
            fault = "bad bytes" if node.role == "agent" else "bad tokenizer"
            bad = message.plan.rings and message.plan.model in node.bad_models
            if message.plan.rings and message.plan.model in node.unfit_models:
                bad, fault = True, "no such device"
            failed = node.failed_dials(message.dial)
            verified = control.Verified(message.question, fault if bad else "", failed)
            speeds = {host: control.LinkSpeed(self._speed(node, host)) for host in message.time}
            verified = msgspec.structs.replace(verified, speeds=speeds)
            self.core.node_said(self.now, node.link, verified)
        elif isinstance(message, control.Current):
            node.recovering, node.mark = message.recovering, message.mark or node.mark
            if message.lease_s > 0:
                node.lease_until = message.asked_at + message.lease_s
        elif isinstance(message, control.Hold) and node.known:
            self._retire(node, message.notices)

    def _retire(self, node, notices):
        if retired := signing.with_notices(node.known, notices):
            gone = retired.tombstones.covers_generation
            loads = tuple(each for each in retired.loads if not gone(each.load.generation))
            node.known = msgspec.structs.replace(retired, loads=loads)
            self._join(node)

    def _join(self, node):
        boot = node.boot if node.role == "gateway" else ""
        join = control.Join(f"{node.name}:{node.port}", node.known, node.mark, node.machine, boot)
        self.core.node_said(self.now, node.link, join)

    def _speak(self, node):
        unread, node.unread = node.unread, []
        for message in unread if node.link else ():
            self._hear(node, message)
        if node.link is None:
            if self.core.objection(self.now, self.hello(node)):
                return
            node.link, node.said = next(self._numbers), ()
            self.core.node_connected(self.now, node.link, self.hello(node), node.source)
            self._join(node)
        sequence = node.known.sequence if node.known else 0
        if (sequence,) == node.said and self.now - node.said_at < 0.25:
            return
        node.said, node.said_at = (sequence,), self.now
        if node.role == "gateway":
            outgoing = (ring_id for *_, ring_id in node.placements("outgoing"))
            needed = (*node.leaving(), *outgoing) if node.busy else ()
            unready = {
                a.load.generation: "bad tokenizer" * (a.load.plan.model in node.bad_models)
                for a, *_ in node.rings()
                if a.load.plan.model in node.bad_models | node.slow_models
            }
            status = control.GatewayStatus(self.now, sequence, needed, unready)
            trials, healthy = tuple(node.trials()), node.answering
            status = msgspec.structs.replace(status, trials=trials, healthy=healthy)
            if node.lease_until:
                status = msgspec.structs.replace(status, lease_s=node.lease_until - self.now)
        else:
            node.stored = node.stored if node.disk_stalled_s else sequence
            status = control.AgentStatus(self.now, node.stored, *self._stages_and_reports(node))
            neighbours, staged = tuple(self._neighbours(node)), tuple(node.staged())
            status = msgspec.structs.replace(status, neighbours=neighbours, staged=staged)
            status = msgspec.structs.replace(status, starved=node.starved)
            status = msgspec.structs.replace(status, disk_stalled_s=node.disk_stalled_s)
        failed = node.failed_dials(node.known.addresses if node.known else ())
        status = msgspec.structs.replace(status, unreachable=failed, fetching=node.fetching)
        self.core.node_said(self.now, node.link, status)

    def _speed(self, node, host):
        passes = host not in node.unreachable and node.name not in self[host].unreachable
        return min(node.bytes_per_s, self[host].takes_bytes_per_s) * passes

    def _neighbours(self, node):
        rings = [each for _, each, _, state in node.rings() if state.has_stages]
        rings += [incoming for _, _, incoming, _ in node.placements("incoming")]
        near = {h for each in rings for link in links(each) if node.name in link for h in link}
        for host in sorted(near.intersection(self.nodes) - {node.name}):
            quiet_s, speed = self.now - self[host].ran_at, self._speed(node, host)
            state = "heard" if speed and quiet_s < 0.5 else "unheard"
            if self[host].ended and quiet_s < RESTART_S:
                state = "awaited"
            yield Neighbour(host, state, 1 / speed if speed else 0, 0.9, damaged=node.damaged)

    def _stages_and_reports(self, node):
        stages, reports = [], []
        for _, each, ring_id, state in node.rings():
            if state.has_stages:
                own = [i for i, stage in enumerate(each.stages) if stage.host == node.name]
                healthy = all(self._ready(self.nodes.get(h), ring_id) for h in each.hosts)
                healthy &= not any(b in self[a].unreachable for a, b in links(each) if healthy)
                for stage in (node.stage(ring_id, index) for index in own):
                    lapsed = stage.state == "ready" and not healthy
                    stages.append(
                        msgspec.structs.replace(stage, state="suspended") if lapsed else stage
                    )
                if each.head == node.name:
                    reports.append(
                        RingReport(
                            ring_id,
                            0,
                            healthy,
                            running=int(node.busy),
                            drained=not node.busy and ring_id in node.leaving(),
                            link_bytes_per_s=((0, 1e9),),
                            repeated_crashes=node.repeated_crashes,
                        )
                    )
        for assigned, now, incoming, ring_id in node.placements("incoming"):
            for index, (old, new) in enumerate(
                zip(now.stage_hosts, incoming.stage_hosts, strict=True)
            ):
                if old != new == node.name:
                    stages.append(node.stage(ring_id, index, assigned.load.plan.model))
        for _, _, outgoing, ring_id in node.placements("outgoing"):
            if outgoing.head == node.name:
                healthy = all(self[host].up for host in outgoing.hosts)
                report = RingReport(ring_id, 0, healthy, running=int(node.busy), handed_over=True)
                reports.append(msgspec.structs.replace(report, drained=not node.busy, intact=True))
        return tuple(stages), tuple(reports)

    def _ready(self, node, ring_id):
        running = node and node.up and ring_id in node.running()
        return bool(running) and node.stage(ring_id, 0).state == "ready"

    def _pinned(self, request):
        """`PIN` stands for the weights in the plan's folder, or for those that it amends."""
        if getattr(request, "pin", None) is None or request.pin.digests:
            return request
        loads = (live.load for live in self.core.state.live.values())
        stored = (load.pin.digests for load in loads if load.plan.model == request.plan.model)
        digests = next(stored, {"weights": request.plan.model})
        if isinstance(request, operator.Amend):
            with suppress(RingserveError):
                digests = amendments.amended(self.core.state, request.plan).load.pin.digests
        pin = msgspec.structs.replace(request.pin, digests=digests)
        return msgspec.structs.replace(request, pin=pin)

    def begin(self, request):
        request = self._pinned(request)
        link = next(self._numbers)
        self.requests[link] = request
        self.core.operator_asked(self.now, link, request)
        return link

    def answer(self, link, within_s=300):
        """The answer to a request, or None if it takes longer than that."""
        until = self.now + within_s
        while link not in self._answers and self.now < until:
            self.step()
        return self._answers.get(link)

    def ask(self, request, within_s=300):
        return self.answer(self.begin(request), within_s)

    def save(self, plan, **options):
        return self.ask(operator.Save(next(self._numbers), plan, PIN, **options))

    def load(self, plan, **options):
        saved = self.save(plan, **options)
        failed = isinstance(saved, operator.Failure)
        return saved if failed else self.ask(operator.Wait(saved.generation, plan=plan))

    def roll_back(self, generation=0, **options):
        return self.ask(operator.Rollback(next(self._numbers), generation, **options))

    def status(self):
        return self.ask(operator.GetStatus())

    def problems(self):
        return {problem.kind: problem.text for problem in self.status().problems}

    def states(self):
        return {row.generation: row.state for row in self.status().loads}

    def routes(self, state=RingState.SERVING):
        """The rings that the first gateway sees in this state."""
        return {(i.generation, i.ring) for *_, i, at in self["g1"].rings() if at == state}

    def placed(self):
        """Generation, ring and host, for whatever the live agents run."""
        agents = [node for node in self.nodes.values() if node.role == "agent" and node.up]
        return {(i.generation, i.ring, node.name) for node in agents for i in node.running()}


def why(answer):
    assert isinstance(answer, operator.Failure)
    return answer.message


def signed(known, **changes):
    """A memory that some loader might have given a node."""
    return SIGNER.sign(msgspec.structs.replace(known, seal=None, **changes))


def placement(generation, plan):
    return {(generation, each.name, host) for each in plan.rings for host in each.hosts}
