"""What a report may call complete after a rebuild or an upgrade, and with which bytes."""

from contextlib import closing, suppress
from pathlib import Path

import msgspec
import pytest

from ringserve.proof.simulator.books import InMemory
from ringserve.sql import Database, StoreError
from ringserve.usage import exports, search
from ringserve.usage.tables import put_ring
from tests.postgres import postgres  # noqa: F401
from tests.usage.books import NOW, Books
from tests.usage.model import RINGS, ring_id
from tests.usage.test_ledger import restore
from tests.usage.test_rebuilt import accept_all

# ruff: noqa: F811


def test_a_rebuilt_ledger_lists_the_accepted_gaps_that_an_export_had():
    books = Books(InMemory())
    books.silent.add("h6")
    books.checkpoint(10)
    accept_all(books)
    period = {"by": "tenant", "since": NOW, "until": books.now}
    first = books.export(**period)
    books.now += 1
    books.lose_ledger()
    books.checkpoint(1)
    accept_all(books)
    assert first[1] and books.export(**period) == first


def test_a_rebuilt_ledger_that_lacks_an_export_s_accepted_gap_says_so():
    books = Books(InMemory())
    with books.db.transaction():
        books.db.execute("INSERT INTO usage_gaps VALUES ('', 'x', 0, 0, 9, ?, ?)", (NOW, NOW + 1))
    books.checkpoint(10)
    accept_all(books)
    period = {"by": "tenant", "since": NOW, "until": books.now}
    assert [gap.cause for gap in books.export(**period)[1]] == ["x"]
    books.now += 1
    books.lose_ledger()
    books.checkpoint(1)
    for _ in range(2):
        (gap,) = books.export(**period)[1]
        assert "other accepted gaps" in gap.cause and gap.accepted


def five_requests():
    books = Books(InMemory())
    for number in range(1, 6):
        books.answer(number)
    books.checkpoint(10)
    return books, {"by": "request", "since": NOW, "until": books.now}


def test_the_same_lines_on_other_pages_are_not_changed(monkeypatch):
    books, period = five_requests()
    first = books.export(**period)
    monkeypatch.setattr(search, "PAGE", 2)
    assert len(first[0]) == 5 and books.export(**period) == first


def test_an_earlier_release_s_digest_of_several_pages_still_holds(monkeypatch):
    monkeypatch.setattr(search, "PAGE", 2)
    books, period = five_requests()
    with books.db.transaction():  # As that release made it.
        exports._put(books.db, [(101714841535085342, "8409ccab07bb01", 1800000010.0, 1800000010.0)])
    assert not books.export(**period)[1]
    assert books.size("exports") == 1


@pytest.mark.parametrize("log_is_booked", [False, True])
def test_a_killed_gateway_of_0_5_0_is_a_gap_unless_its_log_was_booked(log_is_booked):
    db = InMemory()
    restore(db, Path(__file__).with_name("format-2"))
    with db.transaction():
        for (state,) in db.execute("SELECT state FROM usage_runs"):
            changed = msgspec.msgpack.encode([*msgspec.msgpack.decode(state)[:-1], log_is_booked])
            db.execute("UPDATE usage_runs SET state = ? WHERE state = ?", (changed, state))
    books = Books(db, nodes=())
    books.now = 2e9
    assert ("gw1" in books.gaps()) != log_is_booked


@pytest.mark.parametrize("table", ["exports", "rings"])
def test_a_table_that_a_dump_has_yet_to_index_takes_no_row_twice(postgres, table):
    def write():
        with db.transaction():
            exports._put(db, [(2, "query", NOW, NOW)])
            put_ring(db, ring_id("solo"), RINGS["solo"])

    with closing(Database(postgres.database(), "ledger")) as db:
        books = Books(db, nodes=())
        books.share()
        write()
        with db.transaction():
            db.execute(f"ALTER TABLE usage_{table} DROP CONSTRAINT usage_{table}_pkey")
        with suppress(StoreError):
            write()
        assert books.size(table) == 1
