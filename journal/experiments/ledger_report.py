"""Times a usage report over a fleet with every session running, on the real ledger service.

    python journal/experiments/ledger_report.py RINGS SESSIONS [KEPT_REQUESTS [LOOP_BUSY]]

Links are stubs and logs are packed beforehand, so the figures are the loader's alone. Each ring has
12 stages on 6 hosts. The ledger has each stream's first token, and none of its rows.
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

from ringserve.plan.schema import Plan
from ringserve.proof.plans import ring
from ringserve.protocol.control import AssignedLoad, Load, RingState
from ringserve.protocol.usage import RANGE, Booked, Collect, Entry, Outcome, Part, Query, Report
from ringserve.rows import tenant_id
from ringserve.sql import Database
from ringserve.usage.log import pack
from ringserve.usage.service import LedgerService
from ringserve.usage.tables import transaction

RINGS, SESSIONS = map(int, sys.argv[1:3])
KEPT = int(sys.argv[3]) if sys.argv[3:] else 0
LOOP_BUSY = float(sys.argv[4]) if sys.argv[4:] else 0
REPORTS = 3


class Stub:
    def __init__(self, name, run, first, answers):
        self.peer = SimpleNamespace(role="agent", name=name, incarnation=run)
        self.queue, self.answers, self.at, self.booked = asyncio.Queue(), answers, 0, False
        self.question = 0
        self.report(first)

    def report(self, entries):
        at, run = self.at, self.peer.incarnation
        self.at += 1
        self.queue.put_nowait(Report(run, at, at, at + 1, entries, time.time(), self.question))

    async def receive(self, *_):
        return await self.queue.get()

    def send(self, message):
        self.booked |= isinstance(message, Booked)
        if isinstance(message, Collect) and message.question > self.question:
            self.question = message.question
            delay_s = random.uniform(0.01, 0.2)
            asyncio.get_running_loop().call_later(delay_s, self.report, self.answers.pop(0))

    def abort(self):
        pass


def stubs_of(load, each, numbers):
    now, count = time.time(), SESSIONS // RINGS
    tenants = random.choices([f"t{n}" for n in range(100)], [1 / n for n in range(1, 101)], k=count)
    ids = [random.randbytes(16) for _ in tenants]
    rows = [
        (request, random.getrandbits(63), tenant_id(name), now - 20 * random.random(), 0, 900)
        for request, name in zip(ids, tenants, strict=True)
    ]
    ranges, ring_id = np.array(rows, RANGE), load.ring_id(each.name)
    firsts = [
        pack(Entry(now, Outcome(i, 1, n, now, "unknown", 700, 0, 1, "c" * 75, True, 5)))
        for i, n in zip(ids, tenants, strict=True)
    ]
    answers = {host: [] for host in each.hosts}
    for number in range(REPORTS):
        reached = np.random.randint(0, 12, count)  # The stage that each session's row is at.
        parts = {host: [] for host in each.hosts}
        for index, stage in enumerate(each.stages):
            ranges["end"] = 900 + 10 * number + (reached > index)
            parts[stage.host].append(Part(ring_id, stage.last_layer, ranges.tobytes()))
        parts[each.head].append(parts[each.hosts[-1]][-1])
        for host, own in parts.items():
            answers[host].append([pack(Entry(now, None, tuple(own), (), now, True))])
    for host in each.hosts:
        yield Stub(host, next(numbers), firsts if host == each.head else [], answers[host])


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
    rings = tuple(ring(f"r{r}", hosts[r], 12) for r in range(RINGS))
    load = Load(1, 1, Plan("m", "/m", rings), None)
    states = {each.name: RingState.SERVING for each in rings}
    loads = [(AssignedLoad(load, states), states)]
    service = LedgerService(Database(folder, "ledger"), lambda: loads, list, has_a_past=False)
    numbers = iter(range(1, 10**6))
    stubs = [stub for each in rings for stub in stubs_of(load, each, numbers)]
    tasks = [asyncio.create_task(w) for w in (service.run(), *map(service.converse, stubs))]
    tasks.append(asyncio.create_task(keep_loop_busy()))
    began = time.monotonic()
    while not all(stub.booked for stub in stubs):
        await asyncio.sleep(0.05)
    print(f"{SESSIONS} outcomes booked in {time.monotonic() - began:.2f} s")
    for by in ("stage",), ("tenant",), ("day", "tenant"):
        lines, began = [], time.monotonic()
        link = SimpleNamespace(send=lambda message, lines=lines: lines.extend(message.lines))
        answer = await service._search(link, Query(by))
        took_s = time.monotonic() - began
        print(f"by {by}: {len(lines)} lines, {len(answer.gaps)} gaps, {took_s:.2f} s")
    for task in tasks:
        task.cancel()


with tempfile.TemporaryDirectory() as scratch:
    uvloop.run(main(Path(scratch)))
