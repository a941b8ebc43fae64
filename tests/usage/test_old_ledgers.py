"""Ledgers of every earlier format open whole, and their closed periods keep their bytes."""

import json
import shutil
from contextlib import closing
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from ringserve.migrate.ledger import payloads
from ringserve.protocol.usage import Closed
from ringserve.rows import tenant_id
from ringserve.system.errors import RingserveError
from ringserve.system.sql import Database
from ringserve.usage import search
from ringserve.usage.booking import Arrival
from ringserve.usage.gaps import LOST
from ringserve.usage.log import Disk
from ringserve.usage.record_reader import FIRST, RecordReader
from ringserve.usage.scribe import Scribe
from tests.usage.books import NODES, NOW, Books, InMemory, OldTables, converted, ended, restore
from tests.usage.model import part

HERE = Path(__file__)
EVENTFUL = ["format-6", "format-6-rebuilt"]
"""0.7.0 wrote them. They have resends that were left out, accepted gaps and digests."""


@pytest.fixture(params=["sqlite", "postgres"])
def db(request, tmp_path):
    """An old store."""
    is_file = request.param == "sqlite"
    place = tmp_path if is_file else request.getfixturevalue("postgres").database()
    with closing(Database(place, "ledger")) as db:
        yield db


def test_files_of_the_first_format_still_open(db, tmp_path):
    kept = shutil.copytree(HERE.with_name("format-1"), tmp_path / "kept")
    books = converted(restore(db, kept), NOW + 6000)
    for node in NODES:
        books.begin(node)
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

    books = converted(restore(db, kept)) if ledger_is == "kept" else Books(InMemory(), nodes=())
    books.now = 2e9
    if ledger_is == "kept":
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
    books = converted(restore(db, kept))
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
        assert answer.names_models == (kept.name == "format-9")


@pytest.mark.parametrize("name", EVENTFUL)
def test_closed_periods_keep_their_bytes_whatever_is_booked_later(db, monkeypatch, name):
    monkeypatch.setattr(search, "PAGE", 7)
    books = converted(restore(db, kept := HERE.with_name(name)))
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
    books = converted(restore(db, HERE.with_name("format-6")))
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


@pytest.mark.parametrize("version", [8, 9])
def test_a_recent_ledger_gives_the_same_exports_and_bills_a_written_off_log(db, version):
    """0.10.0 wrote it. Request 1 has expired, and is spared for the gateway g and the host h6."""
    restore(db, kept := HERE.with_name("format-9"))
    with db.transaction():
        db.execute("UPDATE usage_ledger SET version = ?", (version,))
    books = converted(db)
    books.now += 781_401
    assert_exports(books, kept)
    assert books.bill() == [(30, 9, 2)] and books.size("limits") == 1
    books.runs["g"], books.positions[7] = 7, books.ledger.positions([7]).positions[7]
    books.deliver(ended(1, "completed"))
    assert books.bill() == [(30, 11, 3)]
    assert_exports(books, kept)


def test_a_dump_of_format_7_that_was_restored_in_place_keeps_no_later_table(db):
    restore(db, HERE.with_name("format-9"))
    with db.transaction():
        db.execute("UPDATE usage_ledger SET version = 7")
    books = converted(db)
    assert (books.size("final"), books.size("spared"), books.size("absences")) == (1, 0, 2)


@pytest.mark.parametrize("has_served", [False, True])
def test_an_old_store_with_no_ledger_has_a_gap_if_it_has_served(db, has_served):
    books = Books(InMemory(), nodes=())
    with db.transaction():
        books.stream.append(*payloads(OldTables(db), NOW))
    books.generations = {1: ("m", 0)} if has_served else {}
    books.change_leader()
    books.generations = {1: ("m", 0)}
    books.checkpoint(1)
    assert books.gaps() == LOST * has_served


def test_a_conversion_that_is_cut_short_and_run_again_leaves_nothing_of_the_first(db):
    def conversion(old):
        with old.transaction():
            return list(payloads(OldTables(old), NOW))

    first = conversion(restore(InMemory(), HERE.with_name("format-9")))
    second = conversion(restore(db, kept := HERE.with_name("format-6")))
    for end in range(len(first) + 1):
        books = Books(InMemory(), nodes=())
        for payload in first[:end] + second:
            books.stream.append(payload)
        books.change_leader()
        books.now += 10**6
        assert_exports(books, kept)


def test_an_old_ledger_with_a_damaged_total_is_not_converted(db):
    restore(db, HERE.with_name("format-9"))
    with db.transaction():
        db.execute("UPDATE usage_totals SET amount = amount + 64")
    with pytest.raises(RingserveError, match="damaged total"):
        converted(db)
