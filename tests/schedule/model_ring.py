"""Real agent cores on a model of stages and links, with jitter and a different clock on each host.

Stages compute nothing, but they check that every session's rows reach them in order.
"""

import heapq
import itertools
import math
import random
from array import array
from collections import Counter, defaultdict
from dataclasses import dataclass, field

import msgspec
import numpy as np

from ringserve.agent import instructions as do
from ringserve.agent.core import TICK_S, AgentCore
from ringserve.agent.link_cost import LinkCost
from ringserve.answer import Options
from ringserve.backends.interface import Pin
from ringserve.plan.schema import Limits, Plan, Ring, Stage
from ringserve.protocol.control import AssignedLoad, Assignment, Load, RingState
from ringserve.protocol.fence import Tombstones
from ringserve.protocol.ring import LEAD_S, Route
from ringserve.protocol.sessions import Ended, Open, Tokens
from ringserve.rows import ENTRY, PROBE, SAMPLE
from ringserve.stage.messages import Done, NearlyDone, Ready


@dataclass
class Shape:
    layers: tuple = (8,) * 12
    stages_per_host: int = 2
    batch_ms: float = 1
    row_us: float = 5
    hop_ms: float = 0.2
    wire_us: float = 4
    wire_spread: float = 0
    """The sigma of a frame's log-normal time."""
    wire_stall_ms: float = 0
    """One frame in a hundred stalls for up to this long."""
    handover_ms: float = 0.25
    gate_ms: float = 0.15
    shared_wire: bool = True
    """The two lanes wait for each other, as on a network and not as inside one kernel."""
    jitter_ms: float = 0.1
    limits: Limits = field(default_factory=Limits)
    check_order: bool = True


@dataclass(eq=False)
class Request:
    tokens: array
    answer: int
    arrived: float
    then: object = None
    count: int = 0
    first: float = math.inf
    last: float = math.inf
    longest_gap: float = 0
    refused: float = math.inf

    @property
    def late(self):
        return self.first > self.arrived + 2 + len(self.tokens) / 4000

    @property
    def gap(self):
        return (self.last - self.first) / max(1, self.count - 1) if self.count else math.inf

    @property
    def good(self):
        whole = self.count == self.answer
        return whole and not self.late and self.gap <= 0.2 and self.longest_gap <= 2


