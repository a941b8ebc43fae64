"""Compare scheduling policies on a model of one ring, with jitter and no shared clock.

    python schedule_study.py LOADS SEEDS [POLICY ...]
    python schedule_study.py 4800,5200 4 mode=equal mode=convoy mode=convoy,skip=0.2

A policy is a list of `Knobs` fields. This is the prototype from which the product's schedule was
chosen, so it holds the options that lost. Places act only on hints that travel with batches.
"""

import heapq
import itertools
import math
import random
import sys
from collections import deque
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from operator import attrgetter

STAGES, FIXED, ROW, HOP, WIRE = 12, 8.15, 0.04, 0.2, 0.004
WARM, WINDOW, GAP = 150e3, 120e3, 200.0
DUE = attrgetter("due")


@dataclass
class Knobs:
    mode: str = "convoy"  # or equal
    lap: float = 193  # the period aimed at
    margin: float = 2  # of the period over the lap's estimate
    turns: float = 2  # bulk turns in a gap
    more_turns: float = 0  # one more bulk turn while the backlog is under this many gaps
    cut: float = 64  # rows in a bulk batch
    ride: float = 1  # short prompts fill spare room in the cars
    skip: float = -1  # streams with slack give up their car when the backlog is over this many gaps
    bank: float = 0  # the period while there is no backlog
    order: str = "late"  # fifo, deadline, late (deadline, with the late ones last), short
    rescue: float = 0  # extra cars for prompts that only the express lane can bring in on time
    forecast: float = 1  # 0: places take the hint as it left the head
    close: float = 1  # a hole in one convoy delays the next, which closes it
    grace: float = 250  # how long a place waits for an overdue car
    guard: float = 0.3
    jitter: float = 0.1
    reload: float = 0
    loose: float = 1.15


@dataclass(eq=False, slots=True)
class Request:
    arrived: float
    prompt: int
    unsent: int
    answer: int
    turns_left: int
    rng: random.Random
    ring: int
    deadline: float
    tokens: int = 0
    first: float = math.inf
    last: float = math.inf
    due: float = 0
    lane: str = ""
    car: int = -1


@dataclass(slots=True)
class Batch:
    ring: int
    rows: int
    yields: list
    next_ms: float = math.inf
    next_rows: int = 0
    turn_ms: float = 0
    car: tuple = ()


def length(rng, median, sigma, most):
    return max(2, min(most, round(rng.lognormvariate(math.log(median), sigma))))


def cost(rows):
    return FIXED + ROW * rows


