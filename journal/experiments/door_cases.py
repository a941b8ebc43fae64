"""The door's workloads on one simulated ring, behind a real gateway core.

    python -m journal.experiments.door_cases overload+t8:3200 reload+stalled:3800 --seeds 2

A case is a scene, any of the words below, and its loads in tokens/s (clients for the last two).

    steady, reload, overload, crowd, shortage    as in `bench cell`, with 30 s of calm afterwards
    triple                                       as `bench overload`: 240 s, and nobody retries
    streams, tenant                              closed loops, as in the benchmarks of those names

    t8           so many tenants. Up to 200 own topics, and of more the k-th sends as 1/k
    small        one more tenant sends a small request every second
    pool300      one more tenant has so many closed loops. `flex20` is the same for flex work
    slow5        one stage is so many times slower. With `slows5` it was quick when it was loaded
    stalled      hosts stop for 15 ms, 9% of the time. `frozen` is 150 ms and 20%
    limit250     in place of the door, one rule: shed while the queue is longer than so many ms
    door.CALM_S=10    another value for a constant of the head

TRACE_S=5 prints the head's state that often.
"""

import argparse
import importlib
import itertools
import math
import os
import re
from concurrent.futures import ProcessPoolExecutor
from random import Random

import numpy as np
from msgspec.structs import replace

from bench import simulated_reload as bench
from ringserve.proof.bench.traffic import ChatTraffic, crowded, words
from ringserve.protocol.plan.schema import Limits
from tests.schedule.model_ring import Shape

SCENES = {  # Warm-up, unscored, scored, times the traffic, for how long.
    "steady": (60, 0, 90, 1, 0),
    "reload": (120, 0, 240, 1, 0),
    "overload": (30, 40, 60, 2.5, 100),
    "crowd": (30, 0, 75, 4.15, 30),
    "shortage": (40, 0, 75, 1, 30),
    "triple": (45, 0, 240, 1, 0),
    "streams": (20, 0, 80, 1, 0),
    "tenant": (30, 0, 60, 1, 0),
}
STALLS = {"stalled": (15, 6.3), "frozen": (150, 1.5)}


class World(bench.World):
    def load(self, generation):
        self.slowdown[6] = self.slow
        super().load(generation)

    def pause(self, host, seconds):
        super().pause(host, max(seconds, self._paused.get(host, 0) - self.now))

    def ask_as(self, tenant, history, text, tokens, then):
        flex = {"flex": True} if tenant == "flex" else {}
        bench.Arrival = lambda n, _, ask, now: ARRIVAL(n, tenant, replace(ask, **flex), now)
        self.say(history, text, tokens, then)
        exchange = self.exchanges[-1]
        exchange.tenant, exchange.later = tenant, len(history) > 1 and bool(history[-1][1])


ARRIVAL = bench.Arrival


def chat(world, seed, rate, tenants, crowds, retries):
    traffic, random = ChatTraffic(seed), Random(seed)
    arrivals, began = enumerate(crowded(traffic.arrivals(rate), crowds)), world.now
    weights = list(itertools.accumulate(1 / (k + 1) for k in range(tenants)))

    def ask(tenant, history, turns, tries=0):
        def then(after):
            if not after[-1][1] and tries < retries:
                world.after(random.randint(1, 3), ask, tenant, history, turns, tries + 1)
            elif turns[1:] and (after[-1][1] or not retries):
                world.after(turns[1].pause_s, ask, tenant, after, turns[1:])

        world.ask_as(tenant, history, turns[0].user, turns[0].answer_tokens, then)

    def start():
        number, at = next(arrivals)
        talk = traffic.conversation(number)
        drawn = random.choices(range(tenants), cum_weights=weights)[0]
        tenant = talk.topic % tenants if tenants <= 200 else drawn
        ask(f"t{tenant}", (("system", talk.system),), talk.turns)
        world.after(began + at - world.now, start)

    start()


