"""The ledger's CPU time and log bytes at a fleet's rate, with no links.

    PYTHONPATH=. python journal/experiments/ledger_in_the_log.py [SECONDS]

83 rings of 12 stages on 6 hosts take 1,900 requests a second, and 64,600 are running. Traffic is
booked every second and logged every ten. Then a report collects every running request.
"""

import math
import sys
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

import numpy as np

from ringserve.proof.bench.control import traffic as made_up
from ringserve.proof.plans import ring
from ringserve.protocol.fence import RingId
from ringserve.protocol.usage import Entry, Part, Query, Report
from ringserve.system.sql import Database
from ringserve.usage.booking import Arrival
from ringserve.usage.history import History
from ringserve.usage.ledger import Ledger
from ringserve.usage.log import LENGTH, pack
from ringserve.usage.search import Collected, Search
from tests.usage.stream import UsageStream

SECONDS, RINGS, GATEWAYS, START = int([*sys.argv[1:], 60][0]), 83, 32, 1_800_000_000.0
TRAFFIC = made_up.Traffic(1900, START)
PLACED = [ring(f"r{n}", " ".join(f"r{n}h{s // 2}" for s in range(12)), 12) for n in range(RINGS)]
positions, spent = {}, {}


@contextmanager
def timed(name):
    began = time.process_time()
    yield
    spent[name] = spent.get(name, 0) + time.process_time() - began


def arrival(role, name, now, **fields):
    run, at = positions.setdefault(name, [len(positions) + 1, 0])
    packed = pack(Entry(now, **fields))
    positions[name][1] = end = at + LENGTH.size + len(packed)
    return Arrival(role, name, now, Report(run, at, at, end, [packed]))


def facts(now, said, ran, through=0.0):
    """A gateway logs a request's end at once, and hosts log its rows a round later."""
    for turn, each in enumerate(PLACED):
        ring_id = RingId(1, 1, each.name)
        ranges = TRAFFIC.ranges(ran[ran % RINGS == turn], now)
        ended = said[(said % RINGS == turn) & (said < TRAFFIC.ended(now))]
        for host in each.hosts:
            parts = tuple(
                Part(ring_id, s.last_layer, ranges) for s in each.stages if s.host == host
            )
            copies = TRAFFIC.deliveries(ended, 1, now) if host == each.head else ()
            rings = () if host in positions else ((ring_id, each),)
            fields = {"parts": parts, "deliveries": copies, "rings": rings, "through": through}
            yield arrival("agent", host, now, **fields)
    for turn in range(GATEWAYS):
        words = TRAFFIC.deliveries(said[said % GATEWAYS == turn], 1, now)
        yield arrival("gateway", f"g{turn}", now, deliveries=words, through=through)


def between(since, until):
    return np.arange(TRAFFIC.ended(since), TRAFFIC.ended(until))


def logged():
    return sum(len(record.payload) for record in stream.records)


with tempfile.TemporaryDirectory() as scratch:
    db, stream = Database(Path(scratch), "usage"), UsageStream()
    ledger = Ledger(db)
    for second in range(1, SECONDS + 1):
        now = START + second
        arrivals = list(facts(now, between(now - 1, now), between(now - 3, now - 2)))
        with timed("steady booking"):
            ledger.book(arrivals)
        if second % 10 == 0:
            with timed("steady logging"):
                stream.save(db)
    requests, before = TRAFFIC.ended(now), logged()
    print(f"a request takes {before / requests:.0f} B of the log", end=", ")
    print(f"and {db.path.stat().st_size / requests:.0f} B of the cache")
    running = np.arange(TRAFFIC.ended(now - 2), TRAFFIC.begun(now))
    arrivals = list(facts(now, running, running, now))
    with timed("report: booking"):
        ledger.book(arrivals)
    with timed("report: reading"):
        list(Search(db, Query(("tenant",)), Collected(now)).steps())
    with timed("report: logging"):
        stream.save(db)
    print(f"the report's record has {(logged() - before) / 1e6:.1f} MB")
    with timed("report of a ragged minute"):
        list(Search(db, Query(("tenant",), since=now - 59.5), Collected(now)).steps())
    with timed("rebuilding"):
        rebuilt = History(Database(Path(scratch), "rebuilt"), stream.read)
        while rebuilt.follow():
            pass
    for name, cpu_s in spent.items():
        share = f" ({cpu_s / SECONDS:.2f} of a core)" if "steady" in name else ""
        print(f"{name}: {math.ceil(cpu_s * 100) / 100} s{share}")
