import itertools
import shutil
import sqlite3
from contextlib import closing
from dataclasses import replace
from pathlib import Path

import msgspec
import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from ringserve.protocol.control import RingState
from ringserve.protocol.fence import RingId
from ringserve.protocol.usage import Outcome, Outcomes, Query, Report
from ringserve.sql import Database, StoreError
from ringserve.usage import booking, losses, search
from ringserve.usage.booking import Arrival
from ringserve.usage.gaps import DAY_S
from ringserve.usage.harvest import FIRST, Harvest
from ringserve.usage.ledger import Ledger
from ringserve.usage.roll import Caller, Roll
from ringserve.usage.search import Search
from tests.postgres import postgres  # noqa: F401
from tests.usage.model import RINGS, counted, expected, histories, journaled, part, request_id

NOW = 1_800_000_000.0  # On the hour.


class Books:
    def __init__(self, db):
        self.db, self.ledger, self.now = db, Ledger(db), NOW + 5000
        self._numbers = itertools.count(1)
        self.ledger.learn([journaled()], self.now)

    def arrival(self, host, *parts, incarnation=1, **fields):
        usual = {"disk": 1, "number": next(self._numbers), "confirmed": 0, "clock": self.now}
        report = Report(**{**usual, "held": (), "parts": parts, **fields})
        return Arrival(host, incarnation, self.now, report)

    def report(self, *words, **fields):
        return self.ledger.book([self.arrival(*words, **fields)])[0]

    def outcomes(self, *outcomes):
        self.ledger.book([Arrival("g", 1, self.now, Outcomes(self.now, outcomes))])

    def ask(self, **fields):
        work = Search(self.db, Query(**fields))
        return [line for lines in work.steps() for line in lines], work.answer([])

    def rows(self, **fields):
        return sum(line["rows"] for line in self.ask(by="generation", **fields)[0])

    def gaps(self, **fields):
        return " ".join(self.ask(**fields)[1].gaps)

    def debtors(self, gateways=(), **fields):
        return Search(self.db, Query(**fields)).debtors(Roll(gateways, ()))

    def roll_call(self, **peers):
        """A moment later, these nodes are linked and use these agents. g is the only gateway."""
        self.now += 0.25
        roles = {name: "gateway" if name == "g" else "agent" for name in peers}
        callers = [Caller(roles[name], name, 1, peers[name], self.now) for name in peers]
        self.ledger.review(Roll(["g"], callers), self.now)

    def size(self, table):
        with self.db.transaction():
            return self.db.execute(f"SELECT COUNT(*) FROM usage_{table}")[0][0]


@pytest.fixture(params=["sqlite", "postgres"])
def books(request, tmp_path):
    place = (
        tmp_path if request.param == "sqlite" else request.getfixturevalue("postgres").database()
    )
    db = Database(place, "ledger")
    yield Books(db)
    db.close()


@settings(max_examples=40, deadline=None, suppress_health_check=list(HealthCheck))
@given(histories(NOW + 2000, most=20), st.integers(1, 30))
def test_totals_and_details_both_give_the_row_by_row_count(books, monkeypatch, history, at_once):
    monkeypatch.setattr(booking, "MAX_ATTEMPTS", 2)
    with books.db.transaction():
        for table in "totals", "requests", "repeats":
            books.db.execute(f"DELETE FROM usage_{table}")
    runs, reports = history
    arrivals = [
        books.arrival(
            RINGS[run.ring].stages[index].host,
            part(run.ring, index, (run.request, run.session, run.start, end, run.began)),
        )
        for run, index, end in reports
    ]
    for at in range(0, len(arrivals), at_once):
        books.ledger.book(arrivals[at : at + at_once])
    books.ledger.book(arrivals[::2])
    assert counted(books.ask()[0]) == expected(runs)
    assert counted(books.ask(since=NOW + 1, until=NOW + 7000)[0]) == expected(runs)
    first = [run for run in runs if run.request == 1]
    assert counted(books.ask(request=request_id(1))[0]) == expected(first)


def test_reports_are_checked_against_generation_load_and_place(books):
    good = part("east", 2, (1, 1, 0, 5, NOW))
    for host, ring in (
        ("h2", RingId(1, 999, "east")),
        ("h2", RingId(2, 101, "east")),
        ("h4", good.ring),
    ):
        assert books.report(host, msgspec.structs.replace(good, ring=ring)).refused == (ring,)
    assert books.rows() == 0
    assert not books.report("h1", part("east", 3, (1, 1, 0, 5, NOW))).refused  # Back at the head.
    assert [line["rows"] for line in books.ask()[0] if line["ring"] == "east"] == [5] * 4


