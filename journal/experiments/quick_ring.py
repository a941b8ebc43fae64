"""The real head, scheduler and stage policy on a light model of a ring, eight times quicker than
`tests/schedule/model_ring.py`. Batches have no tables, and there are no agents and no gateway.

    python journal/experiments/quick_ring.py SEEDS CASE:LOAD[,LOAD...] ...

A case joins words with +. Workloads: chat (or another mix), streams, azure=PATH, mooncake=PATH.
Others: steady (no reload), quick (hops of 0.4 ms for 1.0), wire=US, and module.CONSTANT=VALUE.
Hops are as measured on shaped hosts. Later turns stay on the old generation for 200 s.
"""

import csv
import heapq
import importlib
import itertools
import json
import math
import os
import statistics
import sys
from array import array
from collections import Counter, deque
from concurrent.futures import ProcessPoolExecutor
from datetime import datetime
from random import Random
from types import SimpleNamespace

from msgspec.structs import replace
from ringserve.host.agent.policy import Policy

from ringserve.backends.answer import Options
from ringserve.head import epoch, survey
from ringserve.head.core import Head
from ringserve.head.schedule.costs import Cost
from ringserve.head.schedule.mixes import MIXES
from ringserve.head.scheduler import Scheduler
from ringserve.host.agent.queue import RoundClock, StageQueue
from ringserve.proof.bench.traffic import ChatTraffic
from ringserve.protocol.fence import RingId
from ringserve.protocol.plan.schema import Limits, Ring, Stage
from ringserve.protocol.ring import Heartbeat, Lane, Returned, StageCost
from ringserve.protocol.sessions import Ended, Open, Tokens
from ringserve.rows import ENTRY
from tests.schedule.model_ring import Request

WARM_S, LOAD_S, STAY_S, SCORED_S = 110, 19, 200, 240
RING = Ring("ring", tuple(Stage(f"h{i // 2}", 8 * i, 8 * i + 7) for i in range(12)))
epoch.table_of = lambda spans: bytes(ENTRY.itemsize * epoch.rows_of(spans))


class Queue(StageQueue):
    def __init__(self, cost):
        self.stage = SimpleNamespace(cost=cost, ring=RING)
        self.lanes = {lane: deque() for lane in Lane}
        self.forecast = RoundClock()


