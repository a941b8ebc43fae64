"""A loader's part in the upgrade from 0.10.0 or earlier, whose store had tables in place of a log.

The first leader appends the old keys and usage, fences the old store, and then appends the old
journal. A log with no journal is converted again from the start, so a kill at any point loses
nothing. Up to the fence, the earlier release can still open its store.
"""

import asyncio
import logging
import time
from collections.abc import Callable, Generator, Iterator
from contextlib import ExitStack, closing, suppress
from functools import partial
from pathlib import Path
from typing import NoReturn

import msgspec

from ringserve.idempotency.service import KeyService
from ringserve.loader.core import Loader
from ringserve.log import store as logs
from ringserve.log.errors import FullError, StoreError
from ringserve.log.etcd import store as etcd
from ringserve.log.etcd.folders import SCHEME
from ringserve.log.records import Stream
from ringserve.log.writer import Writer
from ringserve.migrate import history, keys, patroni, tables
from ringserve.migrate.check import ALL_BEFORE, Check, Progress
from ringserve.migrate.tables import Tables
from ringserve.protocol.link import Link
from ringserve.system.errors import RingserveError
from ringserve.system.worker import Worker

FENCE = 100
"""This is added to the old journal's format, so that every earlier release refuses it."""
BEAT_S = 0.2
HAS_INDEX = "SELECT 1 FROM pg_index WHERE indrelid = to_regclass('journal')"
"""A dump's indexes are made last, so with none its restore is still under way."""

log = logging.getLogger(__name__)


class Upgrade:
    """See `loader.shell.Upgrade` for when each method is called."""

    def __init__(self, store: logs.Store, location: str | Path, state_dir: Path) -> None:
        self._store = store
        self._location = location
        self._patroni = state_dir / etcd.OLD_STORE if str(location).startswith(SCHEME) else None
        """For a store in etcd: the folder that has the old servers' data folders."""
        self._cluster_id = store.identity.cluster.id
        self._progress: Progress | None = None
        self._check: Check | None = None

    async def prepare(self) -> None:
        reader = self._store.reader
        if not (await reader.outline()).last:
            await reader.call(self._create_log)
        await self._retire_patroni()

    async def _retire_patroni(self) -> None:
        """Rename Patroni's folders once converted, since only a copy of them was fenced."""
        reader, folder = self._store.reader, self._patroni
        if not folder:
            return
        if await reader.call(folder.exists) and await reader.read("journal", 0):
            await reader.call(partial(folder.rename, folder.with_suffix(".converted")))

    def _create_log(self) -> None:
        """Make a log for an unfenced old store. A fenced one had a log, which must be found."""
        if self._patroni:
            if self._patroni.exists():
                self._create_if_missing(partial(etcd.create, awaits_upgrade=True))
            return
        with tables.opened(self._location) as old:  # Its locks let one loader in at a time.
            if 0 < self._format(old.journal) < FENCE:
                self._create_if_missing(logs.create)

    def _create_if_missing(self, create: Callable[..., None]) -> None:
        self._store.reader.copy.close()  # It has the lock of an empty file, which a kill may leave.
        try:
            create(self._location, self._cluster_id)
        except RingserveError:
            if logs.is_missing(self._location, self._cluster_id):
                raise

    def _old_location(self, stack: ExitStack) -> str | Path | None:
        if not self._patroni:
            return self._location
        if not self._patroni.exists():
            return None
        return stack.enter_context(patroni.served(sorted(self._patroni.iterdir())))

    def _format(self, journal: Tables) -> int:
        """0 if there is no old journal."""
        if not journal.has_table("leader"):
            return 0
        rows = journal.execute("SELECT format, cluster_id FROM leader")
        where = journal.path or "the database"
        if not rows or not (journal.path or journal.execute(HAS_INDEX)):
            raise StoreError(f"the journal in {where} is incomplete; let the restore finish")
        [(version, cluster_id)] = rows
        if cluster_id != self._cluster_id:
            raise RingserveError(f"the journal in {where} belongs to another cluster")
        return int(version)

    async def convert(self, writer: Writer, explain: Callable[[str], None]) -> None:
        reader = self._store.reader
        if not (writer.lost or await reader.read("journal", 0)):
            beating = asyncio.create_task(_keep_the_lead(writer))
            try:
                await self._append_all(writer, explain)
            finally:
                beating.cancel()
            await self._retire_patroni()
        self._progress = None
        async for page in reader.pages("upgrade", 0):
            self._progress = msgspec.msgpack.decode(page[-1].payload, type=Progress)

    async def _append_all(self, writer: Writer, explain: Callable[[str], None]) -> None:
        payloads, begun = self._payloads(), set[Stream]()
        with closing(Worker(payloads.close)) as worker:
            while found := await worker.call(lambda: next(payloads, None)):
                stream, payload = found
                explain(f"is converting the {stream} of an earlier release's store")
                while True:
                    try:  # Each stream's first record releases those of an unfinished try.
                        await writer.append(stream, payload, 0 if stream in begun else ALL_BEFORE)
                        break
                    except FullError as error:
                        explain(f"is waiting for room to convert an earlier store: {error}")
                        await asyncio.sleep(BEAT_S)
                begun.add(stream)

    def _payloads(self) -> Generator[tuple[Stream, bytes], None, None]:
        with ExitStack() as stack:
            if not (location := self._old_location(stack)):
                return
            old = stack.enter_context(tables.opened(location))
            if not (version := self._format(old.journal) % FENCE):
                return
            from ringserve.migrate import journal, ledger

            old.journal.execute("SAVEPOINT untouched")
            old.journal.execute("UPDATE leader SET format = ?", (version,))
            last = journal.payloads(old.journal, time.time())
            past = history.read(old)
            awaited = keys.Awaited(keys.doubt_s(old.keys, past))
            yield from _of("keys", keys.payloads(old.keys, past, awaited.for_s))
            yield from _of("usage", ledger.payloads(old.ledger, time.time()))
            yield "upgrade", msgspec.msgpack.encode(Progress(past, awaited))
            old.journal.execute("ROLLBACK TO SAVEPOINT untouched")
            # The term deposes an old loader that is still running. No node has seen it.
            fence = "UPDATE leader SET format = format + ?, term = term + 1 WHERE format < ?"
            old.journal.execute(fence, (FENCE, FENCE))
        yield "journal", last

    async def lead(self, core: Loader, keys: KeyService, writer: Writer) -> NoReturn:
        self._check = Check(self._progress, core, keys, writer)
        try:
            await self._check.run()
        finally:
            self._check = None

    async def converse(self, link: Link) -> None:
        if self._check:
            await self._check.converse(link)
        else:  # The log has not started, and the node would dial again at once.
            await asyncio.sleep(2)


def _of(stream: Stream, payloads: Iterator[bytes]) -> Iterator[tuple[Stream, bytes]]:
    return ((stream, payload) for payload in payloads)


async def _keep_the_lead(writer: Writer) -> None:
    """Commit heartbeats during the conversion, or a standby would take over."""
    with suppress(StoreError):  # The next append raises it too.
        while True:
            await writer.prove()
            await asyncio.sleep(BEAT_S)