def test_a_late_report_is_booked_to_its_retired_generation_and_settles_the_host(books):
    books.ledger.learn([journaled(1, RingState.RETIRED), journaled(2, rings=("solo",))], NOW)
    late = part("west", 1, (1, 1, 0, 5, NOW))
    books.report("h5", late, held=(late.ring,))
    books.report("h6", part("solo", 0, (1, 2, 0, 7, NOW), generation=2))
    assert (books.rows(generation=1), books.rows(generation=2)) == (5, 7)
    assert books.debtors(generation=1) == ["h1", "h2", "h3", "h4", "h5"]
    books.report("h5")
    assert books.debtors() == ["h1", "h2", "h3", "h4", "h6"]
    assert books.debtors(since=NOW + DAY_S) == ["h6"]
    assert books.debtors(generation=2, until=NOW - 8 * DAY_S) == []


def test_a_ring_that_never_served_leaves_no_debt(books):
    books.ledger.learn([journaled(2, RingState.RETIRED, served=())], NOW)
    assert books.debtors(generation=2) == []


@pytest.mark.parametrize(
    ("second", "cause"),
    [
        ({"number": 11, "confirmed": 10}, ""),
        ({"number": 12, "confirmed": 9}, ""),
        ({"number": 1, "disk": 2}, losses.LOST_RECORDS),
        ({"number": 10, "confirmed": 9}, losses.LOST_RECORDS),
        ({"number": 16, "confirmed": 15}, losses.LOST_LEDGER),
    ],
)
def test_a_restarted_agent_reveals_what_either_end_has_lost(books, second, cause):
    books.report("h2", number=10)
    books.report("h2", incarnation=2, **second)
    books.report("h2", number=10)  # A late repeat from the dead agent.
    books.report("h2", incarnation=2, **second)
    books.roll_call(g={"h1": 1}, h1={"h2": 2})
    books.ledger.learn([journaled(2, saved_at=books.now + 1)], books.now + 1)
    assert [cause in gap for gap in books.ask()[1].gaps] == ([True] if cause else [])
    assert not books.gaps(generation=2)
    assert not books.gaps(since=books.now + 1)
    assert not books.gaps(until=NOW - 8 * DAY_S)


@pytest.mark.parametrize(
    "witnesses",
    [
        {"h3": {"h1": 2}},
        {"g": {"h1": 2}},
        {"g": {"h1": 1}, "h3": {"h1": 2}},
        {"g": {"h1": 0}, "h3": {"h1": 2}},
        {"g": {"h1": 2}, "h3": {"h1": 1}},
    ],
    ids=["no gateway", "no neighbour", "stale gateway", "gateway unlinked", "stale neighbour"],
)
def test_totals_are_incomplete_while_a_replaced_machine_may_get_work(books, witnesses):
    books.report("h1")
    books.report("h1", incarnation=2, disk=2)
    books.now += 100
    books.roll_call(**witnesses)
    assert "earlier machine" in books.gaps(since=books.now + DAY_S)
    books.roll_call(g={"h1": 2}, h3={"h1": 2})
    assert losses.LOST_RECORDS in books.gaps(since=books.now - 1)
    assert not books.gaps(since=books.now + 1)
    books.roll_call(g={"h1": 1})  # The name leads to the earlier machine again.
    assert "earlier machine" in books.gaps(since=books.now + DAY_S)


@pytest.mark.parametrize("serves", [True, False])
def test_a_machine_that_is_replaced_while_a_ring_is_placed_may_still_serve_it(books, serves):
    books.ledger.learn([journaled(2, RingState.PLACING, served=())], books.now)
    books.report("h6")
    books.report("h6", incarnation=2, disk=2)
    books.roll_call(g={})
    ending = journaled(2) if serves else journaled(2, RingState.RETIRED, served=())
    books.ledger.learn([ending], books.now)
    books.roll_call(g={})
    assert bool(books.gaps(generation=2)) == bool(books.debtors(generation=2)) == serves


def test_what_was_said_before_a_machine_was_replaced_ends_no_gap(books):
    books.report("h6")
    early = Roll(["g"], [Caller("gateway", "g", 1, {}, books.now - 1)])
    books.report("h6", incarnation=2, disk=2)
    books.ledger.review(early, books.now)
    assert books.gaps(since=books.now + 1)


@pytest.mark.parametrize(("linked", "lost"), [([1, 2], False), ([2, 3], True)])
def test_an_idle_second_agent_is_ignored_only_while_the_first_is_there(books, linked, lost):
    books.report("h6")
    books.ledger.book([replace(books.arrival("h6", incarnation=2, disk=2), linked=linked)])
    assert (losses.LOST_RECORDS in books.gaps()) == lost


