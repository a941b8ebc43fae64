"""Times commits of the default store, with three holders in processes of their own.

Run `python bench/log_commits.py [FOLDER]`. A keyed request appends two records of 100 bytes, one
after the other, with no batching of its own.
"""

import asyncio
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import uvloop

from ringserve.log.holder import Holder
from ringserve.log.store import create, leading, open_store
from ringserve.protocol import credentials
from ringserve.protocol.cluster import Cluster, Settings
from ringserve.protocol.handshake import Identity
from ringserve.protocol.link import advertised, bind, serve

RUN_S = 4


async def hold(folder, name):
    (folder / name).mkdir()
    await Holder(Identity(Cluster(folder), "agent", name), folder / name).run()


async def measure(writer, clients):
    waits = []

    async def client(until):
        while (began := time.monotonic()) < until:
            await writer.append("keys", bytes(100))
            waits.append(1000 * (time.monotonic() - began))

    await asyncio.gather(*(client(time.monotonic() + RUN_S) for _ in range(clients)))
    cuts = statistics.quantiles(waits, n=100)
    rate = len(waits) / 2 / RUN_S
    print(f"{clients} clients: {rate:.0f} requests/s, p50 {cuts[49]:.1f}, p99 {cuts[98]:.1f} ms")


async def lead(folder, listener):
    identity = Identity(Cluster(folder), "loader", "loader")
    store = open_store(identity, folder, folder)
    async with asyncio.TaskGroup() as tasks:
        jobs = [*map(tasks.create_task, (store.run(), serve(identity, listener, store.converse)))]
        async with leading(store) as writer:
            while store.holders() != ("agent a", "agent b", "agent c"):
                await asyncio.sleep(0.1)
            for clients in 1, 16, 256:
                await measure(writer, clients)
        for job in jobs:
            job.cancel()


def main(parent=None):
    with tempfile.TemporaryDirectory(dir=parent) as name, bind("127.0.0.1:0") as listener:
        Settings("c", (advertised(listener, None),)).write(folder := Path(name))
        credentials.issue(folder)
        create(folder, "c")
        holders = [subprocess.Popen([sys.executable, __file__, name, each]) for each in "abc"]
        try:
            uvloop.run(lead(folder, listener))
        finally:
            for holder in holders:
                holder.kill()
                holder.wait()


if __name__ == "__main__":
    if len(sys.argv) == 3:
        uvloop.run(hold(Path(sys.argv[1]), sys.argv[2]))
    main(*sys.argv[1:])