def pool(world, tenant, clients, prompt, answer):
    def ask(last=None):
        sizes = [world.rng.randint(size // 2, size * 3 // 2) for size in (prompt, answer)]
        text = words(world.rng, sizes[0])
        world.ask_as(tenant, (), text, sizes[1], lambda a: world.after(not a[-1][1], ask))

    for _ in range(clients):
        world.after(world.rng.random(), ask)


def small(world):
    world.ask_as("small", (), words(world.rng, 30), 30, lambda _: None)
    world.after(1, small, world)


def trace(world, every_s, seen=0):
    work = world.head(max(world.states)).work
    if work:
        devices, pace, new = work.devices, work.pace, world.exchanges[seen:]
        doors = getattr(devices, "doors", None)
        doors = [devices.door] if doors is None else doors.values()
        queues, now = devices.waiting.queues.values(), world.now + world._skew["h0"]
        print(
            f"{world.now:4.0f} asked {len(new)} refused {sum(e.refused for e in new)}",
            f"shut {sum(bool(d and d.is_shut) for d in doors)} streams {work.queues.streams}",
            f"slowed {sum(t.is_slowed for t in devices.tenants)} queues {len(queues)}",
            f"rows {devices.waiting.rows:.0f} late {sum(q.late_rows for q in queues):.0f}",
            f"led {devices.waiting._led.per_s(now):.0f} share {devices.waiting.late_share:.2f}"
            if not hasattr(devices, "doors")
            else "",
            f"room {pace.prefill_rows_per_s:.0f} read {devices.prefilled.per_s(now):.0f}",
            f"transit {pace.transit_s:.2f} step {pace.step_rows:.0f} load {pace.load.most:.2f}",
            f"lap {pace.lap_s:.3f} mb {pace.microbatches.number}",
            f"slow {pace.budget.costs.slow_stages} top {pace.most_rows_per_s:.0f}",
            f"tokens {devices.tokens.per_s(now):.0f}",
        )
    world.after(every_s, trace, world, every_s, len(world.exchanges))


def use_one_rule(limit_s):
    from ringserve.head import admission, door

    def tick(self, limits, wait_s, sessions, now, replays):
        self.shut_at = now if wait_s > limit_s and not replays else math.inf
        return bool(wait_s)

    door.Door.tick, door.Door.refused = tick, lambda *_: None
    admission.shed_wait_s = lambda _, is_new: limit_s + 0.3 * (not is_new)


def run(case, level, seed):
    scene, *options = case.split("+")
    for name, value in (word.split("=") for word in options if "=" in word):
        module, constant = name.rsplit(".", 1)
        module = importlib.import_module(f"ringserve.head.{module}")
        getattr(module, constant)
        setattr(module, constant, float(value))
    counts = {m[1]: int(m[2]) for w in options if (m := re.fullmatch(r"([a-z]+)(\d+)", w))}
    if "limit" in counts:
        use_one_rule(counts["limit"] / 1000)
    stall_ms, stalls = next((STALLS[word] for word in options if word in STALLS), (0, 2))
    shape = Shape(wire_us=13.7, check_order=False, limits=Limits(), **bench.HOPS["measured"])
    shape.device_gb, shape.pause_ms, shape.pauses_per_s = 73, stall_ms, stalls
    World.slow = counts.get("slow", 1)
    world = World(shape, seed)
    world.slowdown[6] = counts.get("slows", World.slow)
    warm_s, unscored_s, scored_s, times, cause_s = SCENES[scene]
    origin = world.now + warm_s
    if scene == "streams":
        pool(world, "t0", level, 512, 128)
    elif scene == "tenant":
        pool(world, "t0", level, 200, 3000)
    else:
        crowds = [(0, 10, 1.5), (warm_s, warm_s + cause_s, times)]
        chat(world, seed, level, counts.get("t", 1), crowds, 5 * (times > 1))
    pool(world, "pool", counts.get("pool", 0), 512, 128)
    pool(world, "flex", counts.get("flex", 0), 256, 128)
    if "small" in options or scene == "tenant":
        small(world)
    if scene == "reload":
        world.after(warm_s + bench.LOAD_S, world.load, 2)
    for host, n in itertools.product(world.cores, range(270 * (scene == "shortage"))):
        world.after(warm_s + 0.11 * (n + world.rng.random() / 2), world.pause, host, 0.06)
    if every_s := float(os.environ.get("TRACE_S", "0")):
        trace(world, every_s)
    began, ended = origin + unscored_s, origin + unscored_s + scored_s
    calm_until = max(ended, origin + cause_s + 25)
    world.run(calm_until + (25 if scene == "streams" else 8) - world.now)
    everyone = [each for each in world.exchanges if began <= each.arrived < ended]
    scored = [each for each in everyone if each.tenant not in ("small", "pool", "flex")]
    served = [each for each in scored if each.count]

    def good(exchanges):
        return 100 * np.mean([each.good for each in exchanges] or [math.nan])

    figures = {
        "good/s": sum(each.answer for each in scored if each.good) / scored_s,
        "all/s": sum(each.answer for each in served) / scored_s,
        "good": good(scored),
        "later": good(each for each in scored if each.later),
        ">2k": good(each for each in scored if each.prompt > 2000 and not each.later),
        "new": good(each for each in scored if not each.later),
        "late": sum(each.late for each in served),
        "gappy": sum(not (each.good or each.late) for each in served),
        "refused": sum(each.refused for each in scored),
        "p99": np.quantile([each.first - each.arrived for each in served] or [0], 0.99),
    }
    for at in range(0, int(calm_until), 10) if every_s else ():
        then = [each for each in world.exchanges if 0 <= each.arrived - at < 10]
        for part in ([e for e in then if e.later], [e for e in then if not e.later]):
            counts = (sum(e.good for e in part), sum(e.late for e in part if e.count), len(part))
            print(f"{at:4} good, late, all: {counts!s:16}", end="")
        print()
    if cause_s:
        starts = np.arange(origin + cause_s, calm_until - 1, 5)
        bad = [s for s in starts if good(e for e in world.exchanges if 0 <= e.arrived - s < 5) < 90]
        figures["back"] = max(bad, default=starts[0] - 5) + 5 - starts[0]
    for name in ("small", "pool"):
        if own := [each for each in everyone if each.tenant == name]:
            figures |= {name: good(own), f"{name}_429": sum(each.refused for each in own)}
    return figures


def main():
    parser = argparse.ArgumentParser(usage=__doc__.replace("%", "%%"))
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--seeds", type=int, default=1)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--processes", type=int, default=6)
    args = parser.parse_args()
    seeds = range(args.first_seed, args.first_seed + args.seeds)
    split = (case.split(":") for case in args.cases)
    cases = [(case, int(level)) for case, levels in split for level in levels.split(",")]
    with ProcessPoolExecutor(args.processes, max_tasks_per_child=1) as workers:
        jobs = iter([workers.submit(run, *case, seed) for case in cases for seed in seeds])
        for case, level in cases:
            runs = [job.result() for job in itertools.islice(jobs, len(seeds))]
            cells = (f"{key} {'/'.join(f'{r[key]:.0f}' for r in runs)}" for key in runs[0])
            print(f"{case}:{level}".ljust(28), *cells, flush=True)


if __name__ == "__main__":
    main()
