"""Ledgers of every earlier format open whole, and their closed periods keep their bytes."""

import json
import os
import shutil
import signal
import sqlite3
from contextlib import closing
from itertools import count
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from ringserve.protocol.usage import Closed
from ringserve.rows import tenant_id
from ringserve.system.sql import Database
from ringserve.usage import search
from ringserve.usage.booking import Arrival
from ringserve.usage.gaps import LOST
from ringserve.usage.log import Disk
from ringserve.usage.record_reader import FIRST, RecordReader
from ringserve.usage.scribe import Scribe
from tests.usage.books import NOW, Books, ended, restore
from tests.usage.model import part

HERE = Path(__file__)
EVENTFUL = ["format-6", "format-6-rebuilt"]
"""0.7.0 wrote them. They have resends that were left out, accepted gaps and digests."""


def test_files_of_the_first_format_still_open(db, tmp_path):
    kept = shutil.copytree(HERE.with_name("format-1"), tmp_path / "kept")
    restore(db, kept)
    books = Books(db)
    books.now += 6000
    books.report("h6", *RecordReader(kept / "stage.record").unlogged(FIRST).parts)
    books.checkpoint(1)
    (line,) = books.ask(by="tenant")[0]
    assert "h6 lost" in books.gaps(), "it may have lost records since it last reported"
    books.report("h6", closed=(Closed(tenant_id("h6"), 1, True),))
    assert not books.gaps(by="tenant")
    books.now += 1
    books.report("h6", replace(part("solo", 0, (9, 9, 0, 5, books.now)), has_outcomes=False))
    books.checkpoint(1)
    assert "tokens and results were lost" in books.gaps(by="tenant") and not books.gaps()
    assert (line["tenant"], line["rows"], line["repeated_rows"]) == ("acme", 20, 12)
    assert (line["prompt_tokens"], line["completion_tokens"], line["completed"]) == (8, 5, 1)


@pytest.mark.parametrize("ledger_is", ["kept", "lost"])
def test_a_ledger_and_logs_of_the_second_format_open_whole(db, tmp_path, ledger_is):
    """Release 0.5.0 made them, and its own reports before and after it read the logs' ends."""
    kept = shutil.copytree(HERE.with_name("format-2"), tmp_path / "kept")
    reports = json.loads((kept / "reports.json").read_text())

    def assert_reports(wanted, *ignored):
        for by, lines in wanted.items():
            for line, old in zip(books.ask(by)[0], lines, strict=True):
                line.pop("model", None)
                assert line.pop("warming_rows", 0) == 0
                assert line | {key: old[key] for key in ignored if key in old} == old

    books = Books(db, nodes=())
    books.now = 2e9
    if ledger_is == "kept":
        restore(db, kept)
        assert_reports(reports["before"], "attempts")
        assert books.gaps(), "the ends of the logs are not booked"
    for number, node in enumerate(["h1", "h2", "gw1"], 1):
        role = "gateway" if node == "gw1" else "agent"
        with closing(Scribe(kept / node, role, node, number, Disk())) as scribe:
            scribe.checkpoint(books.now, books.now, [])
            scribe.booked.update(books.ledger.positions([*scribe.log.ends]).positions)
            while scribe.log.owed(scribe.booked):
                (booked,) = books.ledger.book([Arrival(role, node, books.now, scribe.report())])
                scribe.booked.update(booked.positions)
    assert_reports(reports["after"], "attempts", "began")
    assert not books.gaps()


def test_a_ledger_of_the_third_format_gives_the_same_exports_and_books_on(db):
    kept = HERE.with_name("format-3")
    restore(db, kept)
    books = Books(db, nodes=())
    books.now += 5000
    for by, until, lines, gaps in json.loads((kept / "reports.json").read_text()):
        again, answer = books.ask(by, since=NOW, until=until)
        assert (again, msgspec.to_builtins(answer.gaps)) == (lines, gaps)
    books.runs["h1"] = 50
    books.report("h1", part("east", 3, (1, 10, 0, 20, books.now)))
    assert books.rows() == 30


def assert_exports(books, kept):
    for by, since, until, lines, gaps in json.loads((kept / "reports.json").read_text()):
        again, answer = books.ask(by, since=since, until=until)
        assert json.dumps([again, msgspec.to_builtins(answer.gaps)]) == json.dumps([lines, gaps])
        assert not answer.names_models


@pytest.mark.parametrize("name", EVENTFUL)
def test_closed_periods_keep_their_bytes_whatever_is_booked_later(db, monkeypatch, name):
    monkeypatch.setattr(search, "PAGE", 7)
    restore(db, kept := HERE.with_name(name))
    books = Books(db, nodes=())
    books.now += 10**6
    assert_exports(books, kept)
    assert books.ledger.advance(books.now) >= books.head().expired > NOW
    books.runs["unused"] = 99
    books.begin("h6")
    del books.runs["unused"]
    books.report("h6", *(part("solo", 0, (n, 999, 0, 30, books.now)) for n in range(1, 5)))
    books.checkpoint(1)
    assert_exports(books, kept)
    assert {line["model"] for line in books.ask("model", until=NOW + 3600)[0]} == {"m"}


@pytest.mark.parametrize("rows_come_first", [False, True])
def test_a_resend_that_0_7_0_left_out_is_not_billed_when_it_comes_again(db, rows_come_first):
    """Request 4 was billed in the first hour, and resent after its details had expired."""
    restore(db, HERE.with_name("format-6"))
    books = Books(db, nodes=())
    books.now += 18_200
    bill = books.bill()
    books.runs |= {"h6": 98, "g": 99}
    facts = [
        lambda: books.report("h6", part("solo", 0, (4, 999, 0, 4, books.now))),
        lambda: books.deliver(ended(4, "completed", began=books.now, tokens=4, born=NOW + 5)),
    ]
    for book in facts if rows_come_first else reversed(facts):
        book()
        books.checkpoint(10)
        assert books.bill() == bill


def test_a_backup_that_an_earlier_release_took_is_a_loss(tmp_path):
    with closing(Database(tmp_path, "ledger")) as db:
        restore(db, HERE.with_name("format-6"))
        with db.transaction():
            db.execute("CREATE TABLE backup (taken_at DOUBLE PRECISION)")
        books = Books(db, nodes=())
        books.now += 10**6
        assert LOST in books.gaps()


@pytest.mark.parametrize("name", ["format-1", "format-2", "format-3", "format-6-rebuilt"])
def test_a_migration_that_is_killed_at_any_statement_loses_nothing(tmp_path, name):
    def dump():
        with closing(sqlite3.connect(tmp_path / "ledger.sqlite")) as file:
            return list(file.iterdump())

    def migrate_until(last):
        with closing(Database(tmp_path, "ledger")) as db:
            with db.transaction():
                db.execute("SELECT 1")
            seen = count()
            kill = lambda _: next(seen) == last and os.kill(os.getpid(), signal.SIGKILL)  # noqa: E731
            db._connection.set_trace_callback(kill)
            Books(db, nodes=()).head()

    with closing(Database(tmp_path, "ledger")) as db:
        restore(db, HERE.with_name(name))
    before = dump()
    for last in count():
        if not (child := os.fork()):
            try:
                migrate_until(last)
            finally:
                os._exit(0)
        if not os.waitpid(child, 0)[1]:
            break
        assert dump() == before
    assert last > 20 and dump() != before
