"""The ledger's service on a store that is stuck, full or impatient, and on a slow link."""

import asyncio
import sqlite3
import threading
import time
from contextlib import closing
from types import SimpleNamespace

import pytest

from ringserve.loader import backup
from ringserve.loader import usage_service as service
from ringserve.loader.ledger_process import service_on
from ringserve.loader.ledger_view import Answers, LoaderView, News
from ringserve.log import reserve
from ringserve.protocol.usage import Query
from ringserve.system import sql, sql_worker
from ringserve.system.errors import RingserveError
from ringserve.system.sql import Database, StoreError
from ringserve.usage.ledger import Ledger
from ringserve.usage.search import Collected, Search
from tests.loader import world as fleet
from tests.usage.books import Books
from tests.usage.world import run_stage, until


def test_a_ledger_that_does_not_answer_is_named_in_status_and_to_the_command(story, monkeypatch):
    thawed = threading.Event()

    async def tell(world):
        async with world.agent() as reporter, world.loader() as ledger:
            await run_stage(reporter, [(1, 1, 0, 5)])
            assert await world.usage() == (5, "")
            with monkeypatch.context() as patch:
                patch.setattr(sql_worker, "GIVE_UP_S", 0.1)
                ledger._db._connection.set_trace_callback(lambda _: thawed.wait())
                try:
                    await until(lambda: "has not answered" in ledger.problem)
                    with pytest.raises(RingserveError, match="has not answered"):
                        await world.usage()
                finally:
                    thawed.set()
            await until(lambda: not ledger.problem)
            assert (await world.usage())[0] == 5

    story(tell)


def test_details_expire_while_nothing_can_be_booked(story, monkeypatch):
    def full(*_):
        raise StoreError("database or disk is full")

    async def tell(world):
        held = world.folder / "store" / "ledger.reserve"
        sizes = []
        monkeypatch.setattr(Ledger, "follow_journal", full)
        monkeypatch.setattr(Ledger, "expire", lambda *_: sizes.append(held.stat().st_size))
        monkeypatch.setattr(service, "EXPIRE_AFTER_S", 0)
        async with world.loader():
            await until(lambda: sizes)
        assert (sizes[0], held.stat().st_size) == (0, reserve.RESERVE_BYTES)

    story(tell)


@pytest.mark.parametrize("store", ["is full", "was away"])
def test_only_a_ledger_that_writes_and_cannot_book_goes_without_confirmations(
    story, monkeypatch, store
):
    async def tell(world):
        forced, follow = [], Ledger.follow_journal

        def fail(*words):
            if store == "is full" or not forced:
                raise StoreError("no")
            return follow(*words)

        monkeypatch.setattr(Ledger, "follow_journal", fail)
        monkeypatch.setattr(
            Ledger, "advance", lambda *_, is_full=False, **__: forced.append(is_full) or 0
        )
        monkeypatch.setattr(service, "EXPIRE_AFTER_S", 0)
        async with world.loader():
            await until(lambda: forced[1:])
        assert forced[:2] == [False, store == "is full"]

    story(tell)


def test_a_report_may_compute_for_longer_than_a_paused_leader_is_waited_for(request, monkeypatch):
    url = request.getfixturevalue("postgres").database()
    ledger = service_on(url, LoaderView(Answers(fleet.World().core).to(News()), print))
    monkeypatch.setattr(Search, "_lines", lambda _: time.sleep(sql.STALLED_MS / 800) or [{"n": 1}])
    try:
        assert list(Search(ledger._db, Query(), Collected(0)).steps())[-1] == [{"n": 1}]
    finally:
        ledger._worker.close()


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


def test_a_damaged_total_fails_the_backup_and_stays_in_status_once_a_report_has_met_it(
    story, monkeypatch
):
    async def tell(world):
        path = world.folder / "store" / "ledger.sqlite"
        async with world.agent() as reporter, world.loader():
            await run_stage(reporter, [(1, 1, 0, 5)])
            assert await world.usage() == (5, "")
        backup._copy(path).close()
        with closing(sqlite3.connect(path, isolation_level=None)) as file:
            file.execute("UPDATE usage_totals SET amount = amount + 64")
        with pytest.raises(sqlite3.DatabaseError, match="stamp"):
            backup._copy(path)
        monkeypatch.setattr(service, "COLLECT_S", 0)  # The agent has gone.
        async with world.loader() as ledger:
            with pytest.raises(RingserveError, match="damaged row"):
                await world.usage()
            assert [each.kind for each in ledger.problems()] == ["ledger_down"]

    story(tell)


@pytest.mark.parametrize("name", [b"\xe1cme", b"bcme"])
def test_a_damaged_name_of_a_tenant_is_in_no_backup_and_no_report(tmp_path, name):
    with closing(Database(tmp_path, "ledger")) as db:
        books = Books(db)
        books.answer(1)
        backup._copy(db.path).close()
        with db.transaction():
            db.execute("UPDATE usage_tenants SET name = ?", (name,))
        with pytest.raises(sqlite3.DatabaseError, match="cannot be read"):
            backup._copy(db.path)
        with pytest.raises(StoreError, match="damaged row"):
            books.ask("tenant")


@pytest.mark.parametrize("damage", ["x'0493c1'", "x''"])
@pytest.mark.parametrize(
    "column", ["requests SET details", "accounts SET state", "rings SET stages"]
)
def test_a_row_that_a_report_could_not_read_fails_the_backup(story, column, damage):
    async def tell(world):
        path = world.folder / "store" / "ledger.sqlite"
        async with world.agent() as reporter, world.loader():
            await run_stage(reporter, [(1, 1, 0, 5)])
            assert await world.usage() == (5, "")
        backup._copy(path).close()
        with closing(sqlite3.connect(path, isolation_level=None)) as file:
            assert file.execute(f"UPDATE usage_{column} = {damage}").rowcount
        with pytest.raises(sqlite3.DatabaseError, match="cannot be read"):
            backup._copy(path)

    story(tell)
