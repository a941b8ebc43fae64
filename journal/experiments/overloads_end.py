"""Closed loops and losses on `quick_ring.py`. Both need the cost model of commit c23142a.

    python journal/experiments/overloads_end.py SEEDS CASE ...

A case is `loops,CLIENTS,SLOWER,CROWD` (all start at once and retry after 1 s; CROWD more come for
10 s), or `loss,TOKENS_PER_S,DOWN_S,LOSSES,SLOWER` (30 s apart; the whole cache is replayed).
TRACE=1 prints a line every 2 s.
"""

import math
import os
import statistics
import sys
from array import array
from concurrent.futures import ProcessPoolExecutor

from msgspec.structs import replace
from quick_ring import QuickRing, chat

from ringserve.backends.answer import Options
from ringserve.protocol.sessions import Open


class Ring(QuickRing):
    held = None

    def ask(self, tokens, answer, generation, then=None):
        head = self.heads[max(self.heads)]
        if self.held is not None:
            head.open = lambda _, message, now: self.held.append((message, now))
        super().ask(tokens, answer, max(self.heads), then)
        vars(head).pop("open", None)

    def lose(self, down_s):
        number = max(self.heads)
        work, self.held = self.heads[number].work, []
        for session in list(work.sessions.values()):
            request = self.requests[session.id]
            options = Options(request.answer, ignore_eos=True)
            tokens = array("I", session.tokens).tobytes()
            message = Open(self.heads[number].id, session.id, bytes(16), "", tokens, options)
            since = request.last if request.count else request.arrived
            self.held.append((replace(message, generated=request.count), since))
            work.close(session)
        self.run(down_s - 3)
        self.load(number + 1)
        self.run(3)
        del self.heads[number]
        head, held, self.held = self.heads[number + 1], self.held, None
        for message, since in held:
            again = replace(message, ring=head.id, resumed=True, waited_s=self.now - since)
            head.open(0, again, self.now)
        self.deliver(head)

    def trace(self):
        work = self.heads[max(self.heads)].work
        if work:
            refused = sum(self.now - 2 < r.refused < math.inf for r in self.requests[1:])
            print(
                f"{self.now:.0f} s: sessions {len(work.sessions)} streams {work.queues.streams}",
                f"rows {work.waiting.rows} room {work.capacity.prefill_rows_per_s:.0f}",
                f"gap {work.capacity.inter_token_s:.3f} refused {refused}",
            )
        self.at(self.now + 2, self.trace)


def loops(seed, clients, slower, crowd):
    def client(until):
        def ask(last=None):
            if last and last.refused < math.inf:
                ring.at(ring.now + 1, ask)
            elif ring.now < until:
                ring.ask(ring.rng.randint(256, 768), ring.rng.randint(64, 192), 1, ask)

        return ask

    ring = start(seed, slower)
    for _ in range(int(clients)):
        ring.at(ring.now + ring.rng.random() * float(os.environ.get("RAMP", "1")), client(math.inf))
    for _ in range(int(crowd)):
        ring.at(70 + ring.rng.random(), client(80))
    ring.run(240)
    refused = [r.refused for r in ring.requests[1:] if r.refused < math.inf]
    tokens = sum(r.count for r in ring.requests[1:] if r.last > 123 and r.count == r.answer) / 120
    span = f"{min(refused):.0f}-{max(refused):.0f} s" if refused else ""
    return f"{tokens:.0f}/s refused {len(refused)} {span}"


def loss(seed, rate, down_s, losses, slower):
    ring = start(seed, slower)
    chat(ring, seed, rate, math.inf, "chat")
    ring.run(75)
    for _ in range(int(losses)):
        at = ring.now
        ring.lose(down_s)
        ring.run(30 - down_s)
    ring.run(100)

    def good(r):
        return not r.late and r.gap <= 0.2 and r.longest_gap <= 2

    requests = ring.requests[1:]
    shares = [
        statistics.mean(good(r) for r in requests if 0 <= r.arrived - at - s < 5)
        for s in range(0, 100, 5)
    ]
    trouble = max((5 + 5 * n for n, share in enumerate(shares) if share < 0.95), default=0)
    refused = sum(r.refused < math.inf for r in requests)
    return f"trouble {trouble} refused {refused} " + " ".join(f"{100 * s:.0f}" for s in shares)


def start(seed, slower):
    ring = Ring(seed, slower, 13.7e-6)
    if os.environ.get("TRACE"):
        ring.trace()
    return ring


def run(case, seed):
    name, *numbers = case.split(",")
    return f"{case} seed {seed}: " + {"loops": loops, "loss": loss}[name](
        seed, *map(float, numbers)
    )


if __name__ == "__main__":
    jobs = [(case, seed + 1) for case in sys.argv[2:] for seed in range(int(sys.argv[1]))]
    with ProcessPoolExecutor(5) as pool:
        for line in pool.map(run, *zip(*jobs, strict=True)):
            print(line, flush=True)
