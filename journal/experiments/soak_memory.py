"""Many small conversations and a reload every two minutes, with each node's own memory over time.

python journal/experiments/soak_memory.py MINUTES REQUESTS_PER_S
"""

import asyncio
import itertools
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path
from random import Random

import uvloop

from ringserve.proof import client
from ringserve.proof.bench.traffic import request_body, words
from ringserve.proof.local import LocalCluster
from ringserve.proof.plans import ring
from ringserve.proof.processes import title

LOOPS = 32


def own_mib(process):
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(status.split("RssAnon:")[1].split()[0]) / 1024


async def talk(url, random, outcomes, per_s):
    sender = client.Client(reuse_connections=True)
    while True:
        messages = []
        for turn in range(2):
            messages.append({"role": "user", "content": words(random, 20)})
            key = random.randbytes(8).hex() if random.random() < 0.1 * turn else None
            call = client.Call(client.Request(url, request_body("m", messages, 2), key=key))
            exchange, _ = await asyncio.gather(sender.run(call), asyncio.sleep(LOOPS / per_s))
            outcomes[exchange.outcome] += 1
            messages.append({"role": "assistant", "content": exchange.text})


async def soak(cluster, minutes, per_s):
    plans = [cluster.plan(ring("r", "h1 h2", 2), model=cluster.model(n, 2)) for n in (1, 2)]
    cluster.up(plans[0])
    outcomes, began = Counter(), time.monotonic()
    url = cluster.gateways[0]
    tasks = [asyncio.create_task(talk(url, Random(n), outcomes, per_s)) for n in range(LOOPS)]
    for number in itertools.count(1):
        await asyncio.sleep(120)
        sizes = (
            f"{node.name}/{''.join(title(each).split()[1:2])} {own_mib(each):.1f}"
            for node in cluster.nodes
            for each in (node.family() if node.role == "loader" else [node.process])
        )
        print(f"{(time.monotonic() - began) / 60:.0f} min", dict(outcomes), *sizes, flush=True)
        if time.monotonic() > began + 60 * minutes or any(task.done() for task in tasks):
            return
        await asyncio.to_thread(cluster.load, plans[number % 2], check=False)


with tempfile.TemporaryDirectory() as folder:
    cluster = LocalCluster(Path(folder))
    try:
        uvloop.run(soak(cluster, *map(float, sys.argv[1:])))
    finally:
        cluster.down()
