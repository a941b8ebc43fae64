"""A loader's part in the upgrade from 0.10.0 or earlier, whose store had tables in place of a log.

The first leader appends the old keys and usage, and the old journal behind a mark of "unfinished".
Only once all that has fitted does it fence the old store, and release the mark with one small
record. A log whose journal is missing or unfinished is converted again from the start, so a kill at
any point loses nothing. Up to the fence, the earlier release can still open its store.

An operator who goes back to the earlier release restores its backup and recovers it, which gives up
the log of the first upgrade. Nodes then set their copies of that aside, and a loader refuses its
own. A new log has no era of its own until it is checked, since its old store may be an old disk.
"""

import asyncio
import logging
import time
from collections.abc import AsyncIterator, Callable, Generator, Iterable, Iterator
from contextlib import ExitStack, asynccontextmanager, closing, suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple, NoReturn

import msgspec

from ringserve.idempotency.service import KeyService
from ringserve.loader.core import Loader
from ringserve.loader.journal import stored
from ringserve.loader.journal.stored import UNFINISHED
from ringserve.log import store as logs
from ringserve.log.errors import FullError, StoreError
from ringserve.log.etcd import store as etcd
from ringserve.log.etcd.folders import SCHEME
from ringserve.log.records import MAX_PAYLOAD_BYTES, Record, Stream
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
GIVEN_UP = (
    "an earlier release has recovered its store since this log was converted from it; remove the "
    "log, as the deployment guide says under Upgrades, so that the store is converted again"
)

log = logging.getLogger(__name__)


class _Piece(NamedTuple):
    stream: Stream
    payload: bytes
    is_last: bool = False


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
        self._is_settled = False

    async def prepare(self) -> None:
        reader = self._store.reader
        if not (await reader.outline()).last:
            await reader.call(self._create_log)
        if not self._is_settled and await self._has_journal():
            await self._settle()

    async def _first_payload(self) -> bytes:
        page = await self._store.reader.read("journal", 0)
        return page[0].payload if page else b""

    async def _has_journal(self) -> bool:
        return await self._first_payload() not in (b"", UNFINISHED)

    async def _settle(self) -> None:
        """Put the old store behind a log that has a journal, unless the old store is later."""
        with closing(Worker(lambda: None)) as worker:
            recovered_at = int(await worker.call(self._last_recovery))
        if recovered_at > (await self._store.reader.outline()).own[-1].era:
            progress = await self._read_progress()
            if not progress or recovered_at > progress.history.recovered_at:
                raise RingserveError(GIVEN_UP)
        await self._retire_patroni()

    async def _retire_patroni(self) -> None:
        """Rename Patroni's folders once converted, since only a copy of them was fenced."""
        if folder := self._patroni:
            with suppress(FileNotFoundError):
                await asyncio.to_thread(folder.rename, folder.with_suffix(".converted"))
        self._is_settled = True

    def _last_recovery(self) -> float:
        """0 if the old store is fenced or unreadable, so that its remains stop no later loader."""
        with suppress(RingserveError), ExitStack() as stack:
            if location := self._old_location(stack):
                old = stack.enter_context(tables.opened(location))
                if 0 < self._format(old.journal) < FENCE:
                    from ringserve.migrate import journal

                    return journal.recovered_at(old.journal)
        return 0

    async def _read_progress(self) -> Progress | None:
        progress = None
        async for page in self._store.reader.pages("upgrade", 0):
            progress = msgspec.msgpack.decode(page[-1].payload, type=Progress)
        return progress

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
        first = await self._first_payload()
        if first == UNFINISHED or not (first or writer.lost):
            async with _keeping_the_lead(writer):
                await self._append_all(writer, explain)
        elif first and not self._is_settled:
            async with _keeping_the_lead(writer):
                await self._settle()
        self._progress = await self._read_progress()

    async def _append_all(self, writer: Writer, explain: Callable[[str], None]) -> None:
        payloads, first = self._payloads(), dict[Stream, Record]()
        with closing(Worker(payloads.close)) as worker:
            while found := await worker.call(lambda: next(payloads, None)):
                stream, payload, is_last = found
                explain(f"is converting the {stream} of an earlier release's store")
                # Each stream's first record releases those of an unfinished try.
                release = 0 if stream in first else ALL_BEFORE
                if is_last:
                    release = first[stream].index + 1
                writer.is_converting = not is_last
                first.setdefault(stream, await _append(writer, stream, payload, release, explain))
        if not first and await self._first_payload() == UNFINISHED:
            # The old store was lost in mid-conversion. The nodes' marks halt an empty journal.
            await writer.append("journal", stored.encode(()), ALL_BEFORE)
        while await self._first_payload() == UNFINISHED:  # The own copy hears of a release last.
            await writer.prove()
        if first:
            await self._retire_patroni()

    def _payloads(self) -> Generator[_Piece, None, None]:
        with ExitStack() as stack:
            if not (location := self._old_location(stack)):
                return
            old = stack.enter_context(tables.opened(location))
            if not (version := self._format(old.journal) % FENCE):
                return
            from ringserve.migrate import journal, ledger

            old.journal.execute("SAVEPOINT untouched")
            old.journal.execute("UPDATE leader SET format = ?", (version,))
            *pages, last = journal.payloads(old.journal, time.time())
            past = history.read(old)
            awaited = keys.Awaited(keys.doubt_s(old.keys, past))
            yield from _of("keys", keys.payloads(old.keys, past, awaited.for_s))
            yield from _of("usage", ledger.payloads(old.ledger, time.time()))
            yield from _of("upgrade", [msgspec.msgpack.encode(Progress(past, awaited))])
            yield from _of("journal", [UNFINISHED, *pages])
            old.journal.execute("ROLLBACK TO SAVEPOINT untouched")
            # The term deposes an old loader that is still running. No node has seen it.
            fence = "UPDATE leader SET format = format + ?, term = term + 1 WHERE format < ?"
            old.journal.execute(fence, (FENCE, FENCE))
        yield _Piece("journal", last, is_last=True)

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


def _of(stream: Stream, payloads: Iterable[bytes]) -> Iterator[_Piece]:
    return (_Piece(stream, payload) for payload in payloads)


async def _append(
    writer: Writer, stream: Stream, payload: bytes, release: int, explain: Callable[[str], None]
) -> Record:
    if len(payload) > MAX_PAYLOAD_BYTES:
        raise RingserveError(
            f"an entry of the old store's {stream} has over {MAX_PAYLOAD_BYTES >> 20} MiB, so the "
            "store cannot be converted; the earlier release still opens it"
        )
    while True:
        try:
            return await writer.append(stream, payload, release)
        except FullError as error:
            explain(f"is waiting for room to convert an earlier store: {error}")
            await asyncio.sleep(BEAT_S)


@asynccontextmanager
async def _keeping_the_lead(writer: Writer) -> AsyncIterator[None]:
    """Commit heartbeats during slow work, or a standby would take over."""
    beating = asyncio.create_task(_beat(writer))
    try:
        yield
    finally:
        beating.cancel()


async def _beat(writer: Writer) -> None:
    with suppress(StoreError):  # The next append raises it too.
        while True:
            await writer.prove()
            await asyncio.sleep(BEAT_S)
