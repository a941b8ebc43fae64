"""The ledger's service on a store that is stuck, full or damaged, and on a slow link."""

import asyncio
import sqlite3
import threading
from contextlib import closing
from types import SimpleNamespace

import pytest
from apsw import SQLITE_TRACE_STMT

from ringserve.protocol.usage import Query
from ringserve.system import sql_worker
from ringserve.system.errors import RingserveError
from ringserve.system.sql import StoreError
from ringserve.usage.ledger import Ledger
from ringserve.usage.search import Search
from tests.usage.world import answered, run_stage, until


def test_a_ledger_that_does_not_answer_is_named_in_status_and_to_the_command(story, monkeypatch):
    thawed = threading.Event()

    async def tell(world):
        async with world.agent() as reporter, world.loader() as ledger:
            await run_stage(reporter, [(1, 1, 0, 5)])
            assert await world.usage() == (5, "")
            with monkeypatch.context() as patch:
                patch.setattr(sql_worker, "GIVE_UP_S", 0.1)
                ledger._cache.db._connection.trace_v2(SQLITE_TRACE_STMT, lambda _: thawed.wait())
                try:
                    await until(lambda: "has not answered" in ledger.problem)
                    with pytest.raises(RingserveError, match="has not answered"):
                        await world.usage()
                finally:
                    thawed.set()
            await until(lambda: not ledger.problem)
            assert (await world.usage())[0] == 5

    story(tell)


def test_a_report_is_sent_no_faster_than_it_is_read(story, monkeypatch):
    class SlowLink(SimpleNamespace):
        def send(self, message):
            self.unread += len(message.lines)

        async def drain(self):
            await asyncio.sleep(0)
            self.batches.append(self.unread)
            self.unread = 0

    async def tell(world):
        link = SlowLink(unread=0, batches=[])
        monkeypatch.setattr(Search, "_lines", lambda _: [{"n": n} for n in range(5000)])
        async with world.loader() as ledger:
            await ledger._search(link, Query())
        assert sum(link.batches) == 5000 and max(link.batches) <= 250

    story(tell)


def test_a_full_ledger_waits_for_room_and_deletes_nothing(story, monkeypatch):
    def full(*_):
        raise StoreError("database or disk is full")

    async def tell(world):
        async with world.agent() as reporter, world.loader() as ledger:
            await run_stage(reporter, [(1, 1, 0, 5)])
            assert await world.usage() == (5, "")
            with monkeypatch.context() as patch:
                patch.setattr(Ledger, "follow_journal", full)
                await until(lambda: "disk is full" in ledger.problem)
                patch.setattr(Ledger, "expire", lambda *_: pytest.fail("details went"))
                ledger._expire_at = 0
                await run_stage(reporter, [(1, 1, 0, 9)])
                with pytest.raises(RingserveError, match="disk is full"):
                    await world.usage()
                await until(lambda: ledger._waiting)
            await until(lambda: not ledger.problem)
            assert await world.usage() == (9, "")

    story(tell)


@pytest.mark.parametrize(
    "damage",
    [
        "totals SET amount = amount + 64",
        "tenants SET name = x'e1636d65'",
        "tenants SET name = x'62636d65'",
        *(
            f"{column} = {value}"
            for column in ("requests SET details", "accounts SET state", "rings SET stages")
            for value in ("x'0493c1'", "x''")
        ),
        "the file",
    ],
)
def test_a_damaged_cache_gives_no_report_and_is_rebuilt_from_the_log(story, damage):
    async def reports(world):
        return [await world.usage(by=(by,)) for by in ("stage", "tenant", "request")]

    async def tell(world):
        path = world.folder / "store" / "usage.sqlite"
        async with world.agent() as reporter:
            async with world.loader():
                await run_stage(reporter, [(1, 1, 0, 5)])
                reporter.add(answered(1))
                assert await reports(world) == [(5, "")] * 3
            if damage == "the file":
                path.write_bytes(b"x" * 8192)
            else:
                with closing(sqlite3.connect(path, isolation_level=None)) as file:
                    file.execute("BEGIN")
                    assert file.execute(f"UPDATE usage_{damage}").rowcount
                    file.execute("DELETE FROM usage_changes")  # No trigger sees a flipped bit.
                    file.execute("COMMIT")
            async with world.loader() as ledger:
                with pytest.raises(RingserveError, match="being rebuilt"):
                    await reports(world)
                assert ledger._cache.is_lost.is_set()
            async with world.loader():
                assert await reports(world) == [(5, "")] * 3

    story(tell)
