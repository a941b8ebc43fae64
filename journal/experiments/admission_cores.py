"""Run recoveries, closed loops and floods on the product's own cores, in simulated time.

    python admission_cores.py SEEDS CASE ...
    python admission_cores.py 4 lost_host,kept=0.5 failover streams flood,replay=1

A case is a scenario, and then its arguments or constants of modules.
"""

import importlib
import itertools
import math
import random
import statistics
import sys
from array import array
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).parents[2]))
from schedule_cores import Case, conversations

from ringserve.protocol.sessions import Cancel
from tests.schedule.model_ring import ModelRing, Shape


def new_ring(seed):
    return ModelRing(Shape(hop_ms=0.4, wire_us=13.7, jitter_ms=0.15, check_order=False), seed)


def running(ring):
    live = ring.requests.items()
    return {n: r for n, r in live if r.count < r.answer and r.refused == math.inf}


def replay(ring, request, keeps, **fields):
    """Send what a gateway would. Unless the cache `keeps` it, all after a system prompt is new."""
    tokens = request.tokens + array("I", [0] * request.count)
    if not keeps:
        tokens[160:161] = array("I", [ring.rng.getrandbits(32)])
    fields |= {"generated": request.count, "resumed": True, "then": request.then}
    again = ring.ask(tokens, request.answer - request.count, **fields)
    again.begun = request.count > 0
    return again


def recovery_figures(ring, at, replays, outage_s):
    gaps = [max(outage_s + r.first - r.arrived, r.longest_gap) for r in replays if r.begun]
    new = [r for r in ring.requests.values() if at <= r.arrived < at + 70 and r not in replays]
    for request in new:
        request.answer = request.count or request.answer
    spells = [[r.good for r in new if s <= r.arrived - at < s + 5] for s in range(0, 70, 5)]
    bad = [5 * n + 5 for n, goods in enumerate(spells) if statistics.mean(goods or [1]) < 0.95]
    return {
        "streams": len(gaps),
        "gap_p50": np.percentile(gaps, 50),
        "gap_p99": np.percentile(gaps, 99),
        "refused": sum(r.refused < math.inf for r in ring.requests.values()),
        "trouble": max(bad, default=0),
        "missed": sum(not r.good for r in new),
        "first_max": max(r.first - r.arrived for r in new if r.count),
    }


def lost_host(seed, rate=3150, kept=0.5, outage=2.5):
    """All sessions end, and come back after the outage with those that arrived meanwhile."""
    ring = new_ring(seed)
    conversations(ring, Case(rate=rate, warm=75, window=90), seed)
    ring.run(75)
    at, victims, held, ask = ring.now, running(ring), [], ring.ask
    for number in victims:
        ring.head(1).cancel(Cancel(ring.head(1).id, number))
    ring.ask = lambda *args, **fields: held.append((ring.now, args, fields))
    ring.run(outage)
    ring.ask = ask
    replays = [replay(ring, r, ring.rng.random() < kept) for r in victims.values()]
    for since, args, fields in held:
        ask(*args, **fields, resumed=True, waited_s=ring.now - since).arrived = since
    ring.run(100)
    return recovery_figures(ring, at, replays, outage)


def failover(seed, rate=2600, outage=0.8):
    """One of the three rings that take over from a fourth."""
    ring, dead = new_ring(seed), new_ring(seed)
    conversations(ring, Case(rate=rate, warm=75, window=90), seed)
    conversations(dead, Case(rate=rate, warm=75, window=90), seed + 1000)
    ring.run(75)
    dead.run(75)
    conversations(ring, Case(rate=rate / 3, warm=0, window=90), seed + 2000)
    at, sound = ring.now, list(running(ring).values())
    victims = list(running(dead).values())[::3]
    for request in victims:
        request.then = None
    replays = [replay(ring, request, True) for request in victims]
    ring.run(100)
    sound_good = statistics.mean(r.gap <= 0.2 and r.longest_gap < 2 for r in sound)
    return recovery_figures(ring, at, replays, outage) | {"sound_good": sound_good}


