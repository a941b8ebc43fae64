import itertools
import json
import shutil
from contextlib import closing
from pathlib import Path

import msgspec
import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from ringserve.proof.plans import ring
from ringserve.proof.simulator.books import InMemory
from ringserve.protocol.fence import RingId
from ringserve.protocol.usage import Closed
from ringserve.rows import tenant_id
from ringserve.sql import Database, StoreError
from ringserve.usage import booking, forgotten, ledger, search, tables
from ringserve.usage.booking import Arrival
from ringserve.usage.log import DAY_S, Disk
from ringserve.usage.record_reader import FIRST, RecordReader
from ringserve.usage.scribe import Scribe
from tests.postgres import postgres  # noqa: F401
from tests.usage.books import NOW, Books, ended
from tests.usage.model import RINGS, counted, expected, histories, part, request_id, ring_id


@pytest.fixture(params=["sqlite", "postgres"])
def db(request, tmp_path):
    place = (
        tmp_path if request.param == "sqlite" else request.getfixturevalue("postgres").database()
    )
    with closing(Database(place, "ledger")) as db:
        yield db


@pytest.fixture
def books(db):
    return Books(db)


@settings(max_examples=40, deadline=None, suppress_health_check=list(HealthCheck))
@given(histories(NOW + 2000, most=20), st.integers(1, 30))
def test_totals_and_details_both_give_the_row_by_row_count(books, monkeypatch, history, at_once):
    monkeypatch.setattr(booking, "MAX_ATTEMPTS", 2)
    with books.db.transaction():
        for table in "totals", "requests", "repeats":
            books.db.execute(f"DELETE FROM usage_{table}")
    books.now = NOW + 8000
    runs, reports = history
    parts = [
        (
            RINGS[run.ring].stages[index].host,
            part(run.ring, index, (run.request, run.session, run.start, end, run.began)),
        )
        for run, index, end in reports
    ]
    arrivals = [books.arrival(*each) for each in parts]
    for at in range(0, len(arrivals), at_once):
        books.ledger.book(arrivals[at : at + at_once])
    books.ledger.book([books.arrival(*each) for each in parts[::2]])
    assert counted(books.ask()[0]) == expected(runs)
    assert counted(books.ask(since=NOW + 1, until=NOW + 7000)[0]) == expected(runs)
    first = [run for run in runs if run.request == 1]
    assert counted(books.ask(request=request_id(1))[0]) == expected(first)


def test_two_loads_of_one_number_and_two_generations_are_booked_apart(books):
    other = RingId(1, 0xBAD, "solo")
    stranger = replace(part("solo", 0, (2, 2, 0, 7, NOW)), ring=other)
    rings = (other, RINGS["solo"]), (ring_id("solo", 2), RINGS["solo"])
    books.report("h6", part("solo", 0, (1, 1, 0, 5, NOW)), stranger, rings=rings)
    books.report("h6", part("solo", 0, (1, 3, 0, 3, NOW), generation=2))
    lines = [(e["generation"], e["ring"], e["rows"]) for e in books.ask()[0] if e["rows"]]
    assert lines == [(1, "solo", 5), (1, "solo#bad", 7), (2, "solo", 3)]


def test_a_request_that_no_gateway_reported_has_a_line_in_each_generation_that_ran_it(books):
    rings = ((ring_id("solo", 2), RINGS["solo"]),)
    books.report("h6", part("solo", 0, (1, 1, 0, 5, NOW)), rings=rings)
    books.report("h6", part("solo", 0, (1, 2, 0, 3, NOW), generation=2))
    lines = books.ask(by="request")[0]
    found = [(e["generation"], e["id"], e["rows"], e["completion_tokens"]) for e in lines]
    assert sorted(found) == [(1, request_id(1).hex(), 5, 0), (2, request_id(1).hex(), 3, 0)]


