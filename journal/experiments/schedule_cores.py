"""Run the product's own schedule on the benchmark's traffic, in simulated time.

    python schedule_cores.py SEEDS CASE ...
    python schedule_cores.py 4 rate=4800 rate=4000,reload=180 schedule.planner.LEAST_MARGIN=0

A case lists fields of `Case` or of the model's `Shape`, or constants of modules.
"""

import dataclasses
import importlib
import itertools
import math
import os
import random
import statistics
import sys
from array import array
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2]))
from ringserve.bench.traffic import LONG_PROMPT_TOKENS, MEAN_TURNS, MIXES, ChatTraffic

from ringserve.protocol.ring import Lane
from tests.schedule.model_ring import ModelRing, Shape


@dataclasses.dataclass
class Case:
    rate: float = 4800
    mix: str = "chat"
    reload: float = 0  # seconds that the old generation may take to drain
    slack: float = 1.3
    stall_ms: float = 0  # the mean stall of some stage, which comes about every two seconds
    series: float = 0  # print a line for every ten seconds
    sessions: float = 0  # closed loops, in place of conversations
    prompt: float = 512
    answer: float = 128
    stages: float = 12
    uneven: float = 0
    slow: float = 1
    warm: float = 90
    window: float = 120
    tail: float = 20


def conversations(ring, case, seed):
    mix, rng, began = MIXES[case.mix], random.Random(seed), ring.now
    systems = [array("I", rng.randbytes(4 * mix.system.tokens(rng))) for _ in range(200)]
    weights, switch_at = [1 / rank for rank in range(1, 201)], began + case.warm + 32

    def ask(rng, history, generation):
        prompt = history + array("I", rng.randbytes(4 * (mix.user.tokens(rng) + 2)))
        answer = mix.answer.tokens(rng)
        if case.reload and ring.now + 12 + answer * 0.2 * case.slack > switch_at + case.reload:
            generation = 2 if ring.now > switch_at else 1

        def then(_):
            if rng.random() > 1 / MEAN_TURNS and len(prompt) < 25_000:
                longer = prompt + array("I", [0] * answer)
                ring.after(mix.pause_s.draw(rng), ask, rng, longer, generation)

        ring.ask(prompt, answer, generation=generation, then=then)

    def start(rng):
        history = rng.choices(systems, weights)[0]
        if rng.random() < mix.long_share:
            history = array("I", rng.randbytes(4 * LONG_PROMPT_TOKENS))
        ask(rng, history, 2 if case.reload and ring.now > switch_at else 1)

    for at in ChatTraffic(seed, mix).arrivals(case.rate):
        if at > case.warm + case.window + case.tail:
            break
        ring.after(at, start, random.Random(rng.random()))
    if case.reload:
        ring.after(case.warm + 29, ring.load, 2)


def closed_loops(ring, case):
    def ask(_):
        lengths = (round(n * ring.rng.uniform(0.5, 1.5)) for n in (case.prompt, case.answer))
        ring.ask(*lengths, then=ask)

    for _ in range(int(case.sessions)):
        ring.after(ring.rng.uniform(0, 20), ask, None)


def stall(ring, case):
    index = ring.rng.randrange(len(ring.slowdown))
    ring.stalls[index] = ring.rng.expovariate(1000 / case.stall_ms)
    ring.after(ring.rng.expovariate(0.5), stall, ring, case)


