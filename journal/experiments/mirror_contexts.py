"""The head's real `Mirror` under modelled traffic: what is left to replay when a host is lost.

Run it with PYTHONPATH at another commit's source to compare. A row costs 40 us, plus attention.
"""

import itertools
import math
from collections import Counter
from random import Random
from statistics import mean
from types import SimpleNamespace as Fake

from msgspec.structs import replace

from ringserve.head import mirroring

TICK_S, TOKEN_S = 0.5, 0.17
TIMES_S = range(150, 401, 10)


def draw(random, median, sigma, most):
    return min(most, median * math.exp(random.gauss(0, sigma)))


def agents(r):
    """A conversation's turns: the rows added, the answer and the pause after it."""
    added = draw(r, 27000, 0.6, 100000)
    while True:
        pause = draw(r, 2, 1.5, 180) if r.random() < 0.8 else draw(r, 86, 0.8, 600)
        yield added, draw(r, 60, 0.8, 800), pause
        added = draw(r, 600, 1, 16000)


def busy_agents(r):
    yield r.uniform(8000, 28000), 2, 2
    while True:
        yield draw(r, 250, 0.6, 800), draw(r, 90, 0.5, 300), r.uniform(1, 3)


def chat(r):
    yield draw(r, 400, 1, 8000), draw(r, 200, 0.9, 2000), draw(r, 10, 0.8, 120)
    while r.random() < 0.55:
        yield draw(r, 60, 1, 2000), draw(r, 200, 0.9, 2000), draw(r, 10, 0.8, 120)


def recompute_s(start, end):
    return 40e-6 * (end - start) + 0.32e-9 * (end**2 - start**2) / 2


def run(module, mix, count, seed):
    random, numbers, used = Random(seed), itertools.count(1), Counter()
    cache = Fake(is_used=lambda block, _: used[block] > 0, writers=Counter())
    is_new = len(module.Room._fields) > 4
    mirror = module.Mirror(*(cache, "h7")[: 1 + is_new])
    room = module.Room(*(590_000 // 16, 1.2e9, 0, 0, recompute_s)[: 4 + is_new])
    users = [Fake(turns=iter(()), due=random.uniform(0, 10), session=None) for _ in range(count)]
    for tick in range(int(TIMES_S[-1] / TICK_S) + 1):
        now = tick * TICK_S
        for user in users:
            if session := user.session:
                session.ending.count += TICK_S / TOKEN_S
                if session.ending.count >= session.request.options.max_tokens:
                    used.subtract(session.blocks)
                    user.session, user.due = None, now + user.pause
                    continue
                user.rows += TICK_S / TOKEN_S
            elif now >= user.due:
                if not (turn := next(user.turns, None)):
                    user.turns, user.blocks, user.rows = mix(random), [], 0
                added, answer, user.pause = turn or next(user.turns)
                user.rows, user.blocks = user.rows + added, list(user.blocks)
                used.update(user.blocks)
                session = user.session = Fake(
                    started=True, serial=next(numbers), blocks=user.blocks, opened_at=now,
                    digest=lambda index: b"1", ending=Fake(count=0),
                    request=Fake(options=Fake(max_tokens=answer, ignore_eos=True)),
                )  # fmt: skip
            if session:
                new = list(itertools.islice(numbers, int(user.rows // 16) - len(user.blocks)))
                user.blocks += new
                used.update(new)
                session.shared_blocks, session.tokens = len(user.blocks), range(int(user.rows))
        sessions = [user.session for user in users if user.session]
        if order := mirror.order(sessions, room, now):
            mirror.answered(replace(order, ring_bytes=16 * 393216, host_bytes=16 * 65536))
        if now in TIMES_S:
            held = (len([*itertools.takewhile(mirror._held.get, s.blocks)]) for s in sessions)
            pairs = zip(held, sessions, strict=True)
            yield sum(recompute_s(16 * blocks, len(each.tokens)) for blocks, each in pairs)


def show(module):
    for mix, count in (agents, 60), (busy_agents, 60), (chat, 550):
        runs = [mean(run(module, mix, count, seed)) for seed in range(4)]
        print(mix.__name__, round(mean(runs), 1), end="; ")
    print()


if __name__ == "__main__":
    show(mirroring)