def test_rows_name_the_host_that_ran_them(books):
    books.report("h3", part("east", 3, (1, 1, 0, 5, NOW)))
    moved = ring_id("east", placement=1), ring("east", "h1 h1 h6 h3", [3, 3, 3, 3])
    books.report("h3", part("east", 3, (2, 2, 0, 7, NOW), placement=1), rings=(moved,))
    lines = [(e["index"], e["host"], e["rows"]) for e in books.ask()[0] if e["ring"] == "east"]
    assert lines == [(0, "h1", 12), (1, "h1", 12), (2, "h2", 5), (2, "h6", 7), (3, "h3", 12)]


def test_a_ledger_that_went_back_asks_for_the_rest_again(books):
    lost = books.arrival("h6", part("solo", 0, (1, 1, 0, 5, NOW)))
    later = books.arrival("h6", part("solo", 0, (2, 2, 0, 7, NOW)))
    assert books.ledger.book([later])[0].positions == {lost.report.run: lost.report.after}
    books.ledger.book([lost, later, lost])
    assert (books.rows(), books.gaps()) == (12, "")


@pytest.mark.parametrize("loss", ["trimmed", "damaged", "a whole run", "no room"])
def test_a_hole_in_a_log_is_a_gap_for_its_own_times(books, loss):
    books.checkpoint(DAY_S)
    books.now += 10
    if loss == "trimmed":
        books.report("h6", skip=5)
    elif loss == "damaged":
        arrival = books.arrival("h6")
        arrival.report.entries[0] = b"not zlib"
        books.ledger.book([arrival])
    elif loss == "no room":
        books.report("h6", follows_a_loss=True)
    else:
        books.positions[books.runs["h6"]] += 5
        books.restart("h6", closing=True)
    books.checkpoint(10)
    assert "h6 no longer has" in books.gaps()
    assert not books.gaps(until=books.now - 21) and not books.gaps(since=books.now - 9)


def test_a_loss_that_goes_on_is_accepted_only_so_far(books):
    books.report("h6", replace(part("solo", 0), dropped=True))
    books.checkpoint(1)
    books.ledger.accept(books.only_gap().id, books.now)
    books.now += 5
    books.report("h6", replace(part("solo", 0), dropped=True))
    books.checkpoint(5)
    assert "no room" in books.gaps() and not books.gaps(since=books.now - 1)
    books.ledger.accept(books.only_gap().id, books.now)
    closed = books.ask(until=books.now)
    books.now += 5
    books.report("h6", replace(part("solo", 0), dropped=True))
    books.checkpoint(5)
    assert books.gaps() and not books.gaps(until=closed[1].until)


@pytest.mark.parametrize("node", ["h2", "g"])
@pytest.mark.parametrize("closing", [None, False, "old copy"])
def test_a_run_that_is_not_whole_is_a_gap_until_it_is_written_off(books, node, closing):
    books.answer(1)
    books.checkpoint(10)
    lost_at = books.now
    books.now += 5
    if closing == "old copy":
        books.positions[books.runs[node]] -= 1
    books.restart(node, closing=closing and True)
    books.checkpoint(10)
    gap = books.only_gap()
    assert f"{node} lost power" in gap.cause and gap.since == lost_at
    assert not books.gaps(until=lost_at)
    assert bool(books.gaps(since=lost_at + 6)) == (closing is not False), "a copy proves no death"
    books.ledger.accept(gap.id, books.now)
    books.checkpoint(DAY_S)
    assert not books.gaps() and books.ask()[1].gaps == [replace(gap, accepted=True)]


def test_a_crash_that_keeps_the_page_cache_leaves_no_gap(books):
    books.now += 5
    books.restart("g", closing=True)
    books.checkpoint(1)
    assert not books.gaps()


def test_a_run_that_never_reported_is_known_from_the_journal(books):
    books.begin("h9")
    books.silent.add("h9")
    books.checkpoint(10)
    assert "h9 did not report" in books.gaps()