def test_a_machine_that_comes_back_is_not_taken_for_a_lost_ledger(books):
    books.report("h6", number=500)
    books.report("h6", incarnation=2, disk=2, number=1)
    books.report("h6", number=501, confirmed=500)
    assert losses.LOST_RECORDS in books.gaps() and losses.LOST_LEDGER not in books.gaps()


@pytest.mark.parametrize(("born", "lost"), [(-1, False), (1, True)])
def test_a_disk_that_was_lost_before_its_first_report_is_noticed(books, born, lost):
    served_at = books.now
    books.now += 10
    books.report("h6", clock=books.now + 30, born=served_at + 30 + born)
    assert (losses.LOST_RECORDS in books.gaps()) == lost


def test_a_retired_ring_is_waited_for_while_a_gateway_may_have_used_it(books):
    books.ledger.learn([journaled(1, RingState.RETIRED)], NOW)
    books.now = NOW + DAY_S
    assert not books.debtors(since=books.now - 60)
    assert books.debtors(["cut off"], since=books.now - 60)
    books.outcomes(Outcome(request_id(1), 1, "acme", books.now - 5, "completed", 8, 0, 5))
    assert books.debtors(since=books.now - 60)


def test_details_level_off_at_the_operators_number_and_totals_stay_exact(books):
    books.ledger.keep(1000)
    began, sizes = books.now, []
    for minute in range(1, 61):
        books.now += 60
        ranges = [(100 * minute + n, 100 * minute + n, 0, 10, books.now - n) for n in range(50)]
        books.report("h6", part("solo", 0, (1, 1, 0, minute, began), *ranges))  # One never ends.
        while books.ledger.expire(books.now):
            pass
        sizes.append(books.size("requests"))
    assert set(sizes[25:]) <= {1000, 1001}
    assert (books.rows(), books.gaps()) == (60 * 500 + 60, "")
    books.ledger.keep(1)
    books.ledger.expire(books.now)
    assert books.size("requests") >= 500, "details went before their reports could be in"


def test_a_ledger_that_has_lost_reports_may_have_lost_whole_generations(books):
    books.report("h9", confirmed=5, number=6)
    books.ledger.learn([journaled(3), journaled(4, saved_at=books.now + 1)], books.now + 1)
    assert [bool(books.gaps(generation=g)) for g in (1, 2, 3, 4, 5)] == [True] * 3 + [False] * 2


def test_a_dropped_session_makes_the_report_incomplete(books):
    books.report("h6", msgspec.structs.replace(part("solo", 0), dropped=True))
    assert losses.DROPPED in books.gaps()


