"""One ring of a cell on rented machines, in simulated time.

    python -m journal.experiments.spells_of_theft chat+steady+measured:3300 --seeds 4

Its machine loses 4% of its time, and 20 to 60% in a spell of 10 to 60 s that begins every 110 s.
The rest of the cell is this ring at other times: a first turn is offered three times as often, and
taken if the ring's strain is less than two earlier ones. A later turn leaves if the ring misses
its targets, and is offered again later. `TRACE_S=5` prints the head's state so often.
"""

import math
import os
from random import Random

from bench import simulated_reload as sim
from ringserve.gateway import balance

PAUSE_MS = 10
CALM = 0.04
EVERY_S = 110
OWED_STRAIN = 4e-4
"""A ring that has had less than its share looks so much better for each conversation."""
sim.WARM_UP_S["chat"] = 60


class Robbed(sim.World):
    def __init__(self, shape, seed, unlimited):
        shape.pause_ms, self.draws, self.spells = PAUSE_MS, Random(seed), Random(-seed - 1000)
        self.strains = [0.9 + n / 500 for n in range(100)]
        shape.hop_ms, shape.jitter_ms, self.shape, self.owed = 0.8, 0.5, shape, 0.0
        self.steal(CALM)
        super().__init__(shape, seed, unlimited)
        self.after(80, self.spell)
        self.after(40, self.watch)

    def steal(self, share):
        self.stolen, self.shape.pauses_per_s = share, -math.log(1 - share) * 1000 / PAUSE_MS

    def spell(self):
        self.steal(self.spells.uniform(0.2, 0.6))
        self.after(self.spells.uniform(10, 60), self.steal, CALM)
        self.after(EVERY_S, self.spell)

    @property
    def view(self):
        return next(iter(self.gateway.rings.views.values()))

    def watch(self):
        self.strains.append(balance.strain(self.view))
        self.after(0.5, self.watch)
        every_s = float(os.environ.get("TRACE_S", 0))
        if every_s and len(self.strains) % (2 * every_s) == 0:
            work, running = self.head(1).work, [e for e in self.exchanges if e.last > self.now - 2]
            running = [e for e in running if 1 < e.count < e.answer] or self.exchanges[:1]
            leads = sorted(0.2 * (e.count - 1) - (e.last - e.first) for e in running)
            pace = work.pace
            print(
                f"{self.now:4.0f} stolen {self.stolen:.2f} streams {work.queues.streams:4}",
                "microbatches {} of {:.0f} in {:.3f}".format(*pace.microbatches),
                f"trip {pace.gap_s:.3f} overhead {pace.budget.overhead_s:.3f}",
                f"decode {pace.load.stage:.2f} queue {work.regulator.wait_s:.1f}",
                f"transit {pace.transit_s:.2f} strain {self.strains[-1]:.2f} leads",
                *(f"{leads[int(len(leads) * q)]:.2f}" for q in (0.02, 0.1, 0.3, 0.5, 0.9)),
            )

    def say(self, history, text, tokens, *rest):
        rival = min(self.draws.sample(self.strains, 2))
        if len(history) == 1:
            is_best = balance.strain(self.view) < rival + OWED_STRAIN * self.owed
            stays = is_best if self.now > 40 else self.draws.random() < 0.45
            self.owed += (self.now > 40) * (1 / 3 - stays)
        elif not (stays := not self.view.report.strain > balance.MISSES > rival):
            self.after(self.draws.uniform(20, 80), self.say, history, text, tokens, *rest)
        if stays:
            super().say(history, text, tokens, *rest)


def run(case, level, seed):
    return sim.run(case, 3 * level, seed, Robbed)


if __name__ == "__main__":
    sim.main(run)
