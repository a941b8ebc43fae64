"""Designs for moving conversations, on the real gateway core and a ring modelled round by round.

    python -m journal.experiments.moves_rounds chat:4600 chat+linger:4600 --seeds 12

It takes the cases of `bench/simulated_reload.py`, and is about twenty times quicker. More words:

    linger       the old rule: on a busy ring later turns stay for 120 s, and then all move
    at_once      every later turn moves
    late_movers  a turn that has to move gets only the time that the others leave
    borrow       790,000 rows of cache for both generations
    cores        the real head and agent cores after all
    NAME=VALUE   sets a constant of draining.py, histories.py or warming.py

A round lasts 196 ms. Each generation's streams fill whole microbatches, and what is left is cut
into prefill steps of one generation each. Prompts that can be on time go first, by deadline.
"""

import itertools
import math
from collections import OrderedDict
from dataclasses import dataclass

from bench import simulated_reload
from ringserve.gateway import draining, histories, warming
from ringserve.protocol.plan.schema import Ring, Stage
from ringserve.protocol.sessions import Cancel, Ended, Open, RingReport, Tokens
from tests.schedule.model_ring import ModelRing

ROUND, FIXED, ROW, IDLE, MICROBATCH, TRANSIT = 0.196, 8e-3, 40e-6, 9.4e-3, 165, 1.27
WORDS = set()


@dataclass(eq=False)
class Session:
    open: Open
    rows: int
    arrived: float
    due: float
    left: int = 0
    cached: int = 0
    held: int = 0
    rank: int = 0

    @property
    def generation(self):
        return self.open.ring.generation

    @property
    def key(self):
        return self.generation, self.open.conversation


