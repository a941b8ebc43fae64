"""Times a usage report over a fleet with every session running, on the real ledger service.

    python journal/experiments/ledger_report.py RINGS SESSIONS [GONE_GATEWAYS [KEPT [LOOP_BUSY]]]

Links are stubs and logs are packed beforehand, so the figures are the loader's alone. Each ring has
12 stages on 6 hosts, and there are 32 gateways. The first report finds no request in the ledger,
and the later ones find all. Gateways that are gone leave 20,000 cancelled requests.
"""

import asyncio
import random
import sys
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import uvloop
from ringserve.loader.state import State
from ringserve.sql import Database

from ringserve import clock
from ringserve.proof.plans import ring
from ringserve.protocol.fence import RingId
from ringserve.protocol.usage import RANGE, Collect, Delivery, Entry, Part, Query, Report, Run
from ringserve.rows import tenant_id
from ringserve.usage.log import pack
from ringserve.usage.service import LedgerService
from ringserve.usage.tables import transaction

RINGS, SESSIONS, GONE, KEPT = map(int, [*sys.argv[1:5], 0, 0][:4])
LOOP_BUSY = float(sys.argv[5]) if sys.argv[5:] else 0
GATEWAYS = 32
REPORTS = 3
BEGAN = time.time() - 60


class Journal:
    state = State()
    runs_known_at = float("inf")
    ahead_s = time.time() - clock.now()

    def unix_time(self, now):
        return now + self.ahead_s

    def has_heard(self, role, name):
        return True

    def note_runs(self, news, dropped):
        self.state.runs |= {run.number: run for run in news}


class Stub:
    def __init__(self, role, name, first, answers):
        run = len(Journal.state.runs) + 1
        Journal.state.runs[run] = Run(run, role, name, BEGAN)
        self.peer = SimpleNamespace(role=role, name=name, incarnation=run)
        self.queue, self.answers, self.at, self.asked = asyncio.Queue(), answers, 0, 0
        self.booked = False
        self.report([pack(first)])

    def report(self, entries):
        at, run = self.at, self.peer.incarnation
        entries = [*entries, pack(Entry(self.asked, through=self.asked))]
        self.at += sum(4 + len(each) for each in entries)
        self.queue.put_nowait(Report(run, at, at, self.at, entries, self.asked))

    async def receive(self, *_):
        return await self.queue.get()

    def send(self, message):
        self.booked |= not isinstance(message, Collect)
        if isinstance(message, Collect) and message.through > self.asked:
            self.asked = message.through
            delay_s = random.uniform(0.01, 0.2)
            asyncio.get_running_loop().call_later(delay_s, self.report, self.answers.pop(0))

    def abort(self):
        pass


def requests(count):
    tenants = random.choices([f"t{n}" for n in range(100)], [1 / n for n in range(1, 101)], k=count)
    return [(random.randbytes(16), 1, name, BEGAN + 20 * random.random()) for name in tenants]


def hosts_of(each, running):
    rows = [(i, random.getrandbits(63), tenant_id(name), at, 0, 900) for i, _, name, at in running]
    ranges, ring_id = np.array(rows, RANGE), RingId(1, 1, each.name)
    answers = {host: [] for host in each.hosts}
    for number in range(REPORTS):
        reached = np.random.randint(0, 12, len(rows))  # The stage that each session's row is at.
        parts = {host: [] for host in each.hosts}
        for index, stage in enumerate(each.stages):
            ranges["end"] = 900 + 10 * number + (reached > index)
            parts[stage.host].append(Part(ring_id, stage.last_layer, ranges.tobytes()))
        parts[each.head].append(parts[each.hosts[-1]][-1])
        for host, own in parts.items():
            answers[host].append([pack(Entry(BEGAN, parts=tuple(own)))])
    first = Entry(BEGAN, rings=((ring_id, each),))
    return [Stub("agent", host, first, answers[host]) for host in each.hosts]


def said(some, result, tokens):
    return Entry(BEGAN, tuple(Delivery(*each, result, 700, 0, tokens, "c" * 75) for each in some))


def gateway_of(name, running):
    answers = [[pack(said(running, "unknown", 200 + 10 * n))] for n in range(REPORTS)]
    return Stub("gateway", name, Entry(BEGAN), answers)


def prefill(folder):
    db = Database(folder, "ledger")
    with transaction(db):
        db.execute("PRAGMA cache_size = -1000000")
        db.execute(
            "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < ?) "
            "INSERT INTO usage_requests "
            "SELECT randomblob(16), 1, 1e9 + i, zeroblob(200), NULL FROM n",
            (KEPT,),
        )
    db.close()


async def keep_loop_busy():
    """As a fleet's statuses do: short stretches of Python, with a system call after each."""
    while LOOP_BUSY:
        for _ in range(20):
            until = time.perf_counter() + 0.0005 * LOOP_BUSY
            while time.perf_counter() < until:
                pass
            await asyncio.sleep(0)
        await asyncio.sleep(0.01 * (1 - LOOP_BUSY))


async def main(folder):
    prefill(folder)
    hosts = [" ".join(f"r{r}h{s // 2}" for s in range(12)) for r in range(RINGS)]
    running = requests(SESSIONS)
    rings = [ring(f"r{r}", hosts[r], 12) for r in range(RINGS)]
    stubs = [stub for r, each in enumerate(rings) for stub in hosts_of(each, running[r::RINGS])]
    stubs += (gateway_of(f"g{n}", running[n::GATEWAYS]) for n in range(GATEWAYS))
    left = (said(requests(20_000 // GONE), "cancelled", 5) for _ in range(GONE))
    gone = [Stub("gateway", f"gone{n}", entry, []) for n, entry in enumerate(left)]
    service = LedgerService(Database(folder, "ledger"), Journal())
    tasks = [asyncio.create_task(w) for w in (service.run(), *map(service.converse, stubs + gone))]
    while not all(stub.booked for stub in stubs + gone):
        await asyncio.sleep(0.05)
    for task in tasks[1 + len(stubs) :]:
        task.cancel()
    for _, gap in await service._call(lambda: service._ledger.behind(time.time())):
        if "gone" in gap.cause:
            await service._call(lambda gap=gap: service._ledger.accept(gap.id, time.time()))
    tasks.append(asyncio.create_task(keep_loop_busy()))
    for by in ("stage",), ("tenant",), ("day", "tenant"):
        lines, began, cpu = [], time.monotonic(), time.process_time()
        link = SimpleNamespace(send=lambda message, lines=lines: lines.extend(message.lines))
        answer = await service._search(link, Query(by))
        took_s, cpu_s = time.monotonic() - began, time.process_time() - cpu
        gaps = sum(not gap.accepted for gap in answer.gaps)
        print(f"by {by}: {len(lines)} lines, {gaps} gaps, {took_s:.2f} s, {cpu_s:.2f} s of CPU")
    for task in tasks:
        task.cancel()


with tempfile.TemporaryDirectory() as scratch:
    uvloop.run(main(Path(scratch)))