def test_a_gap_ends_where_its_host_left_the_ring_and_a_late_log_is_dated_when_it_comes(books):
    began = books.now
    books.silent.add("h2")
    books.checkpoint(10)
    books.leave("h2")
    books.checkpoint(100)
    gap = books.only_gap()
    assert (gap.since, gap.until) == (began, began + 10)
    assert not books.gaps(since=began + 11)
    books.now += 50
    books.silent.clear()
    books.report("h2", part("east", 2, (1, 1, 0, 10, began + 1)))
    books.checkpoint(1)
    for _ in range(2):
        assert (books.rows(until=books.now - 1), books.rows(), books.gaps()) == (0, 10, "")
        books.lose_ledger()
        books.checkpoint(0)


def test_a_ledger_that_was_lost_closes_no_period_without_a_log_that_it_once_had(books):
    began = books.now
    books.report("h2", part("east", 2, (1, 1, 0, 10, began)))
    books.checkpoint(10)
    books.leave("h2")
    books.silent.add("h2")
    books.checkpoint(10)
    books.lose_ledger()
    books.checkpoint(10)
    assert books.gaps(since=books.now - 1)
    books.silent.clear()
    books.checkpoint(1)
    assert (books.rows(until=began + 1), books.gaps()) == (10, "")


def test_an_old_copy_of_the_ledger_moves_nothing_that_a_later_one_had_shown():
    books = Books(InMemory())
    old_copy = books.db.image()
    books.report("h2", part("east", 2, (1, 1, 0, 10, NOW)))
    books.checkpoint(10)
    assert (books.rows(until=NOW + 5), books.gaps()) == (10, "")
    books.leave("h2")
    books.silent.add("h2")
    books.db = InMemory(old_copy)
    books.ledger = ledger.Ledger(books.db)
    books.now += 10
    books.share()
    books.resend()
    books.checkpoint(10)
    assert books.gaps(since=books.now - 1)
    books.silent.clear()
    books.checkpoint(1)
    assert (books.rows(until=NOW + 5), books.gaps()) == (10, "")


def test_a_fact_is_never_dated_before_its_runs_checkpoint(books):
    began = books.now
    books.report("h6", part("solo", 0, (1, 1, 0, 4, began)))
    books.checkpoint(10)
    books.report("h6", part("solo", 0, (1, 1, 0, 10, began)))
    assert (books.rows(until=began + 10), books.rows(since=began + 10)) == (4, 6)


def test_a_loader_whose_clock_went_back_books_nothing_into_a_closed_period(books):
    books.checkpoint(100)
    closed = books.ask("tenant", until=books.now)
    books.now -= 50
    books.restart("h6", closing=True)
    books.report("h6", part("solo", 0, (1, 1, 0, 4, books.now)))
    books.checkpoint(100)
    assert books.ask("tenant", until=closed[1].until) == closed and books.rows() == 4


def test_a_period_that_has_not_ended_is_not_complete(books):
    assert "has not ended" in books.gaps(until=books.now + 1) and not books.gaps(until=books.now)


def test_the_journal_drops_ended_runs_and_a_lost_ledger_knows_it(books, monkeypatch):
    monkeypatch.setattr(forgotten, "MAX_ENDED_RUNS", 2)
    for _ in range(5):
        books.now += 10
        books.restart("g", closing=True)
        books.checkpoint()
    assert sum(run.role != "mark" for run in books.journal.values()) == len(books.runs) + 3
    assert not books.gaps()
    books.silent.add("g")
    books.lose_ledger()
    books.checkpoint(1)
    assert "stopped long ago" in books.gaps()
    books.restart("g", closing=True)
    books.checkpoint(1)
    assert not books.gaps(), "every log is there"


