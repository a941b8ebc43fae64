"""A head and its scheduler on a plain pipeline, with the test as the gateway. Time is simulated.

With a model folder the stages are real slices. Without one they compute nothing, and an answer
ends where the test says.
"""

import heapq
import itertools
import math
from array import array
from collections import deque
from dataclasses import dataclass, field
from random import Random

import numpy as np
from msgspec.structs import replace

from ringserve.backends.answer import Finish, Options
from ringserve.backends.attachments import samplers
from ringserve.backends.registry import backend_for
from ringserve.head import survey
from ringserve.head.core import Head
from ringserve.head.scheduler import Scheduler
from ringserve.host.stage.seals import Seals, seals_bytes
from ringserve.protocol.fence import RingId
from ringserve.protocol.plan.schema import Limits, Ring, Stage
from ringserve.protocol.ring import Alarm, Heartbeat, Lane, Returned, StageCost
from ringserve.protocol.sessions import Ended, Open, Progress, Tokens
from ringserve.rows import ENTRY, HAS_SAMPLER, MAY_END, SAMPLE, cache_blocks

RING = RingId(1, 1, "ring")
TICK_S = 0.25


@dataclass(eq=False)
class Request:
    prompt: list
    options: Options
    arrived: float
    fields: dict
    natural_length: float = math.inf
    retries: int = 0
    """How often the last stage will say that its grammar is not ready."""
    session: int = 0
    tokens: list = field(default_factory=list)
    times: list = field(default_factory=list)
    progress: list = field(default_factory=list)
    advances: list = field(default_factory=list)
    prefill_s: float = 0
    cached: int = 0
    finished: bool = False
    ended: str = ""
    ended_at: float = math.inf

    @property
    def longest_gap(self):
        return max(np.diff(self.times), default=0)

    def longest_standstill(self, now):
        """What a gateway holds against the longest silence."""
        moments = sorted([self.arrived, *self.times, *self.advances])
        return max(np.diff(moments if self.finished else [*moments, now]))

    @property
    def on_time(self):
        return self.finished and self.times[0] <= self.arrived + 2 + len(self.prompt) / 4000

    @property
    def good(self):
        mean_gap = (self.times[-1] - self.times[0]) / len(self.times) if self.times else 0
        return self.on_time and mean_gap <= 0.2 and self.longest_gap <= 2


@dataclass(eq=False)
class Step:
    batches: list
    losses: int
    layers_left: int = 0
    layer_s: float = 0
    began: float = 0
    ends: float = 0

    @property
    def lane(self):
        return self.batches[0][0].lane