def loops(ring, count, prompt, answer, ramp_s, **fields):
    """With no ramp, each begins with the rest of an answer, as the benchmark's do."""

    def ask(_=None):
        lengths = (round(n * ring.rng.uniform(0.5, 1.5)) for n in (prompt, answer))
        watch(ring.ask(*lengths, then=ask, **fields))

    def watch(request):
        if request.refused < math.inf:
            ring.after(1, ask)
        elif not request.count:
            ring.after(1, watch, request)

    for _ in range(int(count)):
        if ramp_s:
            ring.after(ring.rng.uniform(0, ramp_s), ask)
        else:
            left = answer * ring.rng.triangular(0.5, 1.5, 1.5) * ring.rng.random()
            watch(ring.ask(3, 1 + int(left), then=ask, **fields))


def tokens_per_s(ring, seconds):
    before = sum(r.count for r in ring.requests.values())
    ring.run(seconds)
    return (sum(r.count for r in ring.requests.values()) - before) / seconds


def streams(seed, clients=800, ramp=0):
    ring = new_ring(seed)
    loops(ring, clients, 512, 128, ramp)
    ring.run(20)
    figures = {"tokens_20_40": tokens_per_s(ring, 20), "tokens_later": tokens_per_s(ring, 80)}
    asked = ring.requests.values()
    return figures | {
        "refused": sum(r.refused < math.inf for r in asked),
        "first_max": max(r.first - r.arrived for r in asked if r.count),
    }


def flood(seed, clients=2500, prompt=200, answer=3000, replays=0):
    """A small tenant beside closed loops, or beside the replay of so many answers."""
    ring, small = new_ring(seed), []
    loops(ring, clients, prompt, answer, 0, tenant="flood")
    for _ in range(int(replays)):
        ring.after(30, lambda: ring.ask(1000, 300, tenant="flood", generated=5))
    for at in range(30, 100):
        at += random.Random(at).random()
        ring.after(at, lambda: small.append(ring.ask(30, 30, tenant="small")))
    ring.run(30)
    total = tokens_per_s(ring, 80)
    return {
        "good": statistics.mean(r.good for r in small),
        "refused": sum(r.refused < math.inf for r in small),
        "late": sum(r.late for r in small),
        "gap_ms": statistics.median(r.gap for r in small) * 1000,
        "all_tokens": total,
        "all_rows": ring.rows_run / 110,
    }


def aftermath(seed, rate=4000, times=3, lasts=30):
    """Chat, and for a time several times as much in single turns."""
    ring = new_ring(seed)
    conversations(ring, Case(rate=rate, warm=60, window=90), seed)
    count = int((times - 1) * rate / 180 * lasts)
    for _ in range(count):
        ring.after(60 + ring.rng.uniform(0, lasts), ring.ask, 380, 20)
    ring.run(170)
    asked = ring.requests.values()
    refused = [r for r in asked if r.refused < math.inf]
    during = [r for r in asked if 60 <= r.arrived < 60 + lasts]
    return {
        "refused": len(refused),
        "slowly": sum(r.refused > r.arrived + 1 for r in refused),
        "last_after_s": max((r.refused for r in refused), default=0) - 60 - lasts,
        "good_during": sum(r.count and not r.late for r in during),
        "late": sum(r.count and r.late for r in asked),
    }


def run(job):
    words, seed = job
    name, *settings = words.split(",")
    arguments = {}
    for key, text in (each.split("=") for each in settings):
        module, _, key = key.rpartition(".")
        if module:
            setattr(importlib.import_module(f"ringserve.{module}"), key, float(text))
        else:
            arguments[key] = float(text)
    return globals()[name](seed, **arguments)


if __name__ == "__main__":
    seeds = range(int(sys.argv[1]))
    with ProcessPoolExecutor(max_tasks_per_child=1) as pool:
        results = pool.map(run, itertools.product(sys.argv[2:], seeds))
        for words in sys.argv[2:]:
            runs = list(itertools.islice(results, len(seeds)))
            means = (f"{key} {statistics.fmean(each[key] for each in runs):.5g}" for key in runs[0])
            print(f"{words:32}", *means, flush=True)
