"""Real agent cores on a model of stages and links, with jitter and a different clock on each host.

Stages compute nothing, but they check that every session's rows reach them in order.
"""

import bisect
import heapq
import itertools
import math
import random
from array import array
from collections import Counter, defaultdict, deque
from dataclasses import dataclass, field

import msgspec
import numpy as np

from ringserve.backends.answer import Options
from ringserve.backends.interface import Pin, Sizes
from ringserve.backends.stand_in.backend import attention
from ringserve.host.agent import instructions as do
from ringserve.host.agent.buffer import Buffer
from ringserve.host.agent.core import TICK_S, AgentCore
from ringserve.host.agent.link import Transmit
from ringserve.host.stage.core import LAYER_SHARE
from ringserve.host.stage.messages import (
    Done,
    Moved,
    NearlyDone,
    NotStarted,
    Ready,
    Resized,
    TierSize,
)
from ringserve.protocol.control import AssignedLoad, Assignment, Load, RingState
from ringserve.protocol.fence import Tombstones
from ringserve.protocol.health import Pulse
from ringserve.protocol.plan.schema import Limits, Plan, Ring, Stage
from ringserve.protocol.ring import LEAD_S, Lane, Returned
from ringserve.protocol.sessions import Ended, Open, Tokens
from ringserve.protocol.tier import MOVE, Direction
from ringserve.rows import ENTRY, PROBE, SAMPLE, SCORE

ROW_BYTES = 16384
RESIZE_S = 0.001
MOVE_S = 0.0003
PIECE_ROWS = 8
"""Of prefill, which a decode batch may find on the wire."""


@dataclass
class Shape:
    layers: tuple = (8,) * 12
    stages_per_host: int = 2
    batch_ms: float = 1
    row_us: float = 5
    read_ns: float = 0
    attend_ns: float = 0
    score_us: float = 0
    """What a scored row adds to the last stage's step."""
    knee_rows: int = 0
    """So many rows of a step are free, as on a GPU that waits for its weights meanwhile."""
    hop_ms: float = 0.2
    wire_us: float = 4
    slow_wire_us: float = 0
    """Of the link in the middle, if it differs."""
    wire_spread: float = 0
    """The sigma of a frame's log-normal time."""
    wire_stall_ms: float = 0
    """One frame in a hundred stalls for up to this long."""
    handover_ms: float = 0.25
    flag_ms: float = 0.1
    pause_ms: float = 0
    """Each host is stopped for this long, `pauses_per_s` times a second on average."""
    pauses_per_s: float = 2
    tick_ms: float = 0
    """After each tick, the head's agent hears nothing for this long."""
    token_us: float = 0
    """What the head takes to judge a token and to make its next row."""
    jitter_ms: float = 0.1
    limits: Limits = field(default_factory=Limits)
    check_order: bool = True
    device_gb: float = 0

    def pin(self, generation):
        layers = sum(self.layers)
        sizes = Sizes(int(self.device_gb * 1e9), (2_900_000_000,) * layers, (65536,) * layers)
        return Pin(
            "",
            "",
            1,
            ROW_BYTES,
            {"": str(generation)},
            sizes=sizes if self.device_gb else msgspec.UNSET,
        )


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


@dataclass(eq=False)
class Turn:
    """A background step in its stage. Its layers are counted only when that matters."""

    host: str
    order: do.RunStep
    done: Done
    """Its answer, with the seconds that it has run."""
    layers_s: list
    """The layers that it has left."""
    free: dict
    """When its stage and its device are next free."""
    ran_at: float
    has_run: bool = False
    is_announced: bool = False
    following: "Turn | None" = None
    forecast: int = 0
    """Counts the forecasts of its end."""