def test_time_ranges_are_exact_and_paged(books, monkeypatch):
    monkeypatch.setattr(search, "PAGE", 3)
    monkeypatch.setattr(search, "HOURS_AT_ONCE", 2)
    times = [NOW - 600 * (n // 2) for n in range(80)]
    books.report("h6", part("solo", 0, *((n, n, 0, 1, at) for n, at in enumerate(times))))
    edges = [NOW - 30_000, NOW - 7200, NOW - 7199.5, NOW - 1200, NOW - 1199, NOW, NOW + 1]
    for since, until in itertools.combinations(edges, 2):
        assert books.rows(since=since, until=until) == sum(since <= at < until for at in times)
    listed, after = [], None
    while after or not listed:
        lines, answer = books.ask(by="request", after=after)
        listed, after = listed + [line["id"] for line in lines], answer.more
    assert sorted(listed) == sorted(request_id(n).hex() for n in range(80))


def test_tenants_get_their_names_and_a_resent_request_counts_once(books):
    books.report("h6", part("solo", 0, (1, 1, 0, 9, NOW), (1, 2, 0, 12, NOW + 1)))
    books.report("h6", part("solo", 0, (2, 3, 0, 4, NOW), tenant="nameless"))
    cut = Outcome(request_id(1), 1, "acme", NOW - 1, "cancelled", 8, 0, 2, "cmpl-1")
    whole = Outcome(request_id(1), 1, "acme", NOW + 1, "completed", 8, 0, 5, "cmpl-1")
    books.outcomes(whole, Outcome(request_id(3), 0, "acme", NOW, "refused"))
    books.outcomes(cut, whole)
    nameless, acme = books.ask(by="tenant")[0]
    assert (nameless["tenant"][0], nameless["rows"]) == ("#", 4)
    assert {name: value for name, value in acme.items() if value} == {
        "tenant": "acme", "rows": 12, "repeated_rows": 9, "prompt_tokens": 8,
        "completion_tokens": 5, "completed": 1, "refused": 1,
    }  # fmt: skip
    assert books.rows(tenant="nameless") == 4
    (line,) = books.ask(by="request", generation=1, tenant="acme")[0]
    assert (line["id"], line["result"]) == ("cmpl-1", "completed")


def test_details_level_off_and_totals_stay(books):
    sizes = []
    for day in range(20):
        books.now = NOW + day * DAY_S + 60
        ranges = [(100 * day + n, 100 * day + n, 0, 10, books.now - n / 2) for n in range(50)]
        books.report("h6", part("solo", 0, *ranges))
        books.ledger.expire(books.now)
        sizes.append(books.size("requests"))
    assert len(set(sizes[8:])) == 1 and sizes[-1] <= 8 * 50
    assert (books.rows(), books.gaps()) == (20 * 500, "")
    lines, answer = books.ask(by="generation", since=NOW + 50, until=NOW + 55)
    assert (lines[0]["rows"], answer.since, answer.until) == (500, NOW, NOW + 3600)
    assert "expired" in books.gaps(request=request_id(1))
    books.report("h6", part("solo", 0, (1, 1, 0, 10, NOW + 59.5)))
    assert books.rows() == 20 * 500, "a repeat was counted again once its details had gone"
    assert losses.EXPIRED in books.gaps()
    assert not books.gaps(since=NOW + DAY_S)


def test_a_request_that_keeps_being_resent_outlives_the_retention_and_stays_small(books):
    for session in range(1, 61):
        books.now = NOW + session * DAY_S / 2
        books.report("h6", part("solo", 0, (1, session, 0, 10, books.now)))
        books.ledger.expire(books.now)
    books.report(
        "h6", part("solo", 0, *((1, n, 0, 10, NOW + n * DAY_S / 2) for n in range(50, 61)))
    )
    (line,) = books.ask(by="generation")[0]
    assert (line["rows"], line["repeated_rows"]) == (10, 590)
    assert books.size("repeats") >= 60 - booking.MAX_ATTEMPTS
    books.ledger.expire(books.now + 8 * DAY_S)
    assert books.size("repeats") == books.size("requests") == 0


def test_a_clock_that_is_years_off_loses_nothing(books):
    books.report("h6", part("solo", 0, (1, 1, 0, 5, 990.0)), clock=1000.0)
    books.report("h6", part("solo", 0, (2, 2, 0, 7, 2 * NOW - 10)), clock=2 * NOW)
    assert books.rows(since=books.now - 11, until=books.now) == 12


def test_a_newer_format_is_refused_by_name(books):
    with books.db.transaction():
        books.db.execute("UPDATE usage_ledger SET version = 99")
    with pytest.raises(StoreError, match="format 99"):
        books.report("h1")


def test_files_of_the_first_format_still_open(tmp_path):
    kept = shutil.copytree(Path(__file__).with_name("format-1"), tmp_path / "kept")
    with closing(sqlite3.connect(kept / "ledger.sqlite")) as file:
        file.executescript((kept / "ledger.sql").read_text())
    with closing(Database(kept, "ledger")) as db:
        books = Books(db)
        books.report("h6", Harvest(kept / "stage.record").take(FIRST).part)
        (line,) = books.ask(by="tenant")[0]
    assert (line["tenant"], line["rows"], line["repeated_rows"]) == ("acme", 20, 12)


def test_an_answered_request_whose_rows_no_host_reported_says_so(books):
    books.outcomes(Outcome(request_id(1), 1, "acme", NOW, "completed", 8, 2, 5, "cmpl-1"))
    assert "no host reported" in books.gaps(request=request_id(1))
    books.report("h1", part("east", 3, (1, 1, 2, 11, NOW)))
    assert "no host reported" in books.gaps(request=request_id(1))
    books.report("h1", part("east", 3, (1, 1, 2, 12, NOW)))
    assert books.gaps(request=request_id(1)) == ""


def test_a_server_that_rounds_its_floats_drops_no_request(request, monkeypatch):
    """PostgreSQL did so by default before version 12, and may still be told to."""
    url = request.getfixturevalue("postgres").database()
    monkeypatch.setenv("PGOPTIONS", "-c extra_float_digits=0")
    with closing(Database(url, "ledger")) as db:
        books = Books(db)
        books.report("h6", part("solo", 0, (1, 1, 0, 5, NOW + 0.1234567)))
        assert books.rows(since=NOW, until=NOW + 1) == 5
