"""What a ring would carry if some part of its hops were free, in simulated time.

    python -m journal.experiments.hop_limits SEEDS usual 'token_us=0 tick_ms=0' 'stalled early=2'

More closed loops than fit keep the model ring full. A case sets fields of `Shape`. With `early` and
`within`, the first stage and a host's second one foresee each decode step by so many more ms, at no
cost. See decisions/turn-round.md.
"""

import statistics
import sys
from concurrent.futures import ProcessPoolExecutor

from tests.schedule.model_ring import ModelRing, Shape

HOPS = {"hop_ms": 0.25, "jitter_ms": 0.15, "tick_ms": 4, "token_us": 18}
STALLS = {"pause_ms": 15, "pauses_per_s": 6.3}


class Ring(ModelRing):
    early = within = 0
    has_foreseen = False

    def _run_step(self, host, order):
        stage = order.ring, order.index
        turn = self._turns.get((host, *stage))
        lead_ms = self.within * (order.index % 2) if order.index else self.early
        if lead_ms and turn and not order.background:
            due_at = order.rows_due_at - self._skew[host] if order.rows_due_at else self.now
            self._run_layers(turn, self.now - lead_ms / 1000, due_at)
            if turn.layers_s:
                turn.free[stage] = max(turn.free[stage], self.now + 5e-5)
                self.has_foreseen = True
        super()._run_step(host, order)
        self.has_foreseen = False

    def _run_layers(self, turn, until, due_at=0):
        if not self.has_foreseen:
            super()._run_layers(turn, until, due_at)


def run(case, seed):
    pairs = (word.split("=") for word in case.split() if "=" in word)
    fields = HOPS | (STALLS if "stalled" in case else {}) | {k: float(v) for k, v in pairs}
    Ring.early, Ring.within = fields.pop("early", 0), fields.pop("within", 0)
    ring = Ring(Shape(wire_us=13.7, check_order=False, **fields), seed)

    def ask(_=None):
        ring.ask(ring.rng.randint(135, 405), ring.rng.randint(64, 192), then=ask, resumed=True)

    loops = 950 if "stalled" in case else 1150
    for number in range(loops):
        ring.after(number * 28 / loops, ask)
    ring.run(55)
    before = sum(each.count for each in ring.requests.values())
    ring.run(60)
    return (sum(each.count for each in ring.requests.values()) - before) / 60


if __name__ == "__main__":
    seeds = range(1, int(sys.argv[1]) + 1)
    with ProcessPoolExecutor() as pool:
        for case in sys.argv[2:]:
            rates = list(pool.map(run, [case] * len(seeds), seeds))
            print(f"{case}: {statistics.mean(rates):.0f} tokens/s;", *map(round, rates))