def test_lines_by_several_keys_and_by_day(books):
    midnight = NOW // DAY_S * DAY_S + DAY_S
    for number, (tenant, at) in enumerate([("b", -1), ("a", -2), ("a", 1), ("a", 2)], 1):
        books.now = midnight + at
        books.answer(number, tenant)
    books.now += 5
    for span in {}, {"since": midnight - 5, "until": midnight + 5}:
        lines = books.ask("day tenant", **span)[0]
        assert [(e["day"], e["tenant"], e["completion_tokens"], e["completed"]) for e in lines] == [
            ("2027-01-15", "a", 3, 1),
            ("2027-01-15", "b", 3, 1),
            ("2027-01-16", "a", 6, 2),
        ]
    lines = books.ask("tenant stage")[0]
    assert [(e["tenant"], e["index"], e["rows"]) for e in lines] == [
        (tenant, index, rows) for tenant, rows in (("a", 30), ("b", 10)) for index in range(4)
    ]


def test_details_level_off_at_the_operators_number_and_totals_stay_exact(books):
    books.ledger.keep(1000)
    began, sizes = books.now, []
    for minute in range(1, 61):
        books.now += 60
        ranges = [(100 * minute + n, 100 * minute + n, 0, 10, books.now - n) for n in range(50)]
        books.report("h6", part("solo", 0, (1, 1, 0, minute, began), *ranges))  # One never ends.
        books.checkpoint()
        while books.ledger.expire(books.now):
            pass
        sizes.append(books.size("requests"))
    assert set(sizes[25:]) <= {1000, 1001}
    assert (books.rows(), books.gaps()) == (60 * 500 + 60, "")
    books.ledger.keep(1)
    books.ledger.expire(books.now)
    assert books.size("requests") >= 500, "details went before their reports could be in"


