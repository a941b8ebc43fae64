"""Times the ledger's work for a cell's traffic, on its real cache file, with no links.

    python journal/experiments/ledger_booking.py [--rate 1500] [--seconds 150] [--kept 500000]

Requests come from 1,200 tenants, run for 10 to 60 s on one of 84 rings of 12 stages, and are logged
as nodes log them. The logs are packed beforehand. It prints the CPU time of each kind of work, and
a digest of the ledger's rows and of its reports, by which releases can be compared.
"""

import argparse
import cProfile
import gc
import hashlib
import pstats
import random
import tempfile
import time
from collections import Counter, defaultdict
from contextlib import contextmanager
from pathlib import Path

import numpy as np

from ringserve.proof.plans import ring
from ringserve.protocol.fence import RingId
from ringserve.protocol.usage import RANGE, Delivery, Entry, Part, Query, Report, Run, Sending
from ringserve.rows import tenant_id
from ringserve.system.sql_cache import CacheFile
from ringserve.usage.booking import Arrival
from ringserve.usage.history import History
from ringserve.usage.ledger import Journaled, Ledger
from ringserve.usage.log import pack
from ringserve.usage.search import Collected, Search
from ringserve.usage.tables import transaction

START, RINGS, GATEWAYS, ROUND_S = 1_800_000_100.0, 84, 96, 2
PLAN = [ring(f"r{r}", " ".join(f"r{r}h{s // 2}" for s in range(12)), 96) for r in range(RINGS)]
NODES = [*(("agent", h) for r in PLAN for h in r.hosts), *(("gateway", f"g{n}") for n in range(96))]
TENANTS = [f"tenant{n}" for n in range(1200)]
WEIGHTS = np.cumsum([1 / n for n in range(1, 1201)]).tolist()


class Request:
    def __init__(self, began):
        self.id, self.session = random.randbytes(16), random.getrandbits(63)
        self.tenant = random.choices(TENANTS, cum_weights=WEIGHTS)[0]
        self.began, self.end = began, began + random.uniform(10, 60)
        self.ring, self.gateway = random.randrange(RINGS), random.randrange(GATEWAYS)
        self.cached = random.choice([0, 512])

    def tokens(self, now):
        return 1 + int((min(now, self.end) - self.began) * 5)

    def delivery(self, now):
        result = "completed" if self.end <= now else "unknown"
        name = f"chatcmpl-1-{self.id.hex()}x{self.cached}"
        counts = 900, self.cached, self.tokens(now), name, self.began, (self.cached,)
        return Delivery(self.id, 1, self.tenant, self.began, result, *counts, Sending.FIRST, True)

    def range(self, now):
        place = self.cached, 899 + self.tokens(now)
        return self.id, self.session, tenant_id(self.tenant), self.began, *place


def logs(now, delivered, ran, through):
    entries, by_ring = defaultdict(list), defaultdict(list)
    said = defaultdict(list)
    for each in delivered:
        said[f"g{each.gateway}"].append(each.delivery(now))
        if each.end <= now:
            said[PLAN[each.ring].head].append(each.delivery(now))
    for node, deliveries in said.items():
        is_end = [each.result == "completed" for each in deliveries]
        entries[node] += (Entry(now, (d,)) for d, e in zip(deliveries, is_end, strict=True) if e)
        if running := tuple(d for d, e in zip(deliveries, is_end, strict=True) if not e):
            entries[node].append(Entry(now, running))
    for each in ran:
        by_ring[each.ring].append(each.range(now))
    for number, rows in by_ring.items():
        own, ranges = PLAN[number], np.array(rows, RANGE).tobytes()
        places = [(stage.host, stage.last_layer) for stage in own.stages] + [(own.head, 95)]
        for host, layer in places:
            entries[host].append(Entry(now, parts=(Part(RingId(1, 1, own.name), layer, ranges),)))
    for _, node in NODES if through else ():
        entries[node].append(Entry(now, through=through))
    return entries


def script(rate, seconds, positions):
    def arrivals(now, entries):
        for run, (role, node) in enumerate(NODES, 1):
            if packed := [pack(each) for each in entries[node]]:
                after = positions[run]
                positions[run] += sum(4 + len(each) for each in packed)
                yield Arrival(role, node, now, Report(run, after, after, positions[run], packed))

    first = defaultdict(list)
    for each in PLAN:
        first[each.head].append(Entry(START, rings=((RingId(1, 1, each.name), each),)))
    yield START, False, list(arrivals(START, first))
    running, lagging = [], []
    for at in range(ROUND_S, seconds + 1, ROUND_S):
        now, is_report = START + at, at in (seconds - 40, seconds)
        running += (Request(now - random.random() * ROUND_S) for _ in range(rate * ROUND_S))
        ended = [each for each in running if each.end <= now]
        running = [each for each in running if each.end > now]
        through = now if is_report else (now - 60) * (now % 60 == 0)
        due = [each for each in running if each.began < through]
        ran, lagging = (lagging + ended, []) if is_report else (lagging, ended)
        yield now, is_report, list(arrivals(now, logs(now, ended + due, ran + due, through)))


def main(folder, args):
    random.seed(1)
    spent, digest, profile = Counter(), hashlib.sha256(), cProfile.Profile()

    @contextmanager
    def timed(name):
        began = time.process_time()
        if name == args.profile:
            profile.enable()
        yield
        profile.disable()
        spent[name] += time.process_time() - began

    db = CacheFile(folder, "usage")
    ledger, history = Ledger(db), History(db, lambda _: [])
    runs = {n: Run(n, *node, START) for n, node in enumerate(NODES, 1)}
    ledger.follow_journal(Journaled(runs, {1: ("m", 0)}), START)
    with transaction(db):
        old = ((random.randbytes(16), 1e9 + n, bytes(250)) for n in range(args.kept))
        db.execute_many("INSERT INTO usage_requests VALUES (?, 1, ?, ?, NULL)", old)
        db.execute("DELETE FROM usage_changes")
    rounds = list(script(args.rate, args.seconds, Counter()))
    gc.freeze()
    gc.set_threshold(100_000)  # As a loader does.
    for number, (now, is_report, arrivals) in enumerate(rounds, 1):
        with timed("collect" if is_report else "book"):
            ledger.book(arrivals)
        if is_report:
            with timed("search"):
                search = Search(db, Query(("tenant",), since=START - 100), Collected(now))
                digest.update(repr([line for page in search.steps() for line in page]).encode())
        if is_report or number % 5 == 0:
            with timed("log"), transaction(db):
                db.execute("DELETE FROM usage_records")  # The stream is not kept here.
            with timed("log"):
                history.confirm(history.draft(), number, number, b"")
    with transaction(db):
        for table in "totals", "requests", "tenants":
            digest.update(repr(sorted(db.execute(f"SELECT * FROM usage_{table}"))).encode())
    print(*(f"{name} {s:.2f} s" for name, s in spent.items()), digest.hexdigest()[:12], sep="; ")
    if args.profile:
        pstats.Stats(profile).sort_stats("tottime").print_stats(28)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--rate", type=int, default=1500)
    parser.add_argument("--seconds", type=int, default=150)
    parser.add_argument("--kept", type=int, default=500_000)
    parser.add_argument("--profile", choices=["book", "collect", "search", "log"])
    with tempfile.TemporaryDirectory() as scratch:
        main(Path(scratch), parser.parse_args())
