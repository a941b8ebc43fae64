"""Runs the real ledger among a cell's 600 real reporters, whose requests are made up.

    PYTHONPATH=.:journal/experiments python journal/experiments/ledger_in_a_cell.py [RATE [SECONDS]]

The nodes' logs, links and rounds are real, and their ranges come from no stage. It prints the
ledger's share of a core and its bookings, the time of a report, and whether the bills are right.
"""

import asyncio
import gc
import multiprocessing
import random
import resource
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import numpy as np
from ledger_booking import NODES, PLAN, Request

from ringserve.protocol.cluster import Cluster
from ringserve.protocol.fence import RingId
from ringserve.protocol.handshake import Identity
from ringserve.protocol.usage import RANGE, Entry, Part, Run
from ringserve.usage import log
from ringserve.usage.ledger import Ledger
from ringserve.usage.reporter import Reporter
from tests.usage.world import World

RATE, SECONDS = map(int, [*sys.argv[1:], *("1500", "60")[len(sys.argv) - 1 :]])
PROCESSES, WARM_S, TICK_S = 3, 20, 0.1


def requests(start):
    """A full load is running at the start, and all end at the end."""
    random.seed(1)
    made = [Request(start - 60 + n / RATE) for n in range(RATE * (60 + SECONDS))]
    for each in made:
        each.began = max(each.began, start)
        each.end = min(each.end, start + SECONDS + 1)
    return sorted((each for each in made if each.end > start), key=lambda each: each.end)


def log_ranges(reporter, own, ring, host):
    scribe, checkpoint, done = reporter._scribe, reporter._scribe.checkpoint, 0
    layers = [s.last_layer for s in ring.stages if s.host == host] + [95] * (host == ring.head)
    scribe._append(Entry(0, rings=((RingId(1, 1, ring.name), ring),)))

    def with_ranges(now, asked, *rest, **named):
        nonlocal done
        at, first, is_asked = time.time(), done, asked > scribe.collected
        while done < len(own) and own[done].end < at - 2 * (not is_asked):
            done += 1
        due = own[first:done] + [each for each in own[done:] if is_asked and each.began < at]
        ranges = np.array([each.range(at) for each in due], RANGE).tobytes()
        for layer in layers if due else ():
            scribe._append(Entry(now, parts=(Part(RingId(1, 1, ring.name), layer, ranges),)))
        checkpoint(now, asked, *rest, **named)

    scribe.checkpoint = with_ranges


async def nodes(folder, start, turn):
    disk = log.Disk(fsync=lambda _: None, segment_bytes=1 << 20, memory=folder)
    every, of, reporters = requests(start), defaultdict(list), {}
    for each in every:
        of[f"g{each.gateway}"].append(each)
        of[each.ring].append(each)
    async with asyncio.TaskGroup() as tasks:
        for run, (role, name) in list(enumerate(NODES, 1))[turn::PROCESSES]:
            reporter = Reporter(Identity(Cluster(folder), role, name, run), folder / name, disk)
            reporters[name] = reporter
            if role == "agent":
                number = int(name[1:].partition("h")[0])
                log_ranges(reporter, of[number], PLAN[number], name)
            else:  # Only a report needs them, and the gateways share a core here.
                reporter.running = lambda own=of[name], r=reporter: [
                    each.delivery(now)
                    for now in [time.time()] * (r._asked > r._scribe.collected)
                    for each in own
                    if each.began < now < each.end
                ]
            tasks.create_task(reporter.run())
            await asyncio.sleep(0.02)
        for each in every:
            if each.end > time.time():
                await asyncio.sleep(each.end - time.time() + TICK_S)
            for name in reporters.keys() & {f"g{each.gateway}", PLAN[each.ring].head}:
                reporters[name].add(each.delivery(each.end))


def run_nodes(*arguments):
    gc.disable()
    asyncio.run(nodes(*arguments))


async def main(folder):
    world, start, bookings = World(folder), time.time() + WARM_S, []
    book = Ledger.book
    Ledger.book = lambda self, some: bookings.append(time.time()) or book(self, some)
    world.journal.state.runs = {n: Run(n, *node, start - WARM_S) for n, node in enumerate(NODES, 1)}
    spawn = multiprocessing.get_context("spawn").Process
    crowds = [spawn(target=run_nodes, args=(folder, start, n)) for n in range(PROCESSES)]
    try:
        async with world.loader():
            for each in crowds:
                each.start()
            await asyncio.sleep(WARM_S + 10)
            cpu, since = time.process_time(), time.time()
            await asyncio.sleep(start + SECONDS - 15 - since)
            took = time.time() - since
            share, count = (time.process_time() - cpu) / took, sum(at > since for at in bookings)
            print(f"{share:.2f} cores; {count / took:.1f} bookings/s", end="; ", flush=True)
            began = time.time()
            await world.usage(by=("tenant",))
            print(f"a report took {time.time() - began:.1f} s", end="; ", flush=True)
            await asyncio.sleep(start + SECONDS + 3 - time.time())
            while (found := await world.completed())[1]:
                pass
            late_s, rows = time.time() - start - SECONDS, (await world.usage(by=("tenant",)))[0]
            mib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
    finally:
        for each in crowds:
            each.kill()
    every = requests(start)
    right = len(every), sum(each.range(each.end)[5] - each.cached for each in every)
    print(f"complete {late_s:.0f} s after the end; {mib} MiB; right: {(found[0], rows) == right}")


if __name__ == "__main__":
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    gc.freeze()
    gc.set_threshold(100_000)  # As a loader does.
    sys.setswitchinterval(0.001)
    with tempfile.TemporaryDirectory() as scratch:
        asyncio.run(main(Path(scratch)))
