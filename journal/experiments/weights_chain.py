"""Times a source, a standby and six hosts on shaped links, with no ring. Give it a model folder."""

import asyncio
import multiprocessing
import resource
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from msgspec.structs import replace

from ringserve.backends.pieces import take_inventory
from ringserve.backends.registry import backend_for
from ringserve.proof.machines import Network
from ringserve.protocol.cluster import Cluster
from ringserve.protocol.handshake import Identity
from ringserve.protocol.link import bind, serve
from ringserve.protocol.weights import Route, Share, Shares
from ringserve.weights.courier import Courier


async def node(name, layers, ahead):
    identity = Identity(Cluster(work / "cluster"), "agent", name)
    courier = Courier(identity, work, model.parent if name == "source" else work / name)
    listening = serve(identity, bind(addresses[name]), None, take_weights=courier.take)
    tasks = [asyncio.create_task(each) for each in (courier.run(), listening)]
    everyone.wait()
    began = time.monotonic()
    routes = dict.fromkeys(range(99), Route(len(ahead), ahead))
    share = Share(1, url, pin, layers and frozenset(layers), routes, ("source",))
    courier.assign(Shares((share,), addresses))
    while courier.stock.orders:
        await asyncio.sleep(0.05)
    took_s = time.monotonic() - began
    await asyncio.to_thread(everyone.wait)
    await asyncio.sleep(1)
    used = resource.getrusage(resource.RUSAGE_CHILDREN)
    print(f"{name} {took_s:.1f} s; CPU: user {used.ru_utime:.1f}, system {used.ru_stime:.1f}")
    for task in tasks:
        task.cancel()


model = Path(sys.argv[1]).resolve()
url = f"http://127.0.0.1:1/{model.name}"  # Never asked. With a URL, no loader is either.
pin = backend_for(model).pin(model, {})
pin = replace(pin, inventory=take_inventory(backend_for(model), model, pin))
nodes = {"source": (None, ()), "standby": (range(pin.layers), ())}
nodes |= {f"h{n}": (range(n, pin.layers, 6), ("standby",)) for n in range(6)}
network = Network()
addresses = {name: f"{network.add(name)}:7401" for name in nodes}
everyone = multiprocessing.Barrier(len(nodes))
with tempfile.TemporaryDirectory() as folder:
    work = Path(folder)
    init = ["ringserve", "init", "--cluster", work / "cluster", "--loaders", "127.0.0.1:1"]
    subprocess.run(init, check=True, capture_output=True)
    processes = []
    for name, what in nodes.items():
        network.shape(name, 2.5e9)
        with network.on(name):
            run = lambda *arguments: asyncio.run(node(*arguments))  # noqa: E731
            processes.append(multiprocessing.Process(target=run, args=(name, *what)))
            processes[-1].start()
    for process in processes:
        process.join()