class Study:
    def __init__(self, load, seed, knobs):
        self.k, self.now, self.events, self.order = knobs, 0.0, [], itertools.count()
        self.noise = random.Random(seed + 1000)
        self.requests, self.waiting, self.ready = [], [[], []], [[], []]
        self.streams = [{}, {}]
        self.express = [deque() for _ in range(STAGES)]
        self.bulk = [deque() for _ in range(STAGES)]
        self.busy, self.due = [False] * STAGES, [-math.inf] * STAGES
        self.turn_ms = [50.0] * STAGES
        self.cars, self.away, self.start, self.number = deque(), set(), 0.0, 0
        self.counts, self.extra, self.pressure = [0, 0], 3.0, 0.0
        self.period = knobs.lap
        self.size = self.next_size = self.rows_for(self.period)
        self.seen, self.last_bulk = set(), 0
        rng = random.Random(seed)
        self.system = [length(rng, 150, 0.6, 2000) for _ in range(200)]
        self.weights = list(itertools.accumulate(1 / rank for rank in range(1, 201)))
        start = 0.0
        while start < WARM + WINDOW + 60e3:
            start += rng.expovariate(load / 1000 / (1.7 * 176))
            self.at(start, self.converse, random.Random(rng.random()))

    def at(self, time, action, *args):
        heapq.heappush(self.events, (time, next(self.order), action, args))

    def jitter(self):
        stall = self.noise.random() < 0.005
        return self.noise.expovariate(1) * self.k.jitter * (20 if stall else 1)

    # Traffic

    def converse(self, rng):
        which = rng.choices(range(200), cum_weights=self.weights)[0]
        turns = 1 + int(math.log(1 - rng.random()) / math.log(1 - 1 / 1.7))
        ring = int(bool(self.k.reload) and self.now > WARM + 30e3)
        self.ask(rng, self.system[which], (ring, which) in self.seen, turns, ring)
        self.seen.add((ring, which))

    def ask(self, rng, history, cached, turns, ring):
        if self.k.reload and not ring and self.now > WARM + 30e3 + self.k.reload * 1000:
            ring, cached = 1, False
        prompt = history + 2 + length(rng, 200, 1.1, 4000)
        unsent = prompt - history // 16 * 16 * cached
        answer, deadline = length(rng, 130, 0.8, 800), self.now + 2000 + prompt / 4
        request = Request(self.now, prompt, unsent, answer, turns - 1, rng, ring, deadline)
        self.requests.append(request)
        self.waiting[ring].append(request)
        self.work(0)

    def emit(self, batch):
        now = self.now
        if batch.car:
            self.away.discard(batch.car[:3])
            if batch.rows > 0.95 * self.size:
                extra = now - batch.car[3] - self.lap(batch.rows)
                self.extra += 0.02 * (min(extra, 10) - self.extra)
        for r in batch.yields:
            if not r.tokens:
                r.first = r.due = now
                self.streams[r.ring][r] = None
            r.tokens, r.last, r.due = r.tokens + 1, now, min(r.due + GAP, now + 1500)
            if r.tokens < r.answer:
                self.ready[r.ring].append(r)
                continue
            del self.streams[r.ring][r]
            if r.turns_left:
                pause = length(r.rng, 5000, 0.8, 60000)
                self.at(
                    now + pause, self.ask, r.rng, r.prompt + r.answer, True, r.turns_left, r.ring
                )

    # Places

    def work(self, stage):
        if self.busy[stage]:
            return
        turn = self.pick(stage) if stage else getattr(self, self.k.mode)()
        if turn:
            self.busy[stage] = True
            rows = sum(batch.rows for batch in turn)
            self.at(self.now + cost(rows) + self.jitter(), self.finish, stage, turn, rows)

    def room(self, stage):
        """Rows of the next bulk turn: an equal part of the time until the next car is due."""
        left = self.due[stage] - self.now - self.k.guard
        if left < -self.k.grace:
            left = self.turn_ms[stage]
        elif left < cost(16) or self.now > self.due[stage]:
            self.at(self.due[stage] + self.k.grace + 1, self.work, stage)
            return 0
        parts = math.ceil(left / (self.turn_ms[stage] * self.k.loose))
        return (left / parts - FIXED) / ROW + (parts > 1) * self.k.cut / 2

    def pick(self, stage):
        if self.express[stage]:
            batch, due = self.express[stage].popleft()
            self.due[stage], self.turn_ms[stage] = due, batch.turn_ms
            return [batch]
        queue, turn = self.bulk[stage], []
        rows = self.room(stage) if queue else 0
        for batch in list(queue):
            if batch.ring == (turn or queue)[0].ring:
                rows -= batch.rows
                if rows < 0:
                    break
                turn.append(batch)
                queue.remove(batch)
        return turn

    def finish(self, stage, turn, rows):
        self.busy[stage] = False
        if turn[0].car and self.k.forecast:
            turn[0].next_ms = self.due[stage] + cost(turn[0].next_rows) + self.k.jitter - self.now
        wire = WIRE * rows if stage % 2 and stage < STAGES - 1 else 0
        self.at(self.now + HOP + wire + self.jitter(), self.arrive, stage + 1, turn)
        self.work(stage)

    def arrive(self, stage, turn):
        if stage == STAGES:
            for batch in turn:
                self.emit(batch)
        elif turn[0].car:
            self.express[stage].append((turn[0], self.now + turn[0].next_ms))
        else:
            self.bulk[stage].extend(turn)
        self.work(stage % STAGES)

    # The head

    def lap(self, rows):
        return STAGES * (cost(rows) + HOP) + 5 * WIRE * rows

    def rows_for(self, period):
        return int(
            (period - self.k.margin - self.extra - self.lap(0)) / (self.lap(1) - self.lap(0))
        )

    def transit(self):
        return (STAGES / self.k.turns + 0.5) * self.period

    def rank(self, r):
        if self.k.order == "fifo":
            return r.arrived
        if self.k.order == "short":
            return r.arrived + r.unsent
        transit = self.period if self.k.mode == "equal" else self.transit() - 200
        return r.deadline + 3000 * (self.k.order == "late" and r.deadline < self.now + transit)

    def prompts(self, ring, rows, lane, whole=False, among=None):
        """Cut up to `rows` rows from waiting prompts; each piece is (rows, request it ends)."""
        pieces = []
        for r in sorted(self.waiting[ring] if among is None else among, key=self.rank):
            if rows <= 0:
                break
            if r.lane not in ("", lane) or (whole and r.unsent > rows and not r.lane):
                continue
            taken = min(rows, r.unsent)
            r.unsent, r.lane, rows = r.unsent - taken, lane, rows - taken
            pieces.append((taken, None if r.unsent else r))
            if not r.unsent:
                self.waiting[ring].remove(r)
        return pieces

    def car(self, ring, decodes, pieces, name):
        riders, self.ready[ring] = self.ready[ring][:decodes], self.ready[ring][decodes:]
        rows = len(riders) + sum(rows for rows, _ in pieces)
        riders += [r for _, r in pieces if r]
        for r in riders:
            r.car = name[2]
        if not rows:
            return []
        self.away.add(name)
        return [Batch(ring, rows, riders, car=(*name, self.now), turn_ms=self.turn_ms[0])]

    def equal(self):
        if len(self.away) >= STAGES:
            return []
        size = self.rows_for(self.k.lap + self.k.margin)
        decodes = min(size, len(self.ready[0]), len(self.streams[0]) // (STAGES - 1) + 1)
        pieces = self.prompts(0, size - decodes, "express")
        return self.car(0, decodes, pieces, (next(self.order), 0, 0))

    def urgent(self, ring):
        return [
            r
            for r in self.waiting[ring]
            if r.lane == "express"
            or (
                not r.lane
                and self.period < r.deadline - self.now < self.transit()
                and r.unsent < 2 * self.size
            )
        ]

    def plan(self):
        k = self.k
        backlog = sum(r.unsent for queue in self.waiting for r in queue)
        gap = max(FIXED * 4, self.period - sum(self.counts) * cost(self.size))
        gaps = backlog * ROW / gap
        self.pressure = max(gaps, self.pressure * 0.8)
        self.size = self.next_size
        self.period = self.lap(self.size) + self.extra + k.margin
        self.next_size = self.rows_for(k.bank if k.bank and self.pressure < k.skip else k.lap)
        self.next_size = max(self.size - 3, min(self.size + 6, self.next_size))
        self.number += 1
        for ring in (1, 0):
            streams = self.streams[ring]
            count = math.ceil(len(streams) / self.size)
            if 0 <= k.skip <= self.pressure:
                must = [r for r in streams if r.due < self.now + 2 * self.period + cost(self.size)]
                least = max(math.ceil(len(must) / self.size), self.counts[ring] - 1)
                stranded = sum(r.car >= least and r.due < self.now + 2 * self.period for r in must)
                count = min(count, least + (stranded > 10))
            if k.rescue:
                wanted = sum(r.unsent for r in self.urgent(ring))
                count += min(int(k.rescue), math.ceil(wanted / self.size - 0.2))
            self.counts[ring] = count
            self.cars.extend((ring, index) for index in range(count))
        self.start = max(self.start, self.now - 1) + self.period
        turns = k.turns + (gaps < k.more_turns) + (gaps < k.more_turns / 2)
        turns += k.turns * (self.now - self.last_bulk < 1500 and bool(self.streams[1]))
        self.turn_ms[0] = max(
            cost(self.size), (self.period - len(self.cars) * cost(self.size)) / turns
        )
        self.at(self.start, self.work, 0)
        self.due[0] = self.start

    def convoy(self):
        if not self.cars and self.now >= self.start:
            self.plan()
        while self.cars:
            ring, index = self.cars[0]
            if (self.number - 1, ring, index) in self.away and len(self.ready[ring]) < self.size:
                return []
            self.cars.popleft()
            self.ready[ring].sort(key=DUE)
            decodes, pieces = min(self.size, len(self.ready[ring])), []
            if self.k.rescue:
                pieces = self.prompts(ring, self.size - decodes, "express", among=self.urgent(ring))
            spare = self.size - decodes - sum(rows for rows, _ in pieces)
            pieces += self.prompts(ring, spare * int(self.k.ride), "express", whole=True)
            turn = self.car(ring, decodes, pieces, (self.number, ring, index))
            if turn:
                behind = any(car[:2] == (self.number - 1, ring) for car in self.away)
                while self.cars and self.cars[-1][0] == ring and not (behind or self.ready[ring]):
                    self.cars.pop()
                ahead = (index + (not ring) * self.counts[1]) * (cost(self.size) + self.k.jitter)
                closed = self.now - ahead + self.period - self.k.margin
                if self.k.close and closed > self.start:
                    self.start = closed
                    self.at(closed, self.work, 0)
                self.due[0] = self.now + cost(turn[0].rows) if self.cars else self.start
                turn[0].next_ms = self.due[0] - self.now
                turn[0].next_rows = self.size if self.cars else self.next_size
                return turn
        self.due[0] = self.start
        return self.fill()

    def fill(self):
        heads = [min(map(self.rank, queue), default=math.inf) for queue in self.waiting]
        if min(heads) == math.inf:
            return []
        ring, turn, cut = heads.index(min(heads)), [], int(self.k.cut)
        for rows, request in self.prompts(ring, int(self.room(0)), "bulk"):
            while rows:
                if not turn or turn[-1].rows == cut:
                    turn.append(Batch(ring, 0, []))
                taken = min(rows, cut - turn[-1].rows)
                turn[-1].rows, rows = turn[-1].rows + taken, rows - taken
            turn[-1].yields += [request] if request else []
        if turn and not ring:
            self.last_bulk = self.now
        return turn

    def run(self):
        while self.events and self.now < WARM + WINDOW + 170e3:
            self.now, _, action, args = heapq.heappop(self.events)
            action(*args)
        scored = [r for r in self.requests if WARM <= r.arrived < WARM + WINDOW]
        late = [r.first > r.deadline for r in scored]
        slow = [r.tokens < r.answer or r.last - r.first > GAP * (r.answer - 1) for r in scored]
        firsts = sorted(r.first - r.arrived for r in scored)
        good = sum(not (a or b) for a, b in zip(late, slow, strict=True))
        return (
            good / len(scored),
            sum(late) / len(scored),
            sum(slow) / len(scored),
            firsts[len(firsts) // 2],
        )


def run(job):
    policy, load, seed = job
    pairs = (word.split("=") for word in policy.split(","))
    knobs = Knobs(**{name: value if value.isalpha() else float(value) for name, value in pairs})
    return Study(load, seed, knobs).run()


if __name__ == "__main__":
    loads, seeds = [int(word) for word in sys.argv[1].split(",")], range(int(sys.argv[2]))
    with ProcessPoolExecutor(8) as pool:
        results = pool.map(run, itertools.product(sys.argv[3:], loads, seeds))
        for policy, load in itertools.product(sys.argv[3:], loads):
            good, late, slow, first = zip(*itertools.islice(results, len(seeds)), strict=True)
            print(
                f"{policy:50} {load} good {sum(good) / len(good):6.1%} (worst {min(good):6.1%})"
                f" late {sum(late) / len(late):5.1%} slow {sum(slow) / len(slow):5.1%}"
                f" first {sum(first) / len(first):5.0f} ms",
                flush=True,
            )
