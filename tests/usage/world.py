"""Real records, logs, links and ledger in one process, with made-up batches."""

import asyncio
import errno
import os
import shutil
import time
from contextlib import asynccontextmanager

from ringserve.client.link import ask_ledger as ask
from ringserve.loader.journal.records import Recovery
from ringserve.loader.journal.state import State
from ringserve.loader.ledger_view import Answers
from ringserve.log.reader import Reader
from ringserve.protocol import credentials
from ringserve.protocol.cluster import Cluster, Settings
from ringserve.protocol.handshake import Identity
from ringserve.protocol.link import advertised, bind, serve
from ringserve.protocol.usage import Accept, Query, Run
from ringserve.system import clock
from ringserve.usage import log, service
from ringserve.usage.cache import Cache
from ringserve.usage.gaps import LOST
from ringserve.usage.record import Record, reopened
from ringserve.usage.reporter import Reporter
from ringserve.usage.tables import transaction
from ringserve.usage.view import Append, LoaderView
from tests.log.stores import one_disk
from tests.usage.books import ended
from tests.usage.model import RINGS, assignment, batch, ring_id


class Journal:
    """As much of the loader's core as the ledger uses."""

    def __init__(self):
        self.state = State()
        self.dropped = []
        self._ahead_s = time.time() - clock.now()

    @property
    def runs_known_at(self):
        return self.unix_time(clock.now())

    def unix_time(self, now):
        return now + self._ahead_s

    @property
    def sure(self):
        return not self.state.halted

    def drop_runs(self, numbers):
        self.dropped += numbers

    def recover(self):
        self.state.halted = ""
        self.state.recoveries += (Recovery(self.runs_known_at, (), ()),)


class World:
    def __init__(self, folder):
        self.folder, self.journal, self.disk = folder, Journal(), log.Disk()
        self.listener = bind("127.0.0.1:0")
        credentials.issue(folder)
        Settings("c", (advertised(self.listener, None),)).write(folder)
        self.cluster = Cluster(folder)
        (folder / "store").mkdir()

    @asynccontextmanager
    async def running(self, *jobs):
        tasks = [asyncio.create_task(job) for job in jobs]
        try:
            yield
        finally:
            for task in tasks:
                task.cancel()
            for ending in await asyncio.gather(*tasks, return_exceptions=True):
                assert isinstance(ending, asyncio.CancelledError), ending

    @asynccontextmanager
    async def loader(self):
        def send(news):
            if isinstance(news, Append):
                answers.append(news, view.hear)
            else:
                asyncio.get_running_loop().call_soon(view.hear, answers.to(news))

        async with one_disk(self.folder / "store") as (store, self.writer):
            answers = Answers(self.journal, self.writer)
            view = LoaderView(answers.first_word(), send)
            reader = Reader.beside_loader(store.copy_location, self.cluster.id)
            ledger = service.LedgerService(cache := Cache(self.folder / "store", reader), view)
            links = serve(Identity(self.cluster, "loader", "l"), self.listener, ledger.converse)
            async with self.running(ledger.run(), links):
                yield ledger
            await cache.close()
            reader.copy.close()
            reader.close()

    @asynccontextmanager
    async def agent(self, state="h6", role="agent", name="h6"):
        """Leaving this is a crash."""
        identity = Identity(self.cluster, role, name)
        run = Run(identity.incarnation, role, name, self.journal.runs_known_at)
        self.journal.state.runs[run.number] = run
        reporter = Reporter(identity, self.folder / state, self.disk)
        reporter.assigned(assignment(rings=("solo",)))
        async with self.running(reporter.run()):
            yield reporter
        reporter._writer.close()
        reporter._writer._thread.join()

    def gateway(self):
        return self.agent("g", "gateway", "g")

    async def usage(self, column="rows", **fields):
        lines, answer = await ask(Identity(self.cluster, "operator", "o"), Query(**fields))
        return sum(each[column] for each in lines), " ".join(
            g.cause for g in answer.gaps if not g.accepted
        )

    async def accept_loss(self):
        operator = Identity(self.cluster, "operator", "o")
        (gap,) = (gap for gap in (await ask(operator, Query()))[1].gaps if gap.cause == LOST)
        await ask(operator, Accept(gap.id))

    def head(self, ledger):
        def read():
            with transaction(ledger._cache.db) as head:
                return head

        return ledger._call(read)

    def completed(self):
        return self.usage("completed", by=("tenant",))

    def lose_ledger(self):
        """Every copy of the log is lost, and an operator recovers."""
        shutil.rmtree(self.folder / "store")
        self.journal.recover()

    def lose_cache(self):
        for path in self.folder.glob("store/usage.sqlite*"):
            path.unlink()

    def records(self):
        runs = self.journal.state.runs
        return [path for run in runs for path in self.disk.memory.glob(f"*-usage-{run}.*")]


def new_stage(reporter, generation=1):
    """Return a new record's name, and the stage's end of it."""
    reader = reporter.new_record(ring_id("solo", generation), RINGS["solo"], 0)
    return reader.path, Record(reopened(reader.mapping.fileno()))


async def run_stage(reporter, *batches, generation=1):
    reporter.assigned(assignment(generation, ("solo",)))
    path, record = new_stage(reporter, generation)
    for each in batches:
        record.add(batch(*each))
    return path


def answered(number):
    return ended(number, "completed", began=time.time())


def full(*_):
    raise OSError(errno.ENOSPC, "No space left on device")


def fill_disk(patch):
    """Blocks that a file has already can still be written, and shared memory has room."""
    pwrite, fallocate = os.pwrite, os.posix_fallocate

    def is_memory(file):
        return os.fstat(file).st_dev == os.stat("/dev/shm").st_dev

    def in_place(file, data, offset):
        room = len(data) if is_memory(file) else os.fstat(file).st_size - offset
        return pwrite(file, data[:room], offset) if room > 0 else full()

    def reserve(file, offset, size):
        return (fallocate if is_memory(file) else full)(file, offset, size)

    patch.setattr(os, "posix_fallocate", reserve)
    patch.setattr(os, "pwrite", in_place)


async def until(condition):
    async with asyncio.timeout(60):
        while not condition():
            await asyncio.sleep(0.01)
