"""How long a head takes from a microbatch's tokens to its next step, on cold caches.

    python -m journal.experiments.turn_round

The ring is the model one, with 850 closed loops. See decisions/turn-round.md.
"""

import statistics
import time
from collections import defaultdict

import numpy as np

from ringserve.protocol.ring import Lane, Returned
from tests.schedule.model_ring import ModelRing, Shape

EVICTS = np.ones(48 << 20, np.uint8)


class Ring(ModelRing):
    times = None

    def _call(self, host, event, *args):
        if host != "h0" or self.times is None or event not in ("from_peer", "tick", "stage_said"):
            return super()._call(host, event, *args)
        EVICTS.max()
        began = time.thread_time()
        getattr(self.cores[host], event)(*args, self.now + self._skew[host])
        spent = time.thread_time() - began
        if args and isinstance(args[-1], Returned):
            event = Lane(args[-1].batches[0][0]).name
        self.times[event].append(1e3 * spent)
        return self._carry_out(host)


def main():
    ring = Ring(Shape(check_order=False, wire_us=13.7))

    def ask(_=None):
        prompt, answer = ring.rng.randint(100, 300), ring.rng.randint(48, 144)
        ring.ask(prompt, answer, then=ask, transcript=b"")

    for number in range(850):
        ring.after(number / 50, ask)
    ring.run(30)
    ring.times = defaultdict(list)
    ring.run(5)
    for event, ms in sorted(ring.times.items()):
        print(f"{event} {sum(ms) / 5:.0f} ms/s, mean {statistics.mean(ms):.2f};", end=" ")
    print()


if __name__ == "__main__":
    main()
