"""Feeds the real ledger service a fleet's reports, and watches the loader's event loop.

    python journal/experiments/ledger_load.py RINGS STAGES REQUESTS_PER_S SECONDS [LOOP_BUSY [KEPT]]

Links are stubs and reports are encoded beforehand, so the figures are the ledger's alone.
"""

import asyncio
import random
import resource
import sys
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numpy as np
import uvloop
from ringserve.plan.schema import Plan
from ringserve.sql import Database

from ringserve.proof.plans import ring
from ringserve.protocol.control import AssignedLoad, Load, RingState
from ringserve.protocol.usage import RANGE, Outcome, Outcomes, Part, Report
from ringserve.rows import tenant_id
from ringserve.usage.service import LedgerService
from ringserve.usage.tables import turn

PERIOD_S = 2
RINGS, STAGES, RATE, SECONDS = map(int, sys.argv[1:5])
LOOP_BUSY = float(sys.argv[5]) if sys.argv[5:] else 0
KEPT = int(sys.argv[6]) if sys.argv[6:] else 0
encode = msgspec.msgpack.encode
waits = []


class Stub:
    def __init__(self, role, name, messages):
        self.peer = SimpleNamespace(role=role, name=name, incarnation=1)
        self.messages, self.due = messages[::-1], time.monotonic() + random.random() * PERIOD_S
        self.confirmed, self.done = asyncio.Event(), asyncio.Event()
        self.confirmed.set()

    async def receive(self, decoder, *_):
        await self.confirmed.wait()
        self.confirmed.clear()
        if not self.messages:
            self.done.set()
            await asyncio.Event().wait()
        await asyncio.sleep(self.due - time.monotonic())
        return decoder.decode(self.messages.pop())

    def send(self, _):
        waits.append(time.monotonic() - self.due)
        self.due += PERIOD_S
        self.confirmed.set()

    def abort(self):
        pass


def script(load):
    nodes, tenants, now = {}, [f"t{n}" for n in range(100)], time.time()
    for number in range(1, SECONDS // PERIOD_S + 1):
        for index, each in enumerate(load.plan.rings):
            names = random.choices(tenants, [1 / n for n in range(1, 101)], k=RATE * 2 // RINGS)
            ids = [random.randbytes(16) for _ in names]
            ranges = np.array(
                [(i, 1, tenant_id(n), now, 0, 900) for i, n in zip(ids, names, strict=True)], RANGE
            )
            ring_id, parts = load.ring_id(each.name), {}
            for stage in each.stages:
                ranges["began"] += 0.001
                part = Part(ring_id, stage.last_layer, ranges.tobytes())
                parts.setdefault(stage.host, []).append(part)
            parts[each.head].append(part)
            for host, own in parts.items():
                report = Report(1, number, 0, now, (ring_id,), tuple(own))
                nodes.setdefault(("agent", host), []).append(encode(report))
            outcomes = [
                Outcome(i, 1, n, now - 1, "completed", 700, 0, 201, "c" * 75)
                for i, n in zip(ids, names, strict=True)
            ]
            nodes.setdefault(("gateway", f"g{index}"), []).append(encode(Outcomes(now, outcomes)))
    return nodes


async def watch(lags):
    while True:
        started = time.perf_counter()
        await asyncio.sleep(0.005)
        woke = time.perf_counter()
        lags.append(woke - started - 0.005)
        while time.perf_counter() < woke + 0.005 * LOOP_BUSY / (1 - LOOP_BUSY):
            pass


def prefill(folder):
    db = Database(folder, "ledger")
    with turn(db):
        db.execute("PRAGMA cache_size = -1000000")
        db.execute(
            "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < ?) "
            "INSERT INTO usage_requests SELECT randomblob(16), 1, 1e9 + i, zeroblob(200) FROM n",
            (KEPT,),
        )
    db.close()


async def main(folder):
    prefill(folder)
    hosts = [" ".join(f"r{r}h{s // 2}" for s in range(STAGES)) for r in range(RINGS)]
    rings = tuple(ring(f"r{r}", hosts[r], STAGES) for r in range(RINGS))
    load = Load(1, 1, Plan("m", "/m", rings), None)
    states = {each.name: RingState.SERVING for each in rings}
    service = LedgerService(
        Database(folder, "ledger"), lambda: [(AssignedLoad(load, states), states)]
    )
    stubs = [Stub(*name, messages) for name, messages in script(load).items()]
    lags, started, loop_cpu, cpu = [], time.monotonic(), time.thread_time(), time.process_time()
    before = resource.getrusage(resource.RUSAGE_SELF).ru_oublock
    work = [service.run(), watch(lags), *map(service.converse, stubs)]
    tasks = [asyncio.create_task(each) for each in work]
    for stub in stubs:
        await stub.done.wait()
    took = time.monotonic() - started
    ledger_cpu = time.process_time() - cpu - (time.thread_time() - loop_cpu)
    size = (folder / "ledger.sqlite").stat().st_size
    written = (resource.getrusage(resource.RUSAGE_SELF).ru_oublock - before) * 512
    print(
        f"{RATE * STAGES} stage-sessions/s: took {took:.1f} s, thread {ledger_cpu / took:.0%}",
        f"loop lag p50/p99/max ms {np.percentile(lags, [50, 99, 100]).round(4) * 1000}",
        f"confirmed after p50/max s {np.percentile(waits, [50, 100]).round(2)}",
        f"{size / (RATE * SECONDS + KEPT):.0f} bytes a request",
        f"written {written / took / 1e6:.0f} MB/s",
        sep="; ",
    )
    for task in tasks:
        task.cancel()


with tempfile.TemporaryDirectory() as scratch:
    uvloop.run(main(Path(scratch)))
