"""Converts an old store as a loader does, with no node and no core."""

import asyncio
from contextlib import asynccontextmanager
from types import SimpleNamespace
from unittest.mock import patch

from ringserve.log.records import STREAMS
from ringserve.log.store import leading
from ringserve.migrate.store import Upgrade
from ringserve.protocol.cluster import Cluster
from ringserve.protocol.handshake import Identity
from ringserve.system.worker import Worker
from tests.log.stores import running


class Joined(Worker):
    """After a failed conversion, the real one unlocks the old store a moment later."""

    def close(self):
        super().close()
        self.join()


@asynccontextmanager
async def converting(root, location, now):
    """Yield the store and its writer. `root` has an unpacked cluster."""
    identity = Identity(Cluster(root / "cluster"), "loader", "loader")
    async with running(identity, location, root) as store:
        upgrade = Upgrade(store, location, root)
        await upgrade.prepare()
        async with leading(store) as writer:
            with patch("ringserve.migrate.store.time", SimpleNamespace(time=lambda: now)):
                await upgrade.convert(writer, lambda excuse: None)
            yield store, writer


def converted(root, location, now):
    """The payloads of each stream."""

    async def main():
        async with converting(root, location, now) as (store, _):
            return {
                stream: [r.payload async for page in store.reader.pages(stream, 0) for r in page]
                for stream in STREAMS[1:]
            }

    with patch("ringserve.migrate.store.Worker", Joined):
        return asyncio.run(main())
