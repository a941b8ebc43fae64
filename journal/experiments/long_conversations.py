"""Long conversations near capacity, on ten small light rings that read 1,000 rows a second.

    python -m journal.experiments.long_conversations RATE[+WORD...]

RATE is conversations a second. Each has 8 turns that add 700 tokens. Words take one rule away:
    stay    a later turn goes only to the ring that has its cache, also after a refusal there
    patient a refused turn is not retried, and its conversation ends
"""

import sys
from argparse import Namespace
from collections import Counter
from random import Random

from bench import light_cell
from ringserve.proof.bench.record import UNFINISHED
from ringserve.proof.bench.score import as_if_ended, miss
from ringserve.proof.bench.traffic import Conversation, Turn, words
from ringserve.protocol.sessions import Ended, Open
from tests.schedule.model_ring import Shape

RINGS, SPAN_S, LENGTH_S = 10, 30, 300


class Long:
    def arrivals(self, per_s):
        random, at = Random(1), 0
        while True:
            yield (at := at + random.expovariate(per_s))

    def conversation(self, number):
        random = Random(number)

        def about(mean):
            return int(mean * random.uniform(0.3, 1.7))

        turns = (
            Turn(random.expovariate(1 / 3), words(random, about(700)), about(60)) for _ in range(8)
        )
        return Conversation(0, words(random, 16), tuple(turns))


def keep_at_home(cell):
    """Any other ring refuses a conversation."""
    homes, hear = {}, light_cell.LightRing.hear

    def heard(ring, event, gateway, message):
        if isinstance(message, Open):
            opening = message.tokens[:64]
            if homes.get(opening, ring) is not ring:
                refusal = Ended(message.ring, message.session, "overloaded", retry_after_s=1)
                tell = cell.gateways[gateway].tell
                return cell.at(cell.now, tell, "from_head", ring.head_host, refusal)
            homes.setdefault(opening, ring)
        return hear(ring, event, gateway, message)

    light_cell.LightRing.hear = heard


def run(case):
    rate, *options = case.split("+")
    shape = Shape((1, 1), 1, batch_ms=20, row_us=1000, check_order=False)
    args = Namespace(rings=RINGS, gateways=3, rate=float(rate) / RINGS, seed=1, warm=0, shards=1)
    cell = light_cell.Cell(args, shape, Long())
    cell.retries = 0 if "patient" in options else 2
    if "stay" in options:
        keep_at_home(cell)
    cell.run(LENGTH_S + 15)
    for request in (each for each in cell.requests if each.error == UNFINISHED):
        request.end = cell.now
    print(case)
    for start in range(SPAN_S, LENGTH_S, SPAN_S):
        some = [as_if_ended(r) for r in cell.requests if start <= r.due < start + SPAN_S]
        served = [r for r in some if r.cached_tokens is not None]
        again = [max(0, r.previous_tokens - 16 - r.cached_tokens) for r in served]
        read = sum(r.prompt_tokens - r.cached_tokens for r in served)
        print(
            f"  {start:3} s: {Counter(map(miss, some))[None] / len(some):4.0%} good of {len(some)};"
            f" {sum(map(bool, again)) / len(again):5.1%} lost their cache,"
            f" {sum(again) / read:4.0%} of {read / SPAN_S / RINGS:.0f} rows/s;"
            f" cached {1 - read / sum(r.prompt_tokens for r in served):.0%};",
            dict(Counter(filter(None, map(miss, some)))),
            flush=True,
        )


if __name__ == "__main__":
    run(sys.argv[1])