class Pipeline:
    def __init__(
        self,
        depth=12,
        step_s=0.008,
        row_s=40e-6,
        folder=None,
        checks=False,
        taken=lambda: b"",
        **limits,
    ):
        self.now = 100.0
        self.limits = Limits(**limits)
        self.random = Random(0)
        self.requests = {}
        self.tables = []
        """Every table that has left the head, if `checks` is on."""
        self.rows_run = 0
        self.stopped = False
        """Stages run nothing while it is set."""
        self.taken = taken
        """What heartbeats say that an older head keeps."""
        self.seals = Seals(bytearray(seals_bytes(cache_blocks(self.limits.cache_rows))))
        """Those of the first stage, which stand for every stage's."""
        self._checks = checks
        self._costs = [StageCost(index, step_s, row_s, 0) for index in range(depth)]
        self._layers = layers = 1 if folder else 8
        stages = tuple(Stage(f"h{n}", n * layers, (n + 1) * layers - 1) for n in range(depth))
        self.head = Head(RING, Ring("ring", stages), self.limits, 1)
        self._scheduler = Scheduler()
        self._slices = [None] * depth
        if folder:
            backend = backend_for(folder)
            self._pin = backend.pin(folder, {})
            blocks = cache_blocks(self.limits.cache_rows)
            self._slices = [
                backend.load(folder, self._pin, stage.layers, blocks=blocks, device="", settings={})
                for stage in stages
            ]
        self._queues = [{lane: deque() for lane in Lane} for _ in stages]
        self._busy = [None] * depth
        self._events = []
        self._order = itertools.count()
        self._sessions = itertools.count(2)
        self._samplers = {}
        self._losses = 0
        self._wake_at = math.inf
        self._tick()
        while not self.head.serving and taken() is not None:
            self.run(TICK_S)

    def ask(self, prompt, max_tokens, natural_length=math.inf, options=None, **fields):
        """`prompt` is ids, or the length of a new one. `fields` are those of `Open`."""
        if isinstance(prompt, int):
            prompt = list(array("I", self.random.randbytes(4 * prompt)))
        options = Options(max_tokens, **options or {})
        request = Request(prompt, options, self.now, {"tenant": "t"} | fields, natural_length)
        self.open(request)
        return request

    def replay(self, rows, max_tokens, **fields):
        """An answer that had its first token on another ring."""
        prompt = list(array("I", self.random.randbytes(4 * rows)))
        request = Request(prompt, Options(max_tokens), self.now, {"tenant": "t"} | fields)
        request.tokens.append(0)
        self.open(request, resumed=True)
        return request

    def offer(self, per_s, seconds, *arguments, **fields):
        """Requests at random times. The list fills as time passes."""
        requests = []
        for _ in range(round(per_s * seconds)):
            at = self.random.uniform(0, seconds)
            self.after(at, lambda: requests.append(self.ask(*arguments, **fields)))
        return requests

    def open(self, request, **fields):
        request.session = next(self._sessions)
        self.requests[request.session] = request
        tokens = array("I", request.prompt + request.tokens).tobytes()
        message = Open(
            RING,
            request.session,
            request.session.to_bytes(16, "little"),
            tokens=tokens,
            options=request.options,
            **{"generated": len(request.tokens)} | request.fields | fields,
        )
        self.head.open(0, message, self.now)
        self._settle()

    def make_urgent(self, request):
        """As if it had waited for as long as it may."""
        work = self.head.work
        work.devices.waiting.make_late(work.sessions[request.session], self.now)

    def break_link(self, down_s=0.05):
        """Lose every batch in flight, wherever it has got to."""
        self._losses += 1
        for queues in self._queues:
            for queue in queues.values():
                queue.clear()
        if epoch := self.head.epoch:
            self.head.alarm(Alarm(RING, epoch.number), self.now)
            self.head.next_heartbeat()
            self.after(down_s, self._heartbeat)

    def break_gateway_link(self):
        self.head.gateway_left(0)
        for request in self.running:
            del self.requests[request.session]
            self.open(request, resumed=True)

    @property
    def running(self):
        return [each for each in self.requests.values() if not (each.finished or each.ended)]

    def after(self, seconds, action, *arguments):
        heapq.heappush(self._events, (self.now + seconds, next(self._order), action, arguments))

    def run(self, seconds):
        until = self.now + seconds
        while self._events[0][0] <= until:
            self.now, _, action, arguments = heapq.heappop(self._events)
            action(*arguments)
            self._settle()
        self.now = until

    def run_dry(self, most_s=5000):
        until = self.now + most_s
        while self.running:
            assert self.now < until, "an answer never ends"
            self.run(TICK_S)

    def _tick(self):
        self.head.tick(TICK_S, self.now)
        self._heartbeat()
        self.after(TICK_S, self._tick)

    def _heartbeat(self):
        heartbeat = Heartbeat(
            RING,
            self.head.next_heartbeat(),
            None,
            busy=any(self._busy) or self.stopped,
            taken=self.taken(),
            flight_fingerprint=self._losses,
            costs=b"".join(cost.pack() for cost in self._costs),
        )
        stamps = survey.NO_STAMPS
        if self.head.wants_survey:
            stamps = self.seals.stamps
            heartbeat = replace(heartbeat, survey=survey.begin(stamps))
        self.after(0.002, lambda: self.head.heartbeat_returned(heartbeat, self.now, stamps))

    def _settle(self):
        if self.head.wants_heartbeat:
            self._heartbeat()
        first = self._busy[0]
        is_free = not ((first and first.lane is Lane.DECODE) or self._queues[0][Lane.DECODE])
        if is_free and not self.stopped:
            may_prefill = not (first or self._queues[0][Lane.PREFILL])
            if new := self._scheduler.next_step([self.head], self.now, may_prefill):
                self._arrive(0, Step([self._filled(*each) for each in new], self._losses))
            elif self.now < (wake_at := self._scheduler.wake_at) != self._wake_at:
                self._wake_at = wake_at
                self.after(wake_at - self.now, lambda: None)
            self._dispatch(0)
        self.head.take_returned_tables()
        for _, message in self.head.out:
            self._deliver(message)
        self.head.out.clear()
        if self._checks:
            self.head.check_invariants()

    def _filled(self, batch, data):
        table = np.frombuffer(data, ENTRY, batch.rows)
        assert len(data) == table.nbytes + batch.attachment_bytes
        assert self.seals.advance(table), "a row does not continue the cache"
        if self._checks:
            self.tables.append(table)
        rows = self._slices[0] and np.empty((batch.rows, self._pin.row_bytes), np.uint8)
        return batch, table, rows, data[table.nbytes :]

    def _arrive(self, index, step):
        """A decode step pauses prefill at the end of its present layer."""
        cost, rows = self._costs[index], sum(batch.rows for batch, *_ in step.batches)
        step.layers_left = self._layers
        step.layer_s = (cost.fixed_s + cost.row_s * rows) / self._layers
        self._queues[index][step.lane].append(step)
        running = self._busy[index]
        if running and running.lane is Lane.PREFILL and step.lane is Lane.DECODE:
            layers = math.ceil((self.now - running.began) / running.layer_s)
            if (ends := running.began + layers * running.layer_s) < running.ends - 1e-9:
                self._end_at(index, running, ends)
        self._dispatch(index)

    def _dispatch(self, index):
        queue = self._queues[index][Lane.DECODE] or self._queues[index][Lane.PREFILL]
        if queue and not self._busy[index]:
            self._busy[index] = step = queue.popleft()
            step.began = self.now
            self._end_at(index, step, self.now + step.layers_left * step.layer_s)

    def _end_at(self, index, step, ends):
        step.ends = ends
        self.after(ends - self.now, self._done, index, step, ends)

    def _done(self, index, step, ends):
        if self._busy[index] is not step or step.ends != ends:
            return
        self._busy[index] = None
        step.layers_left -= round((ends - step.began) / step.layer_s)
        if step.losses == self._losses and step.layers_left:
            self._queues[index][step.lane].appendleft(step)
        elif not step.layers_left:
            self._pass_on(index, step)
        if index or self._queues[0][Lane.DECODE]:  # The head may have a microbatch to send first.
            self._dispatch(index)

    def _pass_on(self, index, step):
        layers, batches = self._slices[index], step.batches
        tokens = layers.run([(table, rows) for _, table, rows, _ in batches]) if layers else None
        if step.losses == self._losses and index + 1 < len(self._busy):
            self._arrive(index + 1, step)
        elif step.losses == self._losses:
            tokens = tokens or [self._sample(table, attached) for _, table, _, attached in batches]
            results = [(b.lane, b.number, t) for (b, *_), t in zip(batches, tokens, strict=True)]
            self.rows_run += sum(batch.rows for batch, *_ in batches)
            self.head.returned(Returned(RING, batches[0][0].epoch, results), self.now)

    def _sample(self, table, attached):
        self._samplers |= {seat: session for session, seat, _ in samplers(attached)}
        tokens = []
        rows = table[table["flags"] & SAMPLE > 0]
        columns = (rows[name].tolist() for name in ("session", "seat", "position", "flags"))
        for number, session, seat, position, flags in zip(
            rows["request"][:, 0].tolist(), *columns, strict=True
        ):
            assert not flags & HAS_SAMPLER or self._samplers[seat] == session, "no sampler came"
            request = self.requests.get(number)
            if request and request.retries:
                request.retries -= 1
                tokens.append((0, b"", Finish.RETRY))
                continue
            ends = request and position + 2 - len(request.prompt) >= request.natural_length
            tokens.append((position, b"", bool(ends and flags & MAY_END)))
        return tokens

    def _deliver(self, message):
        match message:
            case Ended():
                self.requests[message.session].ended = message.reason
                self.requests[message.session].ended_at = self.now
            case Progress():
                for session in message.sessions:
                    self.requests[session].progress.append(self.now)
                for session in message.advancing:
                    self.requests[session].advances.append(self.now)
                for session, prefill_s in message.prefill_s.items():
                    self.requests[session].prefill_s = prefill_s
            case Tokens():
                for session, index, token, _, finish in message.tokens:
                    request = self.requests[session]
                    assert index == len(request.tokens), "a token is repeated or skipped"
                    request.cached = message.cached.get(session, request.cached)
                    request.tokens.append(token)
                    request.times.append(self.now)
                    request.finished = bool(finish)
