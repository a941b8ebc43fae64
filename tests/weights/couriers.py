"""Couriers with their real helper processes and links, told their shares by hand."""

import asyncio
import subprocess
from contextlib import asynccontextmanager
from functools import wraps
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from ringserve.backends.pieces import take_inventory
from ringserve.backends.registry import backend_for
from ringserve.backends.stand_in import write_model
from ringserve.proof.local import RINGSERVE
from ringserve.proof.simulator.loader import SIGNER
from ringserve.protocol.cluster import Cluster
from ringserve.protocol.handshake import Identity
from ringserve.protocol.link import advertised, bind, serve
from ringserve.protocol.plan.schema import Plan
from ringserve.protocol.weights import Route, Share, Shares
from ringserve.weights.courier import Courier
from tests.weights.sources import Web

LAYER = 1_000_000


def pinned(folder, *, knows_parts=True):
    backend = backend_for(folder)
    pin = backend.pin(folder, {})
    asked = backend if knows_parts else SimpleNamespace(parts=lambda *_: None)
    return replace(pin, inventory=take_inventory(asked, folder, pin))


def flip(folder, pin, tensor):
    [piece] = (each for each in pin.inventory.pieces if each.tensor == tensor)
    with (folder / pin.inventory.path(piece)).open("r+b") as file:
        file.seek(piece.offset + piece.size - 8)
        file.write(b"damaged!")


class Hosts:
    def __init__(self, root, tasks):
        self.root, self.tasks, self.running = root, tasks, []
        self.couriers, self.addresses = {}, {}

    def tell(self, name, model, pin, layers, *, ahead="", holders="", generation=1, **more):
        if name not in self.couriers:
            identity = Identity(Cluster(self.root / "cluster"), "agent", name)
            courier = self.couriers[name] = Courier(identity, self.root, self.root / name)
            listener = bind("127.0.0.1:0")
            self.addresses[name] = advertised(listener, None)
            for work in courier.run(), serve(identity, listener, None, take_weights=courier.take):
                self.running.append(self.tasks.create_task(work))
        route = Route(more.pop("depth", len(ahead)), tuple(ahead), tuple(more.pop("behind", "")))
        routes = dict.fromkeys(range(99), route)
        needs = None if layers is None else frozenset(layers)
        grant = SIGNER.grant("agent", name, pin.inventory.digest(), needs or frozenset())
        more = {"grant": grant, "signers": SIGNER.signers} | more
        share = Share(generation, str(model), pin, needs, routes, tuple(holders), **more)
        keep = frozenset([pin.inventory.digest()])
        self.couriers[name].assign(Shares((share,), self.addresses, keep))

    async def fetch(self, name, model, pin, layers, **how):
        self.tell(name, model, pin, layers, **how)
        return await self.couriers[name].folder(Plan("m", str(model), ()), pin, layers)

    async def whole(self, name):
        """Wait for its one share, whose fetch must not fail for good meanwhile."""
        stock = self.couriers[name].stock
        while stock.orders:
            assert not stock.status[0].final, stock.status[0].error
            await asyncio.sleep(0.02)
        [share] = stock.shares.shares
        return self.root / stock.folder(share.model, share.pin, share.layers)

    async def error(self, name):
        while not (error := self.couriers[name].stock.status[0].error):
            await asyncio.sleep(0.02)
        return error


@asynccontextmanager
async def some_hosts(root):
    async with asyncio.TaskGroup() as tasks:
        hosts, failure = Hosts(root, tasks), None
        try:
            yield hosts
        except AssertionError as error:  # The group would wrap it.
            failure = error
        for task in hosts.running:
            task.cancel()
    if failure:
        raise failure


def in_a_loop(test):
    return wraps(test)(lambda **fixtures: asyncio.run(test(**fixtures)))


@pytest.fixture
def web(tmp_path):
    subprocess.run(
        [*RINGSERVE, "init", "--cluster", tmp_path / "cluster", "--loaders", "127.0.0.1:1"],
        check=True,
    )
    write_model(tmp_path / "www" / "v7", 4, 7, layer_mb=LAYER / 1e6)
    with Web(tmp_path / "www") as web:
        web.model, web.pin = f"{web.url}/v7", pinned(web.folder / "v7")
        yield web
