"""After a loss, a complete period gives the same lines and gaps, or a refusal that says why."""

import itertools
import shutil
from contextlib import closing
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from ringserve.loader.runs import remembered_by
from ringserve.loader.state import State
from ringserve.protocol.usage import NEVER, Closed, Run
from ringserve.sql import StoreError
from ringserve.usage import exports, ledger, search, tables
from ringserve.usage.booking import Arrival
from ringserve.usage.log import Disk
from ringserve.usage.scribe import Scribe
from tests.postgres import postgres  # noqa: F401
from tests.usage.books import NOW, Books, ended, replace_time
from tests.usage.model import part
from tests.usage.test_ledger import books, db, restore  # noqa: F401

# ruff: noqa: F811


def accept_all(books):
    for gap in books.ask(every_gap=True)[1].gaps:
        books.ledger.accept(gap.id, books.now)


@pytest.mark.parametrize("by", ["tenant", "request"])
def test_a_period_that_a_rebuilt_ledger_lacks_is_not_complete_whatever_is_accepted(
    books, monkeypatch, by
):
    monkeypatch.setattr(search, "PAGE", 2)
    for number in range(1, 5):
        books.deliver(ended(number, "completed", began=NOW + number / 10))
    books.report("h6", part("solo", 0, (5, 5, 0, 10, NOW + 1)))
    books.checkpoint(10)
    period = {"by": by, "since": NOW, "until": books.now}
    assert not books.export(**period)[1]
    books.silent.add("h6")
    books.now += 1
    books.lose_ledger()
    books.checkpoint(1)
    accept_all(books)
    assert not books.gaps()
    assert exports.CHANGED in [gap.cause for gap in books.export(**period)[1] if not gap.accepted]


def test_a_host_remembers_a_digest_that_is_lost_with_the_store_and_the_gateways(books):
    books.report("h6", part("solo", 0, (1, 1, 0, 10, NOW + 1)))
    books.checkpoint(10)
    period = {"by": "tenant", "since": NOW, "until": books.now}
    assert not books.export(**period)[1]
    books.share()
    memory = remembered_by(State(runs=books.journal))["h1"]
    books.silent |= {"h6", "g"}
    books.now += 1
    books.journal = {run.number: run for run in memory}
    books.lose_ledger(forgetting=True, journal_at=0)
    books.checkpoint(1)
    accept_all(books)
    assert exports.CHANGED in [gap.cause for gap in books.export(**period)[1] if not gap.accepted]


def test_a_period_whose_lines_are_all_there_has_no_gap_whatever_else_is_lost(books):
    books.answer(1)
    books.checkpoint(10)
    period = {"since": NOW, "until": books.now}
    first = books.ask("tenant", **period)
    books.silent.add("h6")
    books.now += 1
    books.lose_ledger()
    books.checkpoint(1)
    assert books.gaps(**period) and books.ask("tenant", **period) == first


@pytest.mark.parametrize("why", ["an older release made it", "many came after it"])
def test_an_export_with_no_digest_is_in_doubt_after_a_loss_of_the_ledger(books, monkeypatch, why):
    books.answer(1)
    books.checkpoint(3600)
    period = {"since": NOW, "until": NOW + 5}
    if why == "an older release made it":
        books.journal[ledger.MARK] = Run(ledger.MARK, "mark", "", 0, revised_at=NOW + 5)
        books.ask()
    else:
        monkeypatch.setattr(exports, "MAX_EXPORTS", 2)
        for until in 3600, 5, 6, 7:
            assert not books.gaps(since=NOW, until=NOW + until)
            books.checkpoint(1)
        assert sum(run.role == "mark" for run in books.journal.values()) == 3
    books.share()
    books.now += 1
    books.lose_ledger()
    books.checkpoint(1)
    assert "cannot show" in books.gaps(**period)
    assert not books.gaps() and not books.gaps(since=NOW, until=NOW + 3600)
    accept_all(books)
    assert not books.gaps(**period) and books.ask(**period) == books.ask(**period)


@pytest.mark.parametrize("witness", ["ran all the while", "was stopped"])
def test_a_lost_journal_is_a_gap_unless_a_node_ran_all_the_while(db, witness):
    books = Books(db, ["g"])
    books.checkpoint(10)
    if witness == "was stopped":
        books.report("g", closed=(Closed(books.runs["g"], 0, whole=True),))
    books.now += 100
    books.lose_ledger(journal_at=0)
    books.now += 1
    if witness == "was stopped":
        books.begin("g")
    for _ in range(2):
        books.checkpoint(1)
        assert ("journal was lost" in books.gaps()) == (witness == "was stopped")
        assert not books.gaps(until=NOW + 10)
        books.lose_ledger()
    books.checkpoint(1)
    accept_all(books)
    assert not books.gaps()