class Rounds(ModelRing):
    def __init__(self, shape, seed):
        self.shape, self.now, self.loads = shape, 0.0, {}
        self._events, self._order = [], itertools.count()
        self.ring, self.cores = Ring("ring", (Stage("h0", 0, 0),)), {}
        self.waiting, self.streams, self.open = [], {1: 0, 2: 0}, {1: 0, 2: 0}
        self.idle, self.idle_rows, self.held, self.systems = OrderedDict(), 0, 0, {}
        self.news = {1: {}, 2: {}}
        self.speed, self.used = 10_000, 0
        self.load(1)
        self._round()

    @property
    def size(self):
        both = "borrow" in WORDS and len(self.states) > 1
        return 790_000 - 72_000 if both else 1_464_000 * len(self.states)

    def say(self, history, *turn):
        tokens = simulated_reload.HexTokenizer().chat(history[:1]).astype("<u4")
        self.systems[tokens[:4].tobytes()] = len(tokens) // 16 * 16
        super_say(self, history, *turn)

    def _call(self, host, event, gateway, message):
        if isinstance(message, Open):
            rows = len(message.tokens) // 4
            each = Session(message, rows, self.now, self.now + 2 + rows / 4000 - message.waited_s)
            self._look_up(each)
            each.rank = 2 * (message.purpose == "warm")
            moves = (
                each.generation == 2 and each.key not in self.idle and (1, each.key[1]) in self.idle
            )
            if "late_movers" in WORDS and moves and not each.rank:
                each.rank = 1
            self.waiting.append(each)
            self.open[each.generation] += 1
            if each.rank < 2:
                self.news[each.generation][message.conversation] = rows
        elif isinstance(message, Cancel):
            for each in [s for s in self.waiting if s.open.session == message.session]:
                self._drop(each)

    def _system(self, each):
        return self.systems.get(each.open.tokens[:16], 0)

    def _look_up(self, each):
        each.cached = min(each.rows - 1, self._system(each) + self.idle.get(each.key, 0)) // 16 * 16
        each.left = each.rows - each.cached

    def _start(self, each):
        needs = each.rows - self._system(each) + each.open.options.max_tokens // 2
        if not each.held and self.held + needs <= self.size:
            self._look_up(each)
            self.idle_rows -= self.idle.pop(each.key, 0)
            each.held = needs
            self.held += needs
        while self.idle and self.held + self.idle_rows > self.size:
            self.idle_rows -= self.idle.popitem(last=False)[1]
        return each.held

    def _release(self, each, rows):
        self.open[each.generation] -= 1
        if each.held:
            self.held -= each.held
            self.idle_rows -= self.idle.pop(each.key, 0)
            self.idle[each.key] = max(0, rows - self._system(each))
            self.idle_rows += self.idle[each.key]

    def _drop(self, each):
        self.waiting.remove(each)
        self._release(each, each.rows - each.left)

    def _round(self):
        streams = self.streams.values()
        decode = sum(math.ceil(n / MICROBATCH) * FIXED + n * ROW for n in streams)
        room = full = max(2 * FIXED, ROUND - decode - IDLE)
        self.waiting.sort(key=lambda s: (s.rank, s.due))
        ahead = 0
        for each in self.waiting[:]:
            if (
                each.rank == 0
                and self.now + (ahead + each.left) / self.speed + TRANSIT - ROUND / 2 > each.due
            ):
                each.rank = 1
            ahead += each.left * (each.rank == 0)
            if each.rank < 2 and not each.held and self.now > each.arrived + 10:
                self._drop(each)
                self._deliver(Ended(each.open.ring, each.open.session, "overloaded", 1))
        self.waiting.sort(key=lambda s: (s.rank, s.due))
        clients = 0
        while room > FIXED + 30 * ROW and (first := next(filter(self._start, self.waiting), None)):
            step = room if room - full / 2 < FIXED + 100 * ROW else full / 2
            rows = most = int((step - FIXED) / ROW)
            for each in [s for s in self.waiting if s.generation == first.generation]:
                if rows and self._start(each):
                    taken = min(each.left, rows)
                    each.left, rows = each.left - taken, rows - taken
                    clients += taken * (each.rank < 2)
                    if not each.left:
                        self.waiting.remove(each)
                        self.after(TRANSIT, self._first_token, each)
            room -= FIXED + (most - rows) * ROW
        both = all(self.open.values())
        self.speed += 0.1 * (max(500, (full - (2 + 0.5 * both) * FIXED) / ROW / ROUND) - self.speed)
        self.used += 0.05 * (clients / ROUND - self.used)
        for generation in self.states:
            report = RingReport(
                self.loads[generation].ring_id("ring"),
                self.now,
                True,
                running=self.open[generation],
                wait_s=sum(s.left for s in self.waiting if s.rank < 2) / self.speed,
                lap_s=ROUND,
                rows_per_s=self.speed,
                spare_rows_per_s=max(0, self.speed - self.used),
                free_cache_rows=max(0, self.size - self.held),
                conversations=tuple(self.news[generation].items()),
            )
            self.news[generation].clear()
            self._deliver(report)
        self.after(ROUND, self._round)

    def _first_token(self, each):
        message, count = each.open, each.open.options.max_tokens
        self._deliver(
            Tokens(
                message.ring,
                [(message.session, 0, 0, b"", int(count == 1))],
                {message.session: each.cached},
            )
        )
        self.streams[each.generation] += 1
        self.after(ROUND * (count - 1), self._last_token, each)

    def _last_token(self, each):
        """The tokens in between go straight into the gateway's draft, to save time."""
        message, count = each.open, each.open.options.max_tokens
        self.streams[each.generation] -= 1
        self._release(each, each.rows + count - 1)
        self.news[each.generation][message.conversation] = each.rows + count - 1
        if message.purpose == "trial":
            self._deliver(Tokens(message.ring, [(message.session, 1, 0, b"", 1)], {}))
        elif count > 1:
            request = self.gateway.answers._sessions[message.session]
            request.draft.tokens.extend([0] * (count - 2))
            self.exchanges[request.arrival.client].last = self.now
            self._deliver(Tokens(message.ring, [(message.session, count - 1, 0, b"", 1)], {}))


super_say = simulated_reload.World.say


class World(simulated_reload.World, Rounds):
    say = Rounds.say

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.gateway.answers.expire = lambda now: None


def run(case, level, seed):
    WORDS.update(case.split("+"))
    for name, _, value in (word.partition("=") for word in WORDS if "=" in word):
        [module] = [each for each in (draining, histories, warming) if hasattr(each, name)]
        setattr(module, name, float(value))
    if WORDS & {"linger", "at_once"}:
        histories.LEAST_ROWS = math.inf
        draining.DRAIN_S = 120 if "linger" in WORDS else 0
        draining.LONG_ANSWER_S = draining.ROOM_SHARE = draining.CACHE_RESERVE = 0
    return simulated_reload.run(
        case, level, seed, simulated_reload.World if "cores" in WORDS else World
    )


if __name__ == "__main__":
    simulated_reload.main(run)
