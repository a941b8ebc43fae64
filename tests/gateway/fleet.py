"""Real gateway cores over many modelled rings, for counting the later turns that lose their cache.

A ring here is only a queue of prefill rows and a number of streams. It reports as a head does.
"""

import heapq
import itertools
import json
from collections import Counter
from dataclasses import dataclass, field
from random import Random

from msgspec.structs import replace

from ringserve.backends.answer import Finish
from ringserve.gateway.api.request import parse
from ringserve.gateway.conversation import answer_key
from ringserve.gateway.core import TICK_S
from ringserve.gateway.instructions import ToHead
from ringserve.gateway.requests import Arrival
from ringserve.protocol.sessions import Open, RingReport, Tokens, Wrote
from tests.gateway.rig import DRAINING, LIMITS, SERVING, Rig, load, ring_id

ROWS_PER_S = 12_000
GAP_S = 0.18
ANSWER = "an answer " * 200
TURN_AGAIN = 1 - 1 / 1.7


@dataclass
class Ring:
    id: object
    running: int = 0
    news: list = field(default_factory=list)
    written: list = field(default_factory=list)


class Fleet:
    def __init__(self, gateways, rings, system, *, reports_conversations=True):
        self.random, self.now, self.system = Random(1), 100.0, system
        self.names = [f"r{number}" for number in range(rings)]
        self.rings, self.busy_until = {}, Counter()
        self.gateways = [Rig(seed=seed) for seed in range(gateways)]
        self.later_turns = self.lost = self.most_streams = self.longest_wait_s = 0
        self._reports_conversations = reports_conversations
        self._events, self._numbers = [], itertools.count(1)
        self._assign({1: SERVING})
        self._after(0, self._tick)

    def reload(self):
        self._assign({1: DRAINING, 2: SERVING})

    def run(self, seconds, conversations_a_ring=13):
        """Start conversations for so long. 13 a second are about 4,000 tokens/s."""
        at_s, end = 0, self.now + seconds
        while (
            at_s := at_s + self.random.expovariate(conversations_a_ring * len(self.names))
        ) < seconds:
            self._after(
                at_s, self._turn, [{"role": "system", "content": self.system(self.random)}], None
            )
        while self._events[0][0] < end:
            self.now, _, action, arguments = heapq.heappop(self._events)
            action(*arguments)

    def _after(self, delay_s, action, *arguments):
        heapq.heappush(self._events, (self.now + delay_s, next(self._numbers), action, arguments))

    def _assign(self, states):
        loads = [
            load(number, **dict.fromkeys(self.names, state)) for number, state in states.items()
        ]
        for ring in (ring_id(number, name) for number in states for name in self.names):
            self.rings.setdefault(ring, Ring(ring))
        for gateway in self.gateways:
            gateway.now = self.now
            gateway.core.out.clear()
            gateway.reports = dict.fromkeys(self.rings)
            gateway.assign(*loads)
        self._report()

    def _report(self):
        for ring in self.rings.values():
            wait_s = max(0, self.busy_until[ring.id.ring] - self.now)
            report = RingReport(ring.id, self.now, True, running=ring.running, wait_s=wait_s)
            news = tuple(ring.news) if self._reports_conversations else ()
            report = replace(report, lap_s=GAP_S, rows_per_s=ROWS_PER_S, conversations=news)
            report = replace(report, free_cache_rows=LIMITS.cache_rows)
            wrote = Wrote(ring.id, tuple(ring.written))
            ring.news, ring.written = [], []
            for gateway in self.gateways:
                gateway.core.from_head(self.now, ring.id.ring, wrote)
                gateway.core.from_head(self.now, ring.id.ring, report)

    def _tick(self):
        self._report()
        for gateway in self.gateways:
            gateway.core.tick(self.now)
            gateway.core.out.clear()
        self._after(TICK_S, self._tick)

    def _turn(self, history, cached_on):
        random = self.random
        messages = [*history, {"role": "user", "content": random.randbytes(16).hex()}]
        answer_tokens = min(800, 1 + int(random.lognormvariate(4.87, 0.8)))
        ask = parse(
            json.dumps({"messages": messages, "max_tokens": answer_tokens}).encode(), chat=True
        )
        core = random.choice(self.gateways).core
        for name in self.names:
            core.head_drained(self.now, name)
        core.out.clear()
        core.arrived(self.now, Arrival(next(self._numbers), "t", ask, 0.0))
        [opened] = (
            e.message for e in core.out if isinstance(e, ToHead) and isinstance(e.message, Open)
        )
        ring, turns = self.rings[opened.ring], len(messages) // 2
        self.later_turns += cached_on is not None
        self.lost += cached_on not in (None, ring.id)
        rows = min(4000, random.lognormvariate(5.3, 1.1)) + 540 * (turns - 1) * (
            cached_on != ring.id
        )
        start = max(self.now, self.busy_until[ring.id.ring])
        self.busy_until[ring.id.ring] = start + rows / ROWS_PER_S
        self.longest_wait_s = max(self.longest_wait_s, start - self.now)
        ring.running += 1
        ring.news.append((opened.conversation, 540 * turns))
        self.most_streams = max(self.most_streams, ring.running)
        self._after(start - self.now + 1 + answer_tokens * GAP_S, self._end, core, opened, messages)

    def _end(self, core, opened, messages):
        self.rings[opened.ring].running -= 1
        token = opened.session, 0, 1, b"a", Finish.LENGTH
        core.from_head(self.now, opened.ring.ring, Tokens(opened.ring, [token], {}))
        answer = answer_key("t", [tuple(each.values()) for each in messages], ANSWER, "")
        self.rings[opened.ring].written.append(answer)
        if self.random.random() < TURN_AGAIN and len(messages) < 12:
            history = [*messages, {"role": "assistant", "content": ANSWER}]
            self._after(
                min(60, self.random.lognormvariate(1.6, 0.8)), self._turn, history, opened.ring
            )


def one_long_prompt(random):
    return "rules" * 1000


def many_short_prompts(random):
    return f"prompt {int(200 ** random.random())} " * 3