class ModelRing:
    def __init__(self, shape, seed=0):
        self.shape, self.now, self.rng = shape, 0.0, random.Random(seed)
        self.slowdown = [1.0] * len(shape.layers)
        self.stalls = {}
        """Seconds by which a stage's next turn is held up."""
        self.requests, self.loads, self.rows_run = {}, {}, 0
        self.turns = Counter()
        """How many turns each lane has had at the last stage."""
        self._events, self._order, self._tables = [], itertools.count(), {}
        self._link_free, self._position = defaultdict(float), {}
        self._stage_free, self._heard, self._opens = defaultdict(float), defaultdict(float), {0: 0}
        self._links = defaultdict(LinkCost)
        ends = list(itertools.accumulate(shape.layers))
        stages = tuple(
            Stage(f"h{index // shape.stages_per_host}", end - count, end - 1)
            for index, (count, end) in enumerate(zip(shape.layers, ends, strict=True))
        )
        self.ring = Ring("ring", stages)
        self.cores = {host: AgentCore(host, 1, None) for host in self.ring.hosts}
        self._skew = {host: self.rng.uniform(0, 1000) for host in self.cores}
        self.load(1)
        for host, core in self.cores.items():
            self._tick(host)
            for peer in self.cores:
                core.peer_changed(peer, True, 0)
        self.cores["h0"].gateway_joined(0, self._skew["h0"])
        while not self.head(1).pace:
            self.run(TICK_S)

    def head(self, generation):
        return self.cores["h0"].members[generation, "ring"].head

    def load(self, generation):
        plan = Plan("model", "/model", (self.ring,), limits=self.shape.limits)
        self.loads[generation] = Load(generation, generation, plan, Pin("", "", 1, 1, {}))
        loads = tuple(AssignedLoad(x, {"ring": RingState.SERVING}) for x in self.loads.values())
        for host, core in self.cores.items():
            self._call(
                host, "assign", Assignment(1, generation, generation, loads, Tombstones(), {})
            )
            for route in sorted(core.members[generation, "ring"].routes, key=repr):
                self._call(host, "route_changed", route, True)

    def ask(self, tokens, answer, *, generation=1, tenant="", generated=0, then=None):
        """`tokens` is a prompt, or the length of a new one. Every token of the answer is 0."""
        if isinstance(tokens, int):
            tokens = array("I", self.rng.randbytes(4 * tokens))
        number = len(self.requests) + 2
        request = self.requests[number] = Request(tokens, answer, self.now, then)
        ring, options = self.loads[generation].ring_id("ring"), Options(answer + generated)
        message = Open(ring, number, bytes(16), tenant, tokens.tobytes(), options, generated)
        self._call("h0", "from_gateway", 0, message)
        return request

    def after(self, seconds, action, *args):
        heapq.heappush(self._events, (self.now + seconds, next(self._order), action, args))

    def run(self, seconds):
        until = self.now + seconds
        while self._events[0][0] <= until:
            self.now, _, action, args = heapq.heappop(self._events)
            action(*args)
        self.now = until

    def _jitter_s(self):
        stall = 20 if self.rng.random() < 0.005 else 1
        return self.rng.expovariate(1000) * self.shape.jitter_ms * stall

    def _tick(self, host):
        self._call(host, "current", self.now + self._skew[host])
        self._call(host, "tick")
        self.after(TICK_S, self._tick, host)

    def _carry(self, link, wire_s, ready_at):
        """Links keep their order, and carry one thing at a time. Return when it has arrived."""
        start = max(self._link_free[link], ready_at + self.shape.hop_ms / 1000 + self._jitter_s())
        self._link_free[link] = start + wire_s + 1e-7
        return self._link_free[link]

    def _forward(self, batch):
        route, host = Route(batch.ring, batch.stage, batch.lane), self.ring.stages[batch.stage].host
        wire_s = batch.rows * self.shape.wire_us / 1e6
        if self.shape.wire_spread:
            wire_s *= self.rng.lognormvariate(0, self.shape.wire_spread)
        if self.shape.wire_stall_ms and self.rng.random() < 0.01:
            wire_s += self.rng.uniform(0, self.shape.wire_stall_ms / 1000)
        cost = self._links[batch.ring, batch.stage]
        batch.link_row_s = cost.row_s
        cost.observe(batch.rows, batch.rows * 16384, wire_s + self._wake_s())
        link = batch.stage if self.shape.shared_wire else route
        whole_at = told_at = self._carry(link, wire_s, max(self.now, self._opens[batch.gate]))
        if batch.gate:
            batch.gate = self._gate(whole_at)
            told_at = max(self.now + self.shape.hop_ms / 1000, whole_at - LEAD_S)
        self._call_at(told_at + self._wake_s(), route, host, "batch_arrived", route, batch)
        if batch.gate:
            self._call_at(whole_at + self._wake_s(), route, host, "rows_arrived", batch, batch.gate)

    def _call(self, host, event, *args):
        core = self.cores[host]
        getattr(core, event)(*args, self.now + self._skew[host])
        orders = core.out[:]
        core.out.clear()
        for order in orders:
            match order:
                case do.Forward(batch):
                    self._forward(msgspec.structs.replace(batch))
                case do.RunTurn():
                    self._run_turn(host, order)
                case do.Fill(batch, table):
                    self._tables[batch.ring, batch.lane, batch.number] = np.frombuffer(table, ENTRY)
                case do.ToGateway(_, message):
                    self._deliver(message)
                case do.WakeAt(time):
                    wait_s = time - self._skew[host] - self.now + self.rng.uniform(-5e-4, 1e-3)
                    self.after(max(wait_s, 1e-5), self._call, host, "wake")
                case do.ToPeer(to, message):
                    at = self._carry((host, to), 0, self.now)
                    self._call_at(at, (host, to), to, "from_peer", host, message)
                case do.StartStage(load, _, index):
                    self.after(
                        0, self._call, host, "stage_said", load.ring_id("ring"), index, Ready()
                    )

    def _run_turn(self, host, order):
        shape, index, tokens = self.shape, order.index, []
        rows, last = sum(batch.rows for batch in order.batches), index == len(shape.layers) - 1
        for batch in order.batches:
            take = self._tables.pop if last else self._tables.get
            table = take((batch.ring, batch.lane, batch.number))
            if shape.check_order and last and not table["flags"][0] & PROBE:
                for session, position in table[["session", "position"]].tolist():
                    assert self._position.get(session, position) == position, "a row overtook"
                    self._position[session] = position + 1
            samples = np.count_nonzero(table["flags"] & SAMPLE) if last else 0
            tokens.append([(0, b"", False)] * samples)
        if last:
            self.rows_run += rows
            self.turns[order.batches[0].lane] += 1
        layer_s = shape.batch_ms / 1000 + rows * shape.row_us / 1e6
        seconds = shape.layers[index] * layer_s * self.slowdown[index] + self._jitter_s() / 2
        seconds += self.stalls.pop(index, 0)
        stage, gate_s = (order.ring, index), min(shape.gate_ms, shape.handover_ms) / 1000
        waits = self._stage_free[stage], *(self._opens[gate] for gate in order.after)
        start = max(self.now + self._wake_s(), max(waits) + gate_s)
        assert start >= self._stage_free[index], "two generations ran at once"
        self._stage_free[stage] = self._stage_free[index] = end = start + seconds
        said = stage, host, "stage_said", *stage
        if 0 < order.notice_s < seconds:
            notice = NearlyDone(self._gate(end))
            self._call_at(start + order.notice_s + self._wake_s(), *said, notice)
        self._call_at(end + self._wake_s(), *said, Done(seconds, tokens))

    def _gate(self, opens_at):
        self._opens[gate := len(self._opens) + 1] = opens_at
        return gate

    def _wake_s(self):
        return self.shape.handover_ms / 2000 + self._jitter_s() / 2

    def _call_at(self, time, channel, *call):
        """What comes over one channel stays in order."""
        self._heard[channel] = time = max(time, self._heard[channel] + 1e-9)
        self.after(time - self.now, self._call, *call)

    def _deliver(self, message):
        if isinstance(message, Ended):
            assert message.reason == "overloaded", msgspec.structs.asdict(message)
            self.requests[message.session].refused = self.now
        elif isinstance(message, Tokens):
            now = self.now
            for session, _, _, _, finish in message.tokens:
                request = self.requests[session]
                if not request.count:
                    request.first = now
                elif now - request.last > request.longest_gap:
                    request.longest_gap = now - request.last
                request.count, request.last = request.count + 1, now
                if finish and request.then:
                    self.after(0, request.then, request)
