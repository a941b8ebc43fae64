"""Keyed requests a second that a real loader and store sustain, with a day's keys stored.

    python bench/keys.py [--stored 1500000] [--rate 4000] [--seconds 20] [UP_OPTION ...]

It starts a cluster with `up`, so pass `--replicated` for etcd. This process then acts as one more
gateway, which only asks about keys: a lookup and then a binding for each request, as a real one
does. In the end the leader is killed, and a sample of the keys must still be bound.
"""

import argparse
import asyncio
import hashlib
import json
import random
import tempfile
import time
from pathlib import Path

import msgspec
import uvloop

from ringserve.gateway.shell import FROM_LOADER
from ringserve.proof.local import LocalCluster
from ringserve.proof.plans import ring
from ringserve.protocol import control
from ringserve.protocol.cluster import Cluster
from ringserve.protocol.handshake import Identity
from ringserve.protocol.redial import dial_loader

IN_FLIGHT = 2000
SAMPLE = 2000


class Asker:
    """Request number N has a key of its own, and its questions have the number N."""

    def __init__(self, link):
        self.link = link
        self.due = {}
        self.waits_s = []
        self.loads = {}
        self.sequence = 0
        self.answered = asyncio.Event()

    async def listen(self):
        self.link.send_change(msgspec.msgpack.encode(control.Join("bench.invalid:1", None, None)))
        telling = asyncio.create_task(self.tell())
        try:
            while True:
                match await self.link.receive(FROM_LOADER):
                    case control.Bound(refusal=why) if why:
                        raise SystemExit(why)
                    case control.Bound(number, _, 0, key, born=born):
                        self.link.send(control.Bind(number, key, key, 1, number, False, born, 16))
                    case control.Bound(number, load_id=load_id):
                        self.waits_s.append(time.monotonic() - self.due.pop(number))
                        self.loads[number % SAMPLE] = number, load_id
                        self.answered.set()
                    case control.Assignment(sequence=sequence):
                        self.sequence = sequence
        finally:
            telling.cancel()

    async def tell(self):
        while True:
            self.link.send(control.GatewayStatus(time.monotonic(), self.sequence, ()))
            await asyncio.sleep(control.STATUS_S / 2)

    def ask(self, number, due, *, looks=True, load_id=None):
        """A key is bound to a load whose id is its number, which shows later that it was kept."""
        key = hashlib.md5(number.to_bytes(8)).digest()
        self.due[number] = due
        self.link.send(
            control.Bind(number, key, key, 1, number if load_id is None else load_id, looks)
        )

    async def until_fewer_than(self, count):
        while len(self.due) >= count:
            self.answered.clear()
            await self.answered.wait()

    async def flood(self, numbers, seconds=float("inf"), *, looks=True):
        began, self.waits_s = time.monotonic(), []
        for number in numbers:
            await self.until_fewer_than(IN_FLIGHT)
            self.ask(number, now := time.monotonic(), looks=looks)
            if now > began + seconds:
                break
        return await self.figures(began)

    async def pace(self, numbers, seconds, rate):
        """Poisson arrivals. A wait counts from when its request was due."""
        due = began = time.monotonic()
        self.waits_s = []
        while (due := due + random.expovariate(rate)) < began + seconds:
            if due > time.monotonic():
                await asyncio.sleep(max(0.001, due - time.monotonic()))
            self.ask(next(numbers), due)
        return await self.figures(began)

    async def figures(self, began):
        await self.until_fewer_than(1)
        waits_s = sorted(self.waits_s)
        found = {f"p{n}_ms": round(1000 * waits_s[len(waits_s) * n // 100], 1) for n in (50, 99)}
        return {"per_s": round(len(waits_s) / (time.monotonic() - began)), **found}


async def asking(cluster, scene):
    identity = Identity(Cluster(cluster.folder), "gateway", "bench")
    asker = Asker(await dial_loader(identity, "control"))
    jobs = [asyncio.create_task(job) for job in (asker.listen(), scene(asker))]
    done, _ = await asyncio.wait(jobs, return_when=asyncio.FIRST_COMPLETED)
    asker.link.abort()
    for job in jobs:
        job.cancel()
    return done.pop().result()


def measure(cluster, args):
    numbers = iter(range(args.stored + 1, 2**62))

    async def scene(asker):
        show("fill", await asker.flood(range(1, args.stored + 1), looks=False))
        for _ in range(3):
            show("paced", await asker.pace(numbers, args.seconds, args.rate))
            show("flood", await asker.flood(numbers, args.seconds))
        flooding = asyncio.create_task(asker.flood(numbers, 5))
        began = time.monotonic()
        await asyncio.to_thread(cluster.run, "unload", 1)
        show("unload in a flood", {"command_s": round(time.monotonic() - began, 2)})
        await flooding
        return [number for number, _ in asker.loads.values()]

    async def check(asker):
        for number in sample:
            asker.ask(number, time.monotonic(), looks=False, load_id=0)
            await asker.until_fewer_than(1)
            assert asker.loads[number % SAMPLE] == (number, number)

    newest = uvloop.run(asking(cluster, scene))
    sample = [*random.sample(range(1, args.stored + 1), min(args.stored, 200)), *newest[-200:]]
    leader = cluster.node(cluster.json("status")["loader"])
    count = next(numbers)
    for name in "idempotency.sqlite", "log.sqlite":
        size = (leader.state_dir / name).stat().st_size
        show(name, {"keys": count, "bytes_a_key": round(size / count)})
    cluster.restart(leader)
    cluster.run("drain", "--ring", "east", check=False)  # It returns once a loader is sure.
    uvloop.run(asking(cluster, check))
    show("after the leader's death", {"keys_still_bound": len(sample)})


def show(name, figures):
    print(f"{name}: {json.dumps(figures)}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--stored", type=int, default=1_500_000, help="a day at 17 a second")
    parser.add_argument("--rate", type=float, default=4000)
    parser.add_argument("--seconds", type=float, default=20)
    args, options = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as root:
        cluster = LocalCluster(Path(root))
        try:
            cluster.up(cluster.plan(ring("east", "h1 h2 h3", 12)), *options)
            measure(cluster, args)
        finally:
            cluster.down()


if __name__ == "__main__":
    main()