def test_a_report_of_no_time_closes_nothing(books):
    books.report("h6", part("solo", 0, (1, 1, 0, 10, NOW)))
    books.checkpoint(10)
    books.silent.add("h6")
    books.lose_ledger()
    books.checkpoint(10)
    books.ask(since=books.now + 3600)
    books.silent.clear()
    books.checkpoint(10)
    assert books.rows(until=NOW + 5) == 10


@pytest.mark.parametrize("h2_was", ["booked", "behind"])
def test_a_host_that_is_given_a_ring_again_reopens_no_time_between(books, h2_was):
    books.checkpoint(10)
    books.silent.add("h2")
    books.now += 5 * (h2_was == "behind")
    books.leave("h2")
    books.checkpoint(100)
    run = books.journal[books.runs["h2"]]
    rest = run.idle_since, books.now
    books.journal[run.number] = replace(run, idle_since=NEVER, revised_at=books.now, rest=rest)
    books.checkpoint(10)
    assert "h2 did not report" in books.gaps() and not books.gaps(since=NOW + 20, until=NOW + 90)


@pytest.mark.parametrize("it_had", ["no time", "a time"])
def test_a_run_that_never_heard_a_loader_leaves_no_gap(books, it_had):
    books.checkpoint(10)
    books.report("g", closed=(Closed(books.runs["g"], 0, whole=True),))
    books.runs["g"] += 1
    now, books.now = books.now, 0 if it_had == "no time" else books.now
    arrival = books.arrival("g")
    books.now = now + 10
    books.ledger.book([replace_time(arrival, books.now)])
    books.restart("g", closing=False)
    books.checkpoint(1)
    assert bool(books.gaps()) == (it_had == "a time")


def test_a_second_loss_of_one_kind_reopens_no_period_between_the_two(books):
    for _ in range(2):
        books.now += 10
        books.report("h6", skip=5)
        books.checkpoint(100)
        assert "no longer has" in books.gaps()
        assert not books.ask(since=NOW + 20, until=NOW + 90 + books.now % 7)[1].gaps
        accept_all(books)


def test_a_damaged_row_is_a_fault_of_the_store_that_names_its_cure(books):
    with books.db.transaction():
        books.db.execute("UPDATE usage_accounts SET state = ?", (b"\x93\xc1",))
    with pytest.raises(StoreError, match=r"damaged row.*restore a backup"):
        books.share()


def test_a_clock_that_went_back_is_noticed_though_every_run_has_ended(db):
    books = Books(db, ["h6"])
    books.checkpoint(3600)
    books.report("h6", closed=(Closed(books.runs["h6"], 0, whole=True),))
    assert not books.gaps()
    books.now -= 1800
    for _ in range(2):
        books.now += 10
        _, (gap,) = books.ledger.follow_clock(lambda: books.now)
        assert (gap.since, gap.until) == (NOW + 1810, NOW + 3600)
    assert "clock went back" in books.gaps(until=books.now) and not books.gaps(until=NOW + 1800)


@pytest.mark.parametrize("column", ["amount", "tenant", "generation"])
def test_a_damaged_total_is_in_no_report(books, column):
    books.answer(1)
    with books.db.transaction():
        books.db.execute(f"UPDATE usage_totals SET {column} = {column} + 64")
    books.answer(2)
    with pytest.raises(StoreError, match="damaged row"):
        books.ask("tenant")


def test_accepting_that_the_clock_went_back_is_not_later_taken_for_a_restore(books):
    books.checkpoint(100)
    assert not books.gaps()
    books.share()
    books.now -= 50
    _, (gap,) = books.ledger.follow_clock(lambda: books.now)
    books.ledger.accept(gap.id, books.now)
    books.checkpoint(60)
    with books.db.transaction():
        assert not tables.last_restart(books.db)


@pytest.mark.parametrize("its_node", ["ran all the while", "was stopped"])
def test_a_copy_that_the_journal_has_noticed_is_a_restored_ledger(db, its_node):
    books = Books(db, ["g"])
    books.checkpoint(10)
    if its_node == "was stopped":
        books.report("g", closed=(Closed(books.runs["g"], 0, whole=True),))
    books.now += 100
    restored_at = books.now
    books.ledger.open(books.now, has_a_past=True, restored_at=restored_at)
    assert "restored backup" in books.gaps()
    books.now += 1
    if its_node == "was stopped":
        books.begin("g")
    books.checkpoint(1)
    assert ("journal was lost" in books.gaps()) == (its_node == "was stopped")
    accept_all(books)
    books.now += 1
    books.ledger.open(books.now, has_a_past=True, restored_at=restored_at)
    books.checkpoint(1)
    assert not books.gaps()


