"""A lone store and its holders in one event loop, on real files and links."""

import asyncio
import shutil
import time
from contextlib import AsyncExitStack, asynccontextmanager, closing

import uvloop

from ringserve.loader.instructions import Commit
from ringserve.loader.journal import stored
from ringserve.loader.journal.commits import ToLog
from ringserve.loader.journal.records import Entry, Recovery
from ringserve.log.holder import Holder
from ringserve.log.holders import LOADER
from ringserve.log.store import create
from ringserve.protocol import credentials
from ringserve.protocol.cluster import Cluster, Settings
from ringserve.protocol.handshake import Identity
from ringserve.protocol.link import advertised, bind, serve
from ringserve.system.worker import Worker
from tests.log.stores import CLUSTER_ID, running

PATIENCE_S = 30


async def until(holds):
    async with asyncio.timeout(PATIENCE_S):
        while not (found := holds()):
            await asyncio.sleep(0.01)
    return found


async def payloads(store, stream="journal"):
    return [record.payload async for page in store.reader.pages(stream, 0) for record in page]


async def save_recovery(writer, folder):
    """Save it as a loader does, and return the record's payload."""
    entries = (Entry(1, 0, Recovery(time.time(), (), ())),)
    with closing(Worker(lambda: None)) as files:
        await ToLog(writer, [], folder, files).save(Commit(entries, None))
    await writer.prove()
    return stored.encode(entries)


async def end(task):
    task.cancel()
    await asyncio.wait([task])


class Network:
    def __init__(self, folder, location=None, loaders=("loader",)):
        self.folder = folder
        self.disk = folder / "loader"
        self.location = location or self.disk
        self.listeners = {name: bind("127.0.0.1:0") for name in loaders}
        addresses = tuple(advertised(each, None) for each in self.listeners.values())
        Settings(CLUSTER_ID, addresses).write(folder)
        credentials.issue(folder)
        create(self.location, CLUSTER_ID)
        self.nodes = {}

    def start(self, *names):
        for name in names:
            (self.folder / name).mkdir(exist_ok=True)
            holder = Holder(Identity(Cluster(self.folder), "agent", name), self.folder / name)
            self.nodes[name] = holder, asyncio.create_task(holder.run())

    async def kill(self, *names, wipe=False):
        for name in names:
            holder, task = self.nodes.pop(name)
            await end(task)
            await holder._worker.call(lambda: None)
            if wipe:
                shutil.rmtree(self.folder / name)

    @asynccontextmanager
    async def loader(self, name="loader"):
        """A store that has yet to stand."""
        identity = Identity(Cluster(self.folder), "loader", name)
        async with running(identity, self.location, self.disk) as store:
            listener = self.listeners[name]
            links = serve(identity, listener, store.converse, objection=store.objection)
            task = asyncio.create_task(links)
            try:
                yield store
            finally:
                await end(task)
                await store.resign()

    @asynccontextmanager
    async def leader(self, name="loader"):
        async with self.loader(name) as store:
            yield store, await lead(store)

    def snapshot(self, name="loader"):
        """Return a function that puts the folder back as it is now."""
        folder, kept = self.folder / name, self.folder / f"{name}.old"
        shutil.copytree(folder, kept)

        def put_back():
            shutil.rmtree(folder)
            kept.rename(folder)

        return put_back


async def lead(store):
    async with asyncio.timeout(PATIENCE_S):
        await store.stand(lambda excuse: None)
        return await store.start()


async def held_by(store, writer, *names):
    """Wait until exactly these are the holders, for good. Raise if the term ends first."""
    wanted = {name if name == LOADER else f"agent {name}" for name in names}
    await until(lambda: set(store.holders()) in (wanted, set()))
    await writer.append("upgrade", b"")


def scene(test):
    """Run an async test of `net`, and end the nodes that it leaves."""

    def run(tmp_path):
        uvloop.run(play(test, Network(tmp_path)))

    run.__name__ = test.__name__
    return run


async def play(test, net):
    async with AsyncExitStack() as stack:
        for listener in net.listeners.values():
            stack.enter_context(listener)
        try:
            await asyncio.wait_for(test(net), 4 * PATIENCE_S)
        finally:
            await net.kill(*net.nodes)
