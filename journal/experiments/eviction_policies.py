"""Eviction policies against the optimum, on a cache of whole prefixes with no ring behind it.

    python journal/experiments/eviction_policies.py MOONCAKE_TRACE [POLICY...]

A request pins its blocks while it runs, at 0.18 s a token. Each figure is the rows computed
again, as a percentage of those that no cache could save. journal/decisions/eviction.md has the
results.
"""

import bisect
import heapq
import json
import math
import struct
import sys
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from random import Random

import numpy as np
from ringserve.head.reuse import Reuse

from ringserve.head import reuse as reuses
from ringserve.head.tier.index import Index
from ringserve.proof.bench.traffic import Agent, ChatTraffic

TOKEN_S = 0.18
SAMPLE = 32


def length(text):
    return text.count(" ") + 1


def path(system, system_rows, own, rows, block):
    shared = system_rows // block
    return [hash((system if at < shared else own, at)) for at in range(rows // block)]


def agents(count, seconds=2400):
    """Each request is its start, its end, its blocks and how many of those are its prompt's."""
    for number in range(count):
        agent, now, own = Agent(1, number), number * 0.3, 1000 * number + 1000
        rows = 4000 + length(agent.first.user)
        while now < seconds:
            turn = agent.next_turn()
            own, rows = (own + 1, 4000) if turn.restarts else (own, rows)
            start, prompt = now + turn.pause_s, rows + length(turn.user)
            now, rows = start + 1 + turn.answer_tokens * TOKEN_S, prompt + turn.answer_tokens
            yield start, now, path(agent.topic, 4000, own, rows, 512), prompt // 512


def chat(tokens_per_s, seconds=900):
    traffic = ChatTraffic(1)
    for number, now in enumerate(traffic.arrivals(tokens_per_s)):
        if now > seconds:
            return
        talk = traffic.conversation(number)
        rows = system = length(talk.system)
        for turn in talk.turns:
            start, prompt = now + turn.pause_s, rows + length(turn.user)
            now, rows = start + 1 + turn.answer_tokens * TOKEN_S, prompt + turn.answer_tokens
            yield start, now, path(talk.topic, system, number + 1000, rows, 64), prompt // 64


def mooncake(file, slower=8):
    for entry in map(json.loads, Path(file).read_text().splitlines()):
        start, blocks = entry["timestamp"] / 1000 * slower, entry["hash_ids"]
        yield start, start + 1 + entry["output_length"] * TOKEN_S, blocks, len(blocks)


@dataclass(eq=False)
class Turn:
    blocks: list
    ended: float
    size: int
    number: int = 0
    kind: int = 0
    began: float = 0
    credit: float = 0
    next_uses: list = field(default_factory=list)


class Policy:
    """Follows conversations by a mark: a block that only their next turn is likely to have."""

    def __init__(self, worth=None, mark=0.0):
        self.worth = worth or self.worth
        self.marks, self.where = {}, mark

    def arrived(self, turn, cached, prompt, now):
        found = next((b for b in reversed(turn.blocks[:prompt]) if b in self.marks), None)
        turn.began = now
        if before := self.marks.pop(found, None):
            turn.number, turn.began = before.number + 1, before.began
            self.returned(before, now)
            cached = max(cached, turn.blocks.index(found))
        if prompt:
            at = min(prompt - 1, int(cached + self.where * (prompt - cached)))
            self.marks[turn.blocks[max(0, min(at, prompt - 2)) if before else at]] = turn
        turn.kind = self.kind(turn, prompt - (before.size if before else cached))

    def returned(self, turn, now):
        pass

    def kind(self, turn, new):
        return 0


class Learnt(Policy):
    """The best rate of returns that keeping a turn can earn, from the hazard of its kind by age."""

    AGES = np.append(0, 2 ** (np.arange(31) / 2))

    def __init__(self, kind, weight=lambda turn: 1, mark=0.0):
        super().__init__(mark=mark)
        self.kind, self.weight, self.at = kind, weight, -math.inf
        self.returns = np.zeros((16, len(self.AGES)))
        self.ages = self.AGES.tolist()

    def step(self, age):
        return max(0, bisect.bisect(self.ages, age) - 1)

    def returned(self, turn, now):
        self.returns[turn.kind, self.step(now - turn.ended)] += 1

    def worth(self, turn, now):
        if now > self.at * 1.03 + 2:
            self.learn(now)
        return self.table[turn.kind][self.step(now - turn.ended)] * self.weight(turn), turn.ended

    def learn(self, now):
        self.at, seen = now, self.returns.copy()
        for turn in self.marks.values():
            seen[turn.kind, self.step(now - turn.ended)] += now > turn.ended
        hazard = (self.returns + 0.5) / (seen[:, ::-1].cumsum(1)[:, ::-1] + 10)
        alive = np.cumprod(1 - hazard, 1) / (1 - hazard)
        gain, cost = alive * hazard, alive * np.diff(self.AGES, append=2 * self.AGES[-1])
        steps = range(len(self.AGES))
        rates = [(gain[:, a:].cumsum(1) / cost[:, a:].cumsum(1)).max(1) for a in steps]
        self.table = np.transpose(rates).tolist()


def by_turns(turn, new):
    return min(turn.number.bit_length(), 3)


POLICIES = {
    "lru": lambda: Policy(lambda turn, now: turn.ended),
    "mru": lambda: Policy(lambda turn, now: -turn.ended),
    "random": lambda: Policy(lambda turn, now: 0),
    "fifo": lambda: Policy(lambda turn, now: turn.began),
    "lfu": lambda: Policy(lambda turn, now: (turn.number, turn.ended)),
    "2q": lambda: Policy(lambda turn, now: (4 if turn.number else 1) / (now - turn.ended + 1)),
    "turns/age": lambda: Policy(lambda turn, now: min(1 + turn.number, 8) / (now - turn.ended + 1)),
    "size/age": lambda: Policy(lambda turn, now: (1 + turn.size / 500) / (now - turn.ended + 1)),
    "age": lambda: Learnt(lambda turn, new: 0),
    "age,turns": lambda: Learnt(by_turns),
    "mid-mark": lambda: Learnt(by_turns, mark=0.5),
    "+cost": lambda: Learnt(by_turns, lambda turn: 1 + turn.size / 500),
    "+added": lambda: Learnt(lambda t, new: by_turns(t, new) + 4 * ((new > 3) + (new > 15))),
    "built": lambda: None,
    "optimum": lambda: None,
}


def optimum(requests, room):
    """Belady's rule, block by block."""
    uses = defaultdict(list)
    for start, _, blocks, _ in reversed(requests):
        for block in blocks:
            uses[block].append(start)
    users, running, idle = {}, [], []

    def key(block):
        return -uses[block][-1] if uses[block] else -math.inf

    for start, end, blocks, prompt in requests:
        while running and running[0][0] <= start:
            for at, block in enumerate(heapq.heappop(running)[1]):
                users[block] -= 1
                if not users[block]:
                    heapq.heappush(idle, (key(block), -at, block))
        yield sum(block not in users for block in blocks[:prompt])
        for block in blocks:
            uses[block].pop()
            users[block] = users.get(block, 0) + 1
        heapq.heappush(running, (end, blocks))
        while len(users) > room and idle:
            when, _, block = heapq.heappop(idle)
            if users.get(block) == 0 and when == key(block):
                del users[block]


def play(requests, room, policy):
    """A block stays for as long as some turn claims it. A turn takes over what it hits."""
    claims, running, idle, random = {}, [], [], Random(0)
    tips = {}

    def drop(turn, count):
        for _ in range(min(count, len(turn.blocks))):
            claims[block := turn.blocks.pop()] -= 1
            if not claims[block]:
                del claims[block]

    for number, (start, end, blocks, prompt) in enumerate(requests):
        while running and running[0][0] <= start:
            idle.append(turn := heapq.heappop(running)[2])
            tips[turn.blocks[-1] if turn.blocks else None] = turn
        cached = bisect.bisect_left(blocks, True, 0, prompt, key=lambda b: b not in claims)
        yield prompt - cached
        turn = Turn(list(blocks), end, len(blocks))
        policy.arrived(turn, cached, prompt, start)
        for block in blocks:
            claims[block] = claims.get(block, 0) + 1
        for block in tips.keys() & blocks:
            if (earlier := tips.pop(block)).blocks[-1:] == [block]:
                drop(earlier, 10**9)
        heapq.heappush(running, (end, number, turn))
        while len(claims) > room and idle:
            some = random.sample(range(len(idle)), min(SAMPLE, len(idle)))
            at = next((at for at in some if not idle[at].blocks), None)
            if at is None:
                at = min(some, key=lambda at: policy.worth(idle[at], start))
            drop(victim := idle[at], len(claims) - room)
            if victim.blocks:
                tips[victim.blocks[-1]] = victim
            else:
                idle[at] = idle[-1]
                idle.pop()


def built(requests, room, block):
    """The product's own index of the host tier, in its own blocks of 16 rows."""
    reuse, running, parts = Reuse(), [], block // 16
    index = Index(reuse)
    index.quota = room * parts
    for number, (start, end, blocks, prompt) in enumerate(requests):
        while running and running[0][0] <= start:
            reuse.now, _, *ended = heapq.heappop(running)
            reuse.end(*ended)
        reuse.now, turn = start, reuses.Turn()
        digests = [struct.pack("qq", each, part) for each in blocks for part in range(parts)]
        cached = index.length(digests.__getitem__, prompt * parts)
        yield prompt - cached / parts
        reuse.begin(turn)
        index.extend(digests.__getitem__, len(digests), 0, turn)
        heapq.heappush(running, (end, number, turn, digests[: prompt * parts], cached))


def main(trace, *names):
    cases = [
        ("100 agents", agents(100), 512, (2500, 4000)),
        ("chat", chat(4000), 64, (650, 800, 1000)),
        ("Mooncake", mooncake(trace), 512, (1500, 3000, 6000)),
    ]
    print("", "1000 rows", *(names or POLICIES), sep=" | ")
    for name, requests, block, sizes in cases:
        requests = sorted(requests, key=lambda each: each[0])
        scored = slice(len(requests) // 5, None)
        least = sum(list(optimum(requests, math.inf))[scored])
        for size in sizes:
            room, figures = size * 1000 // block, []
            for each in names or POLICIES:
                policy = POLICIES[each]()
                misses = play(requests, room, policy) if policy else optimum(requests, room)
                misses = built(requests, room, block) if each == "built" else misses
                figures.append(f"{100 * (sum(list(misses)[scored]) / least - 1):.1f}")
            print(name, size, *figures, sep=" | ", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