class ModelRing:
    name, piece = "ring", b""
    """The text of every token is `piece`."""

    def __init__(self, shape, seed=0):
        self.shape, self.now, self.rng = shape, 0.0, random.Random(seed)
        self.slowdown = [1.0] * len(shape.layers)
        self.costlier = {}
        """By generation, how many times as long its layers take."""
        self.stalls = {}
        """By stage, or by stage and lane: seconds by which the next step is held up."""
        self.requests, self.loads, self.rows_run = {}, {}, 0
        self.steps = Counter()
        """How many steps each lane has had at the last stage."""
        self._events, self._order, self._tables = [], itertools.count(), {}
        self._link_free, self._position = defaultdict(float), {}
        self._stage_free, self._heard, self._opens = defaultdict(float), defaultdict(float), {0: 0}
        self._prefill, self._prefill_ends = defaultdict(deque), {}
        self._pauses, self._paused = {}, {}
        self._turns, self._unfinished, self._finished = {}, {}, {}
        self._spans = {}
        self._spilled = defaultdict(lambda: np.zeros(shape.limits.tier_blocks, bool))
        ends = list(itertools.accumulate(shape.layers))
        stages = tuple(
            Stage(f"h{index // shape.stages_per_host}", end - count, end - 1)
            for index, (count, end) in enumerate(zip(shape.layers, ends, strict=True))
        )
        self.ring = Ring(self.name, stages)
        self.cores = {host: AgentCore(host, 1, None) for host in self.ring.hosts}
        self._skew = {host: self.rng.uniform(0, 1000) for host in self.cores}
        self.load(1)
        for host, core in self.cores.items():
            self._tick(host)
            for peer in self.cores:
                core.peer_changed(peer, True, 0)
                core.links.opened(peer)
                for outgoing in (False, True):
                    core.row_link_changed(peer, outgoing, True, 0)
        self.cores["h0"].gateway_joined(0, self._skew["h0"])
        while not self.head(1).serving:
            self.run(TICK_S)

    def head(self, generation):
        return next(m.head for m in self.cores["h0"].members if m.id.generation == generation)

    def report(self, generation):
        return self.head(generation).report(True, self.now + self._skew["h0"])

    @property
    def pace(self):
        return self.head(1).work.pace

    @property
    def is_crowded(self):
        return any(each.is_slowed for each in self.head(1).work.tenants)

    def pause(self, host, seconds):
        self._paused[host] = self.now + seconds

    def load(self, generation):
        plan = Plan("model", "/model", (self.ring,), limits=self.shape.limits)
        self.loads[generation] = Load(generation, generation, plan, self.shape.pin(generation))
        loads = tuple(AssignedLoad(x, {self.name: RingState.SERVING}) for x in self.loads.values())
        for host in self.cores:
            self._call(
                host, "assign", Assignment(1, generation, generation, loads, Tombstones(), {})
            )

    def ask(self, tokens, answer, *, generation=1, tenant="", then=None, **fields):
        """`tokens` is a prompt, or the length of a new one. Every token of the answer is 0."""
        if isinstance(tokens, int):
            tokens = array("I", self.rng.randbytes(4 * tokens))
        number = len(self.requests) + 2
        request = self.requests[number] = Request(tokens, answer, self.now, then)
        ring = self.loads[generation].ring_id("ring")
        options = Options(answer + fields.get("generated", 0))
        message = Open(ring, number, bytes(16), tenant, tokens.tobytes(), options, **fields)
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
        for peer in self.cores:
            byte_s = self._row_s(peer) / (ROW_BYTES + ENTRY.itemsize)
            self.cores[host].links.measured(peer, 0, byte_s * self._spread(1 / 3))
        self._call(host, "tick")
        if host == "h0" and self.shape.tick_ms:
            self.pause(host, self.shape.tick_ms / 1000)
        self.after(TICK_S, self._tick, host)

    def _awake(self, host, time):
        """The first time from then at which the host is not stopped."""
        if not self.shape.pause_ms:
            return time
        starts = self._pauses.setdefault(host, [-1])
        while starts[-1] < time:
            starts.append(starts[-1] + self.rng.expovariate(self.shape.pauses_per_s))
        return max(time, starts[bisect.bisect(starts, time) - 1] + self.shape.pause_ms / 1000)

    def _row_s(self, to):
        slow = to == f"h{len(self.cores) // 2}" and self.shape.slow_wire_us
        return (slow or self.shape.wire_us) / 1e6

    def _spread(self, share=1):
        sigma = self.shape.wire_spread * share
        return self.rng.lognormvariate(0, sigma) if sigma else 1

    def _wire_s(self, order):
        wire_s = order.batch.rows * self._row_s(order.host) * self._spread()
        if self.shape.wire_stall_ms and self.rng.random() < 0.01:
            wire_s += self.rng.uniform(0, self.shape.wire_stall_ms / 1000)
        return wire_s

    def _transmit(self, host, order):
        """A decode batch interrupts prefill, after the piece that is on the wire."""
        to = order.host
        if order.batch.lane is Lane.PREFILL:
            self._prefill[to].append(order)
            self._send_prefill(host, to)
            return
        start, wire_s = max(self.now, self._opens[order.flag]), self._wire_s(order)
        if to in self._prefill_ends:
            start += self.rng.uniform(0, PIECE_ROWS * self._row_s(to))
            self._prefill_ends[to] += wire_s
        self._link_free[to] = max(self._link_free[to], start) + wire_s
        self._cross(host, order, self._link_free[to])

    def _send_prefill(self, host, to):
        if self._prefill[to] and to not in self._prefill_ends:
            start = max(self.now, self._link_free[to])
            self._prefill_ends[to] = start + self._wire_s(self._prefill[to][0])
            self._prefill_sent(host, to)

    def _prefill_sent(self, host, to):
        if self.now < self._prefill_ends[to] - 1e-9:
            self.after(self._prefill_ends[to] - self.now, self._prefill_sent, host, to)
        else:
            del self._prefill_ends[to]
            self._cross(host, self._prefill[to].popleft(), self.now)
            self._send_prefill(host, to)

    def _cross(self, host, order, sent_at):
        to, hop_s = order.host, self.shape.hop_ms / 1000
        sent_at = self._awake(host, sent_at)
        self.after(sent_at - self.now, self._sent, host, order)
        whole_at = told_at = self._awake(to, sent_at + hop_s + self._jitter_s())
        buffer, channel = Buffer(order.batch, 0), (to, order.batch.lane)
        if order.batch.lane is Lane.DECODE:
            buffer.flag = self._flag(whole_at)
            told_at = max(self.now + hop_s, whole_at - LEAD_S)
            buffer.batch = msgspec.structs.replace(order.batch, due_s=whole_at - told_at)
        self._call_at(told_at + self._wake_s(), channel, to, "batch_arrived", host, buffer)
        if buffer.flag:
            filled = "rows_arrived", buffer, buffer.flag
            self._call_at(whole_at + self._wake_s(), channel, to, *filled)

    def _sent(self, host, order):
        self.cores[host].links.sent(order.host, order.ticket)
        self._carry_out(host)

    def _call(self, host, event, *args):
        if self.now < self._paused.get(host, 0):
            later = self._paused[host], next(self._order), self._call, (host, event, *args)
            heapq.heappush(self._events, later)
            return
        getattr(self.cores[host], event)(*args, self.now + self._skew[host])
        self._carry_out(host)

    def _carry_out(self, host):
        core = self.cores[host]
        orders = core.out[:]
        core.out.clear()
        for order in orders:
            match order:
                case do.Free() | do.ToPeer(_, Pulse()):
                    pass
                case Transmit():
                    self._transmit(host, order)
                case do.RunStep():
                    self._run_step(host, order)
                case do.Fill(_, buffer, table):
                    batch = buffer.batch
                    self._tables[batch.ring, batch.lane, batch.number] = np.frombuffer(table, ENTRY)
                case do.ToGateway(_, message):
                    self._deliver(message)
                case do.WakeAt(time):
                    wait_s = time - self._skew[host] - self.now + self.rng.uniform(-5e-4, 1e-3)
                    self._call_at(self.now + max(wait_s, 1e-5), None, host, "wake")
                case do.ToPeer(to, message):
                    at = self.now + self.shape.hop_ms / 1000 + self._jitter_s()
                    for *_, tokens in message.batches if isinstance(message, Returned) else ():
                        at += len(tokens) * self.shape.token_us / 1e6
                    self._call_at(at, (host, to), to, "from_peer", host, message)
                case do.StartStage():
                    ring = order.load.ring_id(self.name).unplaced
                    size = 65536 * self.shape.layers[order.index]
                    places = self.shape.limits.tier_blocks
                    tier = TierSize(places, size, size * 44250, True, size / 25e9), Moved()
                    ready = Ready(lacks=order.lacks, tier=tier)
                    self.after(0, self._call, host, "stage_said", ring, order.index, ready)
                case do.KillStage(ring, index):
                    self._turns.pop((host, ring, index), None)
                    self._call_at(self.now, (ring, index), host, "stage_exited", ring, index)
                case do.MoveBlocks(ring, index, move):
                    self._hand_back(self._turns.get((host, ring, index)), self.now)
                    done_at = max(self.now, self._stage_free[ring, index]) + MOVE_S
                    self._stage_free[ring, index] = done_at
                    moved = self._move(self._spilled[ring, index], move)
                    self._call_at(done_at, (ring, index), host, "stage_said", ring, index, moved)
                case do.ResizeCache(ring, index):
                    self._hand_back(self._turns.get((host, ring, index)), self.now)
                    done_at = max(self.now, self._stage_free[ring, index]) + RESIZE_S
                    self._stage_free[ring, index] = done_at
                    self._call_at(
                        done_at, (ring, index), host, "stage_said", ring, index, Resized()
                    )

    def _move(self, held, order):
        places = np.frombuffer(order.moves, MOVE)["place"]
        held[places] = order.direction is not Direction.DROP
        return Moved(len(places), (), np.count_nonzero(held))

    def _work(self, order):
        """A step's answer, and its time on the device."""
        shape, index, tokens, sampling_s = self.shape, order.index, [], 0.0
        batches = [buffer.batch for buffer in order.buffers]
        rows, last = sum(batch.rows for batch in batches), index == len(shape.layers) - 1
        layer_s = shape.batch_ms / 1000 + max(0, rows - shape.knee_rows) * shape.row_us / 1e6
        if shape.read_ns or shape.attend_ns:
            newest, positions = attention([self._tables[b.ring, b.lane, b.number] for b in batches])
            layer_s += (newest * shape.read_ns + positions * shape.attend_ns) / 1e9
        for batch in batches:
            samples = 0
            if last:
                flags = self._tables[batch.ring, batch.lane, batch.number]["flags"]
                samples = np.count_nonzero(flags & SAMPLE)
                sampling_s += int(np.count_nonzero(flags & SCORE)) * shape.score_us / 1e6
            tokens.append([(0, self.piece, False)] * samples)
        layer_s *= self.costlier.get(batches[0].ring.generation, 1)
        seconds = shape.layers[index] * layer_s * self.slowdown[index] + self._jitter_s() / 2
        seconds += sampling_s + self.stalls.pop(index, 0)
        seconds += self.stalls.pop((index, batches[0].lane), 0)
        return Done(0, tokens, sampling_s=sampling_s), seconds

    def _count(self, order):
        """A step is sure to run to its end."""
        if order.index < len(self.shape.layers) - 1:
            return
        self.steps[order.buffers[0].batch.lane] += 1
        for batch in (buffer.batch for buffer in order.buffers):
            self.rows_run += batch.rows
            table = self._tables.pop((batch.ring, batch.lane, batch.number))
            if self.shape.check_order and not table["flags"][0] & PROBE:
                for session, position in table[["session", "position"]].tolist():
                    assert self._position.get(session, position) == position, "a row overtook"
                    self._position[session] = position + 1

    def _run_step(self, host, order):
        """The end of each layer of a background step needs the host to be awake."""
        shape, stage, free = self.shape, (order.ring, order.index), self._stage_free
        if order.resumes:
            done, layers_s = self._unfinished.pop((order.buffers[0].batch.ring, order.index))
        else:
            done, seconds = self._work(order)
            layers_s = [seconds / shape.layers[order.index]] * shape.layers[order.index]
        seen_at = self._awake(host, self.now + self._wake_s())
        if order.background:
            turn = Turn(host, order, done, layers_s, free, seen_at)
            if before := self._turns.get((host, *stage)):
                before.following = turn
            else:
                self._begin(turn)
            return
        due_at = order.rows_due_at and order.rows_due_at - self._skew[host]
        waits = [self._opens[flag] for flag in order.after]
        for other in list(self._turns.values()) if order.stops else ():
            if any(other.order.background is each for each in order.stops):
                self._hand_back(other, self.now, due_at)
        if order.stops:
            waits.append(free[order.index])
        if turn := self._turns.get((host, *stage)):
            is_starved = max(seen_at, free[stage]) > turn.ran_at + turn.order.starved_s
            self._run_layers(turn, seen_at, math.inf if is_starved else due_at)
        self._count(order)
        flag_s = min(shape.flag_ms, shape.handover_ms) / 1000
        start = self._awake(host, max(seen_at, max([free[stage], *waits]) + flag_s))
        assert start >= free[order.index], "two generations ran at once"
        end = free[stage] = free[order.index] = self._awake(host, start + sum(layers_s))
        self._occupy(order, start, end)
        if 0 < order.notice_s < sum(layers_s):
            at = start + order.notice_s + self._wake_s()
            self._call_at(at, stage, host, "stage_said", *stage, NearlyDone(self._flag(end)))
        done = msgspec.structs.replace(done, seconds=done.seconds + end - start)
        self._call_at(end + self._wake_s(), stage, host, "stage_said", *stage, done)
        if turn := self._turns.get((host, *stage)):
            self._forecast_end(turn)

    def _begin(self, turn):
        stage, follows = (turn.order.ring, turn.order.index), turn.order.follows
        self._turns[turn.host, *stage] = turn
        turn.ran_at = turn.free[stage] = max(turn.free[stage], turn.ran_at)
        if follows and follows is not self._finished.get(stage):
            self._hand_back(turn, 0)
        else:
            self._forecast_end(turn)

    def _occupy(self, order, start, end):
        """A background step's layers are counted late, so spans may come in any order."""
        spans = self._spans.setdefault(order.index, deque(maxlen=32))
        for ring, began, ended in spans:
            is_apart = min(end, ended) - max(start, began) < 1e-9
            assert ring == order.ring or is_apart, "two generations ran at once"
        spans.append((order.ring, start, end))

    def _run_layers(self, turn, until, due_at=0):
        """Those that begin before `until`, or fit before `due_at`. The last answers the step."""
        stage = turn.order.ring, turn.order.index
        while turn.layers_s:
            start, layer_s = turn.free[stage], turn.layers_s[0]
            if start >= until and start + (LAYER_SHARE * layer_s if turn.has_run else 1) > due_at:
                return
            if self._announces(turn, turn.done.seconds + layer_s) and turn.done.seconds:
                turn.is_announced = True
                said = "stage_said", *stage, NearlyDone(0, is_background=True)
                self._call_at(max(self.now, start) + self._wake_s(), stage, turn.host, *said)
            end = self._awake(turn.host, start + turn.layers_s.pop(0))
            self._occupy(turn.order, start, end)
            turn.free[stage] = turn.free[stage[1]] = turn.ran_at = end
            turn.done = msgspec.structs.replace(turn.done, seconds=turn.done.seconds + end - start)
            turn.has_run = True
        self._count(turn.order)
        self._finished[stage] = turn.order.background
        self._answer(turn, turn.done)

    def _announces(self, turn, seconds):
        return 0 < turn.order.notice_s < seconds and not turn.is_announced

    def _forecast_end(self, turn):
        def look(forecast):
            stage = turn.order.ring, turn.order.index
            if forecast == turn.forecast and self._turns.get((turn.host, *stage)) is turn:
                self._run_layers(turn, self.now + 1e-9)
                if turn.layers_s:
                    self._forecast_end(turn)

        turn.forecast += 1
        ends = itertools.accumulate(turn.layers_s[:-1])
        quiet = (end for end in ends if not self._announces(turn, turn.done.seconds + end))
        heard_of_at = turn.free[turn.order.ring, turn.order.index] + max(quiet, default=0)
        self.after(max(0, heard_of_at - self.now), look, turn.forecast)

    def _hand_back(self, turn, until, due_at=0):
        if turn:
            self._run_layers(turn, until, due_at)
        if turn and turn.layers_s:
            order = turn.order
            if turn.has_run or order.resumes:
                key = order.buffers[0].batch.ring, order.index
                self._unfinished[key] = turn.done, turn.layers_s
            self._answer(turn, Done(0, [], paused=True) if turn.has_run else NotStarted())
        elif turn:
            self._hand_back(turn.following, until, due_at)

    def _answer(self, turn, answer):
        stage = turn.order.ring, turn.order.index
        del self._turns[turn.host, *stage]
        at = max(self.now, turn.free[stage]) + self._wake_s()
        answer = msgspec.structs.replace(answer, is_background=True)
        self._call_at(at, stage, turn.host, "stage_said", *stage, answer)
        if turn.following:
            self._begin(turn.following)

    def _flag(self, set_at):
        self._opens[flag := len(self._opens) + 1] = set_at
        return flag

    def _wake_s(self):
        return self.shape.handover_ms / 2000 + self._jitter_s() / 2

    def _call_at(self, time, channel, host, *call):
        """What comes over one channel stays in order."""
        time = self._awake(host, time)
        if channel:
            self._heard[channel] = time = max(time, self._heard[channel] + 1e-9)
        self.after(time - self.now, self._call, host, *call)

    def _deliver(self, message):
        if isinstance(message, Ended):
            assert message.reason == "overloaded", msgspec.structs.asdict(message)
            self.requests[message.session].refused = self.now
        elif isinstance(message, Tokens):
            now = self.now
            for session, _, _, _, finish, *_ in message.tokens:
                request = self.requests[session]
                if not request.count:
                    request.first = now
                elif now - request.last > request.longest_gap:
                    request.longest_gap = now - request.last
                request.count, request.last = request.count + 1, now
                if finish and request.then:
                    self.after(0, request.then, request)


def offer(ring, per_s, seconds, prompt, answer, **options):
    """Requests at even intervals. The list fills as time passes."""
    requests = []
    for number in range(int(per_s * seconds)):
        ring.after(number / per_s, lambda: requests.append(ring.ask(prompt, answer, **options)))
    return requests
