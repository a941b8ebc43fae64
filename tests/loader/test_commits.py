import asyncio
from contextlib import closing, suppress
from itertools import product

from ringserve.loader.instructions import Commit
from ringserve.loader.journal import records, stored
from ringserve.loader.journal.commits import ToLog
from ringserve.log.restore import BACKUP
from ringserve.protocol.operator import Event
from ringserve.system.errors import RingserveError
from ringserve.system.worker import Worker
from tests.log.stores import one_disk

UNLOAD = Event(1.0, "unload", 3)


def test_an_unload_stays_beside_a_log_until_the_term_has_confirmed_a_commit(tmp_path):
    async def scene(files):
        async with one_disk(tmp_path) as (_, writer):
            saver = ToLog(writer, [], tmp_path, files)
            writer.needs_node = True
            entry = records.Entry(1, 1.0, records.Noted(UNLOAD))
            assert await saver.save(Commit((entry,), None)) is None
            assert stored.read_pending(tmp_path) == [UNLOAD]
            writer.needs_node, writer.away = False, ()
            assert await saver.save(Commit((), None))
            assert stored.read_pending(tmp_path) == []

    with closing(Worker(lambda: None)) as files:
        asyncio.run(scene(files))


def test_a_backup_is_halted_only_once_though_no_node_confirms_the_halt(tmp_path):
    async def scene(files):
        async with one_disk(tmp_path) as (_, writer):
            (tmp_path / BACKUP).write_text("{}")
            writer.needs_node = True
            entry = records.Entry(1, 1.0, records.Halted("it has a backup"))
            assert await ToLog(writer, [], tmp_path, files).save(Commit((entry,), None)) is None
            assert not (tmp_path / BACKUP).exists()

    with closing(Worker(lambda: None)) as files:
        asyncio.run(scene(files))


def test_no_flipped_bit_unloads_another_generation(tmp_path):
    stored.write_pending(tmp_path, [UNLOAD])
    sound = (path := tmp_path / stored.PENDING).read_bytes()
    for at, bit in product(range(len(sound)), range(8)):
        path.write_bytes(sound[:at] + bytes([sound[at] ^ 1 << bit]) + sound[at + 1 :])
        with suppress(RingserveError):
            assert stored.read_pending(tmp_path) == [UNLOAD]