class QuickRing:
    def __init__(self, seed, hops, wire_s):
        self.now, self.rng, self.hops, self.wire_s = 0.0, Random(seed), hops, wire_s
        self.events, self.order = [], itertools.count()
        self.cost = Cost(0.008, 40e-6, 0.00023 * hops)
        self.heads, self.requests, self.steps, self.rows = {}, [None], Counter(), 0
        self.scheduler, self.policy = Scheduler(), Policy()
        self.queues = [{} for _ in range(12)]
        self.busy, self.wake = [False] * 12, [0] * 12
        self.arrives = [[0, 0] for _ in range(13)]
        self.load(1)
        self.tick()
        self.run(3)

    def at(self, time, action, *args):
        heapq.heappush(self.events, (time, next(self.order), action, args))

    def run(self, seconds):
        until = self.now + seconds
        while self.events[0][0] <= until:
            self.now, _, action, args = heapq.heappop(self.events)
            action(*args)

    def load(self, number):
        self.heads[number] = Head(RingId(number, number, "ring"), RING, Limits(), 1)
        for queues in self.queues:
            queues[number] = Queue(self.cost)

    def tick(self):
        links = [self.wire_s * (i % 2 and i < 11) for i in range(12)]
        cost = StageCost(0, 0.008, 40e-6, self.cost.handover_s)
        costs = b"".join(
            StageCost(i, *cost[1:])._replace(link_row_s=s).pack() for i, s in enumerate(links)
        )
        for head in self.heads.values():
            head.tick(0.25, self.now)
            beat = Heartbeat(
                head.id, head.next_heartbeat(), None, busy=True, taken=b"", costs=costs
            )
            if head.wants_survey:
                beat = replace(beat, survey=survey.begin(survey.NO_STAMPS))
            head.heartbeat_returned(beat, self.now)
            self.deliver(head)
        self.at(self.now + 0.25, self.tick)

    def ask(self, tokens, answer, generation, then=None):
        if isinstance(tokens, int):
            tokens = array("I", self.rng.randbytes(4 * tokens))
        self.requests.append(Request(range(len(tokens)), answer, self.now, then))
        head, number = self.heads[generation], len(self.requests) - 1
        options = Options(answer, ignore_eos=True)
        head.open(0, Open(head.id, number, bytes(16), "", tokens.tobytes(), options), self.now)
        self.deliver(head)

    def deliver(self, head):
        now = self.now
        for _, message in head.out:
            if isinstance(message, Ended):
                request = self.requests[message.session]
                request.refused = now
                if request.then:
                    self.at(now + 0.05, request.then, request)
            elif isinstance(message, Tokens):
                for session, index, _, _, finish in message.tokens:
                    request = self.requests[session]
                    if not index:
                        request.first = now
                    elif now - request.last > request.longest_gap:
                        request.longest_gap = now - request.last
                    request.count, request.last = index + 1, now
                    if finish and request.then:
                        self.at(now, request.then, request)
        head.out.clear()
        self.dispatch(0)

    def dispatch(self, index):
        if self.busy[index]:
            return
        if index:
            chooser = self.policy
            choice = chooser.choose(list(self.queues[index].values()), self.now)
            step = choice and choice[1]
        else:
            chooser = self.scheduler
            new = chooser.next_step(list(self.heads.values()), self.now)
            step = [SimpleNamespace(batch=batch, queued_at=0) for batch, _ in new]
        if step:
            self.busy[index] = True
            rows = sum(each.batch.rows for each in step)
            self.at(self.now + self.cost.step(rows) + self.tail(), self.done, index, step, rows)
        elif self.now < chooser.wake_at < math.inf and chooser.wake_at != self.wake[index]:
            self.wake[index] = chooser.wake_at
            self.at(chooser.wake_at, self.dispatch, index)

    def tail(self):
        return self.rng.uniform(0.001, 0.003) if self.rng.random() < 0.05 * self.hops else 0

    def done(self, index, step, rows):
        self.busy[index] = False
        for follows, each in enumerate(reversed(step)):
            each.batch = replace(each.batch, follows=follows)
        decode, last = step[0].batch.lane is Lane.DECODE, self.arrives[index + 1]
        if index == 11:
            self.steps[decode] += 1
            self.rows += rows
            self.at(self.now + 0.0012 * self.hops, self.returned, step)
        elif index % 2 == 0:
            self.arrive(index + 1, step)
        elif decode:
            last[0] += rows * self.wire_s
            last[1] = max(last[1], self.now + 0.0005 * self.hops + self.tail()) + rows * self.wire_s
            self.at(last[1], self.arrive, index + 1, step)
        else:
            last[0] = max(*last, self.now + 0.0005 * self.hops + self.tail())
            for each in step:
                last[0] += each.batch.rows * self.wire_s
                self.at(last[0], self.arrive, index + 1, [each])
        self.dispatch(index)

    def arrive(self, index, step):
        batch = step[0].batch
        for each in step:
            each.queued_at = self.now
        self.queues[index][batch.ring.generation].lanes[batch.lane] += step
        self.dispatch(index)

    def returned(self, step):
        batch = step[0].batch
        head = self.heads[batch.ring.generation]
        results = [
            (
                batch.lane,
                f.number,
                [(0, b"", False)] * sum(e == len(s.tokens) for s, _, e in f.spans),
            )
            for f in itertools.islice(head.epoch.flights[batch.lane], len(step))
        ]
        head.returned(Returned(head.id, batch.epoch, results), self.now)
        head.take_returned_tables()
        self.deliver(head)


def chat(ring, seed, rate, switch, mix):
    traffic, systems, rng = ChatTraffic(seed, MIXES[mix]), {}, Random(-seed - 1)

    def text(words):
        return array("I", rng.randbytes(4 * (words.count(" ") + 3)))

    def ask(turns, history, generation):
        def then(request):
            if turns[1:]:
                said = prompt + array("I", [0] * request.count)
                ring.at(ring.now + turns[1].pause_s, ask, turns[1:], said, generation)

        prompt = history + text(turns[0].user)
        generation = max(generation, 1 + (ring.now > switch + STAY_S))
        ring.ask(prompt, turns[0].answer_tokens, generation, then)

    def start(number):
        talk = traffic.conversation(number)
        ask(talk.turns, systems.setdefault(talk.topic, text(talk.system)), 1 + (ring.now > switch))

    for number, at in enumerate(itertools.takewhile(lambda at: at < 400, traffic.arrivals(rate))):
        ring.at(ring.now + at, start, number)


def streams(ring, count, switch):
    def ask(_):
        ring.ask(rng.randint(256, 768), rng.randint(64, 192), 1 + (ring.now > switch), ask)

    rng = ring.rng
    for _ in range(count):
        ring.at(ring.now + rng.random(), ring.ask, 3, 1 + int(150 * rng.random()), 1, ask)


