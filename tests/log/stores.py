"""A real lone store with no node, for tests of what is built on the log."""

import asyncio
from contextlib import asynccontextmanager

from ringserve.log.store import create, leading, open_store
from ringserve.protocol import credentials
from ringserve.protocol.cluster import SETTINGS_FILE, Cluster, Settings
from ringserve.protocol.handshake import Identity

CLUSTER_ID = "c"


def identity(folder, role="loader", name="loader"):
    """Of the cluster in `folder`, which is made on first use."""
    if not (folder / SETTINGS_FILE).exists():
        folder.mkdir(parents=True, exist_ok=True)
        Settings(CLUSTER_ID, ("127.0.0.1:1",)).write(folder)
        credentials.issue(folder)
    return Identity(Cluster(folder), role, name)


async def next_page(reader, stream, after):
    while not (page := await reader.read(stream, after)):
        await asyncio.sleep(0.05)
    return page


@asynccontextmanager
async def running(loader, location, state_dir):
    store = open_store(loader, location, state_dir)
    task = asyncio.create_task(store.run())
    try:
        yield store
    finally:
        task.cancel()
        await asyncio.wait([task])
        await store.reader.call(store.reader.copy.close)
        store.reader.close()


@asynccontextmanager
async def one_disk(folder):
    """Yield a store and its writer. The log is `folder`/log.sqlite, and each use is a new term."""
    loader = identity(folder / "cluster")
    if not (folder / "log.sqlite").exists():
        create(folder, CLUSTER_ID)
    async with running(loader, folder, folder) as store, leading(store) as writer:
        yield store, writer