def test_time_ranges_are_exact_and_paged(books, monkeypatch):
    monkeypatch.setattr(search, "PAGE", 3)
    monkeypatch.setattr(search, "HOURS_AT_ONCE", 2)
    books.now = NOW + 40_000
    times = [books.now - 600 * (n // 2) for n in range(80)]
    books.report("h6", part("solo", 0, *((n, n, 0, 1, at) for n, at in enumerate(times))))
    edges = [books.now - age for age in (30_000, 7600, 7200, 7199.5, 1200, 1199, 0, -1)]
    for since, until in itertools.combinations(edges, 2):
        assert books.rows(since=since, until=until) == sum(since <= at < until for at in times)
    listed, after = [], None
    while after or not listed:
        lines, answer = books.ask(by="request", after=after)
        listed, after = listed + [line["id"] for line in lines], answer.more
    assert sorted(listed) == sorted(request_id(n).hex() for n in range(80))


def test_details_level_off_and_totals_stay(books):
    sizes = []
    for day in range(20):
        books.now = NOW + day * DAY_S + 60
        ranges = [(100 * day + n, 100 * day + n, 0, 10, books.now - n / 2) for n in range(50)]
        books.report("h6", part("solo", 0, *ranges))
        books.checkpoint()
        books.ledger.expire(books.now)
        sizes.append(books.size("requests"))
    assert len(set(sizes[8:])) == 1 and sizes[-1] <= 8 * 50
    assert (books.rows(), books.gaps()) == (20 * 500, "")
    lines, answer = books.ask(by="generation", since=NOW + 50, until=NOW + 55)
    assert (lines[0]["rows"], answer.since, answer.until) == (500, NOW, NOW + 3600)
    assert "whole hours" in answer.gaps[0].cause and not books.gaps(since=NOW, until=NOW + 3600)
    assert "expired" in books.gaps(request=request_id(1))
    books.report("h6", part("solo", 0, (1, 1, 0, 10, NOW + 59.5)))
    assert books.rows() == 20 * 500, "a repeat was counted again once its details had gone"
    books.checkpoint(1)
    assert "after their details had expired" in books.gaps()
    assert not books.gaps(until=books.now - 1)


def test_a_request_that_keeps_being_resent_outlives_the_retention_and_stays_small(books):
    for session in range(1, 61):
        books.now = NOW + session * DAY_S / 2
        books.report("h6", part("solo", 0, (1, session, 0, 10, books.now)))
        books.checkpoint()
        books.ledger.expire(books.now)
    books.report(
        "h6", part("solo", 0, *((1, n, 0, 10, NOW + n * DAY_S / 2) for n in range(50, 61)))
    )
    (line,) = books.ask(by="generation")[0]
    assert (line["rows"], line["repeated_rows"]) == (10, 590)
    assert books.size("repeats") >= 60 - booking.MAX_ATTEMPTS
    books.checkpoint(8 * DAY_S)
    books.ledger.expire(books.now)
    assert books.size("repeats") == books.size("requests") == 0


def test_a_newer_format_is_refused_by_name(books):
    with books.db.transaction():
        books.db.execute("UPDATE usage_ledger SET version = 99")
    with pytest.raises(StoreError, match="format 99"):
        books.report("h1")


def test_a_server_that_rounds_its_floats_drops_no_request(request, monkeypatch):
    """PostgreSQL did so by default before version 12, and may still be told to."""
    url = request.getfixturevalue("postgres").database()
    monkeypatch.setenv("PGOPTIONS", "-c extra_float_digits=0")
    with closing(Database(url, "ledger")) as db:
        books = Books(db)
        books.report("h6", part("solo", 0, (1, 1, 0, 5, NOW + 0.1234567)))
        assert books.rows(since=NOW, until=NOW + 1) == 5


def test_tenants_get_their_names_and_a_resent_request_counts_once(books):
    books.report("h6", part("solo", 0, (1, 1, 0, 9, NOW), (1, 2, 0, 12, NOW + 1)))
    books.report("h6", part("solo", 0, (2, 3, 0, 4, NOW), tenant="nameless"))
    books.deliver(ended(1, "completed"), ended(3, "refused", tokens=0))
    books.deliver(ended(1, "cancelled"), ended(1, "completed"))
    nameless, acme = books.ask(by="tenant")[0]
    assert (nameless["tenant"][0], nameless["rows"]) == ("#", 4)
    assert {name: value for name, value in acme.items() if value} == {
        "tenant": "acme", "rows": 12, "repeated_rows": 9, "prompt_tokens": 8,
        "completion_tokens": 3, "completed": 1,
    }  # fmt: skip
    assert books.rows(tenant="nameless") == 4
    lines = books.ask(by="request", tenant="acme")[0]
    assert [(e["id"], e["result"]) for e in lines] == [
        ("cmpl-1", "completed"),
        ("cmpl-3", "refused"),
    ]


def restore(db, folder):
    script = (folder / "ledger.sql").read_text()
    with db.transaction():
        for statement in (script if db.path else script.replace("X'", "'\\x")).split(";\n")[1:-2]:
            db.execute(statement)


def test_files_of_the_first_format_still_open(db, tmp_path):
    kept = shutil.copytree(Path(__file__).with_name("format-1"), tmp_path / "kept")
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
    kept = shutil.copytree(Path(__file__).with_name("format-2"), tmp_path / "kept")
    reports = json.loads((kept / "reports.json").read_text())

    def assert_reports(wanted, *ignored):
        for by, lines in wanted.items():
            for line, old in zip(books.ask(by)[0], lines, strict=True):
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


@pytest.mark.parametrize("accepted", [False, True])
@pytest.mark.parametrize("then", ["the log returns", "it is written off"])
def test_a_late_log_that_is_lost_with_the_ledger_is_a_gap_where_it_was_booked(
    books, accepted, then
):
    began = books.now
    books.silent.add("h2")
    books.checkpoint(10)
    books.leave("h2")
    books.checkpoint(10)
    if accepted:
        books.ledger.accept(books.only_gap().id, books.now)
    assert not books.gaps(since=began + 11)
    books.now += 10
    books.silent.clear()
    books.report("h2", part("east", 2, (1, 1, 0, 10, began + 1)))
    books.checkpoint(10)
    period = {"since": began + 25, "until": began + 35}
    assert (books.rows(**period), books.gaps(**period)) == (10, "")

    books.silent.add("h2")
    books.lose_ledger()
    books.send_only("h2", 1)  # All that had come before the cut.
    books.checkpoint(10)
    assert "h2 did not report" in books.gaps(**period)
    if then == "it is written off":
        (gap,) = (gap for gap in books.ask()[1].gaps if not gap.accepted)
        books.ledger.accept(gap.id, books.now)
        assert (books.rows(**period), books.gaps()) == (0, "")
    books.now += 10
    books.silent.clear()
    for _ in range(2):
        books.checkpoint(10)
        expected = 10 if then == "the log returns" else 0
        assert (books.rows(**period), books.rows(), books.gaps()) == (expected, 10, "")
        books.lose_ledger()


def test_accepting_the_loss_of_dropped_runs_does_not_cover_those_dropped_later(books, monkeypatch):
    monkeypatch.setattr(forgotten, "MAX_ENDED_RUNS", 2)
    for _ in range(2):
        for _ in range(5):
            books.now += 10
            books.restart("g", closing=True)
            books.checkpoint()
        assert not books.gaps()
        books.now += 1
        books.silent.add("g")
        books.lose_ledger()
        books.checkpoint(1)
        assert "stopped long ago" in books.gaps()
        for gap in books.ask()[1].gaps:
            books.ledger.accept(gap.id, books.now)
        assert not books.gaps()


@pytest.mark.parametrize("accepted", ["before", "after"])
def test_rows_that_a_dead_run_left_keep_their_date_through_every_loss_of_the_ledger(
    books, accepted
):
    books.checkpoint(10)
    books.silent.add("h2")
    books.checkpoint(10)
    if accepted == "before":
        books.ledger.accept(books.only_gap().id, books.now)
    books.now += 10
    left = [part("east", 2, (number, number, 0, 10, NOW + 11)) for number in (1, 2)]
    books.restart("h2", closing=False, left=left)
    books.checkpoint(10)
    if accepted == "after":
        books.ledger.accept(books.only_gap().id, books.now)
    first = books.ask(until=books.now)
    assert (books.rows(), books.gaps(), len(first[1].gaps)) == (20, "", 1)
    for _ in range(2):
        books.now += 100
        books.lose_ledger()
        books.checkpoint(10)
        assert books.ask(until=first[1].until) == first and not books.gaps()


def test_what_a_dead_run_left_does_not_make_its_gap_longer_after_a_loss_of_the_ledger(books):
    books.silent.add("h2")
    books.checkpoint(10)
    books.leave("h2")
    books.checkpoint(10)
    period = {"since": NOW + 15, "until": books.now}
    assert not books.gaps(**period)
    books.now += 10
    books.restart("h2", closing=False, left=[part("east", 2, (1, 1, 0, 10, NOW + 1))])
    books.now += 10
    books.lose_ledger()
    books.checkpoint(10)
    assert (books.rows(**period), books.gaps(**period), books.rows()) == (0, "", 10)


def test_only_a_restart_since_the_upgrade_puts_older_exports_in_doubt(db):
    restore(db, Path(__file__).with_name("format-3"))
    with db.transaction():
        tables.add_gap(db, "", tables.RESTORED, None, NOW, NOW + 1)
    books = Books(db, nodes=())
    books.now += 5000
    assert "cannot show" not in books.gaps(until=NOW + 0.5)
    with db.transaction():
        tables.add_gap(db, "", tables.RESTORED, None, NOW, books.now)
    assert "cannot show" in books.gaps(until=NOW + 0.25)


def test_a_ledger_of_the_third_format_gives_the_same_exports_and_books_on(db):
    kept = Path(__file__).with_name("format-3")
    restore(db, kept)
    books = Books(db, nodes=())
    books.now += 5000
    for by, until, lines, gaps in json.loads((kept / "reports.json").read_text()):
        again, answer = books.ask(by, since=NOW, until=until)
        assert (again, msgspec.to_builtins(answer.gaps)) == (lines, gaps)
    books.runs["h1"] = 50
    books.report("h1", part("east", 3, (1, 10, 0, 20, books.now)))
    assert books.rows() == 30
