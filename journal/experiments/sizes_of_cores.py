"""The longest turn of a gateway's and a head's core, at a usual size and at ten times that.

Run it from the repository's root. journal/decisions/sizes.md has the results.
"""

import os
import resource
import sys
import time

sys.path.insert(0, ".")
from ringserve.gateway import metrics
from ringserve.gateway.core import Gateway
from ringserve.gateway.grants import Grant
from ringserve.head.core import Head
from ringserve.head.scheduler import Scheduler
from tests.gateway.rig import LIMITS, SERVING, Rig, load
from tests.head.ring import Pipeline

longest = {}


def timed(owner, name):
    real = getattr(owner, name)

    def wrapper(*arguments, **options):
        began = time.thread_time()
        result = real(*arguments, **options)
        longest[name] = max(longest.get(name, 0), time.thread_time() - began)
        return result

    setattr(owner, name, wrapper)


def waiting_flex(requests, rings, obstacle):
    names = [f"r{number}" for number in range(rings)]
    rig = Rig(load(1, **dict.fromkeys(names, SERVING)))
    grant = Grant(tokens_per_minute=1 if obstacle == "rate" else None)
    rig.core.roster.rates.count("t", grant, 1000)
    for name in names:
        rig.report(1, name, flex_waiting=LIMITS.sessions)
    for _ in range(requests):
        rig.ask(grant=grant, service_tier="flex")
    longest.clear()
    rig.wait(2)
    rig.report(1, "r0", healthy=False)


def models(count):
    loads = [load(n + 1, name=f"m{n}", **{f"r{n}": SERVING}) for n in range(count)]
    rig = Rig()
    rig.assign(*loads, models=tuple(f"m{n}" for n in range(count)))
    rig.wait(2)
    metrics.render(rig.core, 0, 0, None)


def reloads(count):
    rig = Rig(load(1, a=SERVING))
    for _ in range(100):
        rig.ask("word " * 1000, service_tier="flex")
    for number in range(2, count + 2):
        rig.assign(load(number, a=SERVING), retired=range(1, number))
        rig.wait(0.5)
        rig.sent.clear()


def tenants_at_a_head(tenants, is_cache_full):
    cache = {"cache_rows": 64 * tenants} if is_cache_full else {}
    ring = Pipeline(3, step_s=0.005, row_s=7e-5, sessions=4096, **cache)
    for number in range(tenants):
        for _ in range(2 - is_cache_full):
            ring.ask(20, 200 if is_cache_full else 2, tenant=f"t{number}", resumed=is_cache_full)
        if not number % 20:
            ring.run(0.005)
    ring.run(8)


Gateway.check_invariants = lambda _: None
for each in ("tick", "from_head", "from_loader"):
    timed(Gateway, each)
for each in ("tick", "open", "returned", "heartbeat_returned"):
    timed(Head, each)
timed(Scheduler, "next_step")
timed(metrics, "render")
SCENES = [
    *((waiting_flex, n, r, why) for why in ("rate", "room") for r in (8, 84) for n in (800, 8000)),
    *((models, n) for n in (6, 64)),
    *((reloads, n) for n in (10, 100)),
    *((tenants_at_a_head, n, is_full) for is_full in (False, True) for n in (200, 2000)),
]
for scene, *sizes in SCENES:
    if scene.__name__ not in (sys.argv[1:] or [scene.__name__]):
        continue
    if not os.fork():
        before = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
        scene(*sizes)
        grown = (resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - before) >> 10
        turns = {name: round(1000 * seconds) for name, seconds in longest.items()}
        print(scene.__name__, sizes, turns, f"ms, +{grown} MiB", flush=True)
        os._exit(0)
    os.wait()