def trace(ring, percent, switch, words):
    """Replays a trace at a percentage of its own speed, from a place that the seed chooses."""
    if "azure" in words:
        with open(words["azure"]) as file:
            rows = list(csv.reader(file))[1:]
        lines = [
            (datetime.fromisoformat(t[:26]).timestamp(), int(p), int(a), ()) for t, p, a in rows
        ]
    else:
        with open(words["mooncake"]) as file:
            lines = [(t / 1000, *rest) for t, *rest in (json.loads(x).values() for x in file)]

    def ask(rows, answer, blocks):
        tokens = array("I", b"".join(Random(block).randbytes(2048) for block in blocks))[:rows]
        ring.ask(tokens or rows, max(1, answer), 1 + (ring.now > switch))

    lines = lines[ring.rng.randrange(len(lines) // 2) :]
    for at, *line in lines:
        ring.at(ring.now + (at - lines[0][0]) * 100 / percent, ask, *line)


def run(case, load, seed):
    words = dict(word.partition("=")[::2] for word in case.split("+"))
    for name, value in words.items():
        if "." in name:
            module, _, constant = name.rpartition(".")
            module = importlib.import_module(f"ringserve.{module}")
            setattr(module, constant, type(getattr(module, constant))(float(value)))
    ring = QuickRing(seed, 0.4 if "quick" in words else 1, float(words.get("wire", 13.7)) / 1e6)
    began = ring.now + WARM_S
    switch = math.inf if "steady" in words else began + LOAD_S
    ring.at(switch - 3, ring.load, 2)
    if (workload := next(iter(words))) in MIXES:
        chat(ring, seed, load, switch, workload)
    elif workload == "streams":
        streams(ring, load, switch)
    else:
        trace(ring, load, switch, words)
    ring.run(WARM_S)
    ring.steps.clear()
    ring.rows = 0
    ring.run(SCORED_S)
    steps, rows = ring.steps.copy(), ring.rows
    ring.run(15)
    scored = [r for r in ring.requests[1:] if began <= r.arrived < began + SCORED_S]
    # An answer that still runs is not judged on its pace.
    slow = {r for r in scored if r.count == r.answer and (r.gap > 0.2 or r.longest_gap > 2)}
    good = {r for r in scored if not r.late} - slow
    served = [r for r in scored if r.count]

    def share(requests):
        return 100 * statistics.mean([r in good for r in requests] or [1])

    return {
        "offered": sum(r.answer for r in scored) / SCORED_S,
        "good/s": sum(r.answer for r in good) / SCORED_S,
        "good": share(scored),
        "first120": share(r for r in scored if r.arrived < began + 100),
        "worst10": min(
            share(r for r in scored if 0 <= r.arrived - began - at < 10)
            for at in range(0, SCORED_S - 9, 5)
        ),
        "<500": share(r for r in scored if len(r.tokens) < 500),
        "mid": share(r for r in scored if 500 <= len(r.tokens) <= 2000),
        ">2k": share(r for r in scored if len(r.tokens) > 2000),
        ">16k": share(r for r in scored if len(r.tokens) > 16000),
        "slow%": 100 * len(slow) / len(scored),
        "refused": sum(r.refused < math.inf for r in scored),
        "ttft99": statistics.quantiles([r.first - r.arrived for r in served], n=100)[98],
        "gap": 1000 * statistics.median(r.gap for r in served),
        "dec/s": steps[True] / SCORED_S,
        "pre/s": steps[False] / SCORED_S,
        "busy": (steps.total() * 0.8 + rows * 0.004) / SCORED_S,
    }


if __name__ == "__main__":
    first = int(os.environ.get("FIRST_SEED", "1"))
    seeds = range(first, first + int(sys.argv[1]))
    split = (each.split(":") for each in sys.argv[2:])
    cases = [(case, int(load)) for case, loads in split for load in loads.split(",")]
    with ProcessPoolExecutor(3, max_tasks_per_child=1) as pool:
        jobs = iter([pool.submit(run, *case, seed) for case in cases for seed in seeds])
        for case, load in cases:
            runs = [job.result() for job in itertools.islice(jobs, len(seeds))]
            means = (f"{key} {statistics.mean(r[key] for r in runs):.1f}" for key in runs[0])
            print(
                f"{case[-60:]}:{load}", *means, "|", *(f"{r['good']:.1f}" for r in runs), flush=True
            )