def build(words, seed):
    case = Case()
    shape = Shape(hop_ms=0.4, wire_us=13.7, jitter_ms=0.15, check_order=False)
    for name, text in (word.split("=") for word in words.split(",")):
        module, _, name = name.rpartition(".")
        owner = case if hasattr(case, name) else shape
        owner = importlib.import_module(f"ringserve.{module}") if module else owner
        setattr(
            owner,
            name,
            type(getattr(owner, name))(text) if module or name == "mix" else float(text),
        )
    shape.layers = (max(1, 96 // int(case.stages)),) * int(case.stages)
    if case.uneven:
        shape.layers = (4, 12, 8, 6, 10, 8, 12, 4, 8, 10, 6, 8)
    shape.stages_per_host = {1: 1, 2: 1, 1000: 10}.get(case.stages, 2)
    ring = ModelRing(shape, seed)
    ring.slowdown[len(shape.layers) // 2] = case.slow
    closed_loops(ring, case) if case.sessions else conversations(ring, case, seed)
    if case.stall_ms:
        stall(ring, case)
    return ring, case


def print_series(ring, since, steps, rows):
    heads = [ring.head(generation) for generation in ring.loads]
    works = [head.work for head in heads if head.work]
    plan = ring.plan
    asked = [r for r in ring.requests.values() if since - 10 <= r.arrived < since]
    print(
        f"{ring.now:4.0f} s streams {[work.decoding for work in works]}"
        f" waiting {[work.waiting.rows for work in works]} rows {plan.layout.microbatch_rows}"
        f" period {plan.layout.period_s * 1000:.0f} of {plan.fullest.period_s * 1000:.0f}"
        f" overhead {plan.conditions.overhead_s * 1000:.1f}"
        f" jitter {plan.conditions.jitter_s * 1000:.1f}"
        f" room {plan.fullest.prefill_rows_per_s:.0f} "
        f"used {ring.report(1).capacity_used:.2f}"
        f" transit {works[0].capacity.transit_s[Lane.PREFILL]:.2f}"
        f" steps/s {[(ring.steps[lane] - steps[lane]) / 10 for lane in Lane]}"
        f" rows/s {(ring.rows_run - rows) / 10:.0f}"
        f" busy {(ring.rows_run - rows) * 4e-6 + (ring.steps.total() - steps.total()) * 8e-4:.2f}"
        f" late {sum(r.late for r in asked)} slow {sum(r.gap > 0.2 for r in asked)}"
        f" of {len(asked)}"
    )
    ring.after(10, print_series, ring, ring.now, ring.steps.copy(), ring.rows_run)


def run(job):
    ring, case = build(*job)
    if case.series:
        ring.after(10, print_series, ring, ring.now, ring.steps.copy(), ring.rows_run)
    ring.run(case.warm)
    began, rows, tokens = ring.now, ring.rows_run, sum(r.count for r in ring.requests.values())
    ring.run(case.window)
    rows, tokens = ring.rows_run - rows, sum(r.count for r in ring.requests.values()) - tokens
    ring.run(case.tail)
    scored = [r for r in ring.requests.values() if began <= r.arrived < began + case.window]
    offered = sum(r.answer for r in scored) / case.window
    served = [r for r in scored if r.count]
    for request in served:
        request.answer = request.count  # One that still runs is judged on what it has.
    long = [r for r in scored if len(r.tokens) > 2000] or scored
    return (
        statistics.mean(r.good for r in scored),
        offered,
        statistics.mean(r.good for r in long),
        statistics.mean(r.late for r in served),
        statistics.mean(r.gap > 0.2 for r in served),
        1 - len(served) / len(scored),
        sum(r.arrived + 1 < r.refused < math.inf for r in scored) / len(scored),
        statistics.median(r.first - r.arrived for r in served) * 1000,
        statistics.median(r.gap for r in served) * 1000,
        tokens / case.window,
        rows / case.window,
    )


if __name__ == "__main__":
    seeds = range(*map(int, sys.argv[1].split("-")))
    with ProcessPoolExecutor(
        int(os.environ.get("J", len(os.sched_getaffinity(0)))), max_tasks_per_child=1
    ) as pool:
        results = pool.map(run, itertools.product(sys.argv[2:], seeds))
        for words in sys.argv[2:]:
            runs = list(itertools.islice(results, len(seeds)))
            print(
                "{:44} good {:6.1%} of {:4.0f} long {:6.1%} late {:5.1%} slow {:5.1%}"
                " refused {:5.1%} ({:4.1%} late) first {:4.0f} gap {:3.0f} ms,"
                " {:4.0f} tokens/s {:5.0f} rows/s".format(
                    words, *map(statistics.mean, zip(*runs, strict=True))
                ),
                " ".join(f"{each[0]:.1%}" for each in runs),
                flush=True,
            )