def test_an_export_of_many_pages_is_judged_as_a_whole(books, monkeypatch):
    monkeypatch.setattr(search, "PAGE", 2)
    for number in range(1, 6):
        books.deliver(ended(number, "completed", began=NOW + number / 10))
    books.checkpoint(10)
    period = {"by": "request", "since": NOW, "until": books.now}
    first = books.export(**period)
    assert len(first[0]) == 5 and not first[1]
    books.silent.add("h6")
    books.now += 1
    books.lose_ledger()
    books.checkpoint(1)
    assert books.export(**period) == first
    _, gaps = books.export(**period, tenant="acme")
    assert any("h6" in gap.cause and not gap.accepted for gap in gaps)


@pytest.mark.parametrize("copy", ["is whole", "lacks an export", "was in doubt"])
def test_a_copied_store_doubts_exports_with_no_digest_only_if_it_may_lack_one(db, copy):
    books = Books(db, ["g"])
    books.checkpoint(10)
    assert not books.gaps()
    books.journal[ledger.MARK] = Run(ledger.MARK, "mark", "", 0, revised_at=NOW + 10)
    books.share()
    books.now += 100
    if copy == "was in doubt":
        books.lose_ledger()
        books.checkpoint(1)
        books.now += 1
    books.ledger.open(books.now, has_a_past=True, restored_at=books.now)
    if copy == "lacks an export":
        books.journal[ledger.MARK] = Run(ledger.MARK, "mark", "", 0, revised_at=NOW + 20)
    books.checkpoint(1)
    assert ("cannot show" in books.gaps(since=NOW, until=NOW + 10)) == (copy != "is whole")


@pytest.mark.parametrize("gateway", ["was running", "had stopped"])
def test_a_rebuilt_ledger_waits_for_the_log_of_a_gateway_of_0_5_0(db, tmp_path, gateway):
    def read_logs(*nodes):
        for node in nodes:
            role = "gateway" if node == "gw1" else "agent"
            with closing(Scribe(kept / node, role, node, next(numbers), Disk())) as scribe:
                scribe.checkpoint(books.now, books.now, [], last=True)
                scribe.booked.update(books.ledger.positions([*scribe.log.ends]).positions)
                while scribe.log.owed(scribe.booked):
                    (booked,) = books.ledger.book([Arrival(role, node, books.now, scribe.report())])
                    scribe.booked.update(booked.positions)

    kept = shutil.copytree(Path(__file__).with_name("format-2"), tmp_path / "kept")
    restore(db, kept)
    with db.transaction():
        states = dict(db.execute("SELECT * FROM usage_runs"))
        for number, state in states.items():
            fields = msgspec.msgpack.decode(state)
            until = fields[4]
            if fields[0] == "gateway" and gateway == "had stopped":
                fields[8:10] = fields[3], True
                sql = "UPDATE usage_runs SET state = ? WHERE run = ?"
                db.execute(sql, (msgspec.msgpack.encode(fields), number))
    books, numbers = Books(db, nodes=()), itertools.count(100)
    books.now = 2e9
    books.share()
    books.share()
    books.now += 1
    books.lose_ledger()
    read_logs("h1", "h2")
    assert "gateway gw1" in books.gaps()
    read_logs("gw1")
    assert "gateway gw1" not in books.gaps()
    assert "cannot show" in books.gaps(until=until - 0.001)


def back_to_format_4(db):
    with db.transaction():
        db.execute("DROP TABLE usage_left_out")
        db.execute("DROP INDEX usage_orphans_since")
        db.execute("ALTER TABLE usage_orphans DROP COLUMN resumed_at")
        db.execute("UPDATE usage_ledger SET version = 4")


def test_an_upgrade_mends_a_gateway_s_run_that_an_earlier_one_took_for_idle(books):
    number = books.runs["g"]
    books.journal[number] = replace(books.journal[number], idle_since=NOW, revised_at=1)
    books.checkpoint(10)
    back_to_format_4(books.db)
    books.silent.add("g")
    books.now += 1
    books.lose_ledger()
    books.checkpoint(1)
    assert "gateway g did not report" in books.gaps()
