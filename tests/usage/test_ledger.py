import itertools
import shutil
from collections import Counter
from contextlib import closing
from pathlib import Path

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from ringserve.proof.plans import ring
from ringserve.protocol.control import RingState
from ringserve.protocol.fence import RingId
from ringserve.protocol.usage import Closed, Entry, Outcome, Query, Report
from ringserve.rows import tenant_id
from ringserve.sql import Database, StoreError
from ringserve.usage import booking, search
from ringserve.usage.booking import Arrival
from ringserve.usage.gaps import Collected
from ringserve.usage.ledger import Ledger
from ringserve.usage.log import DAY_S, pack
from ringserve.usage.record_reader import FIRST, RecordReader
from ringserve.usage.search import Search
from tests.postgres import postgres  # noqa: F401
from tests.usage.model import RINGS, counted, expected, histories, journaled, part, request_id

NOW = 1_800_000_000.0  # On the hour.
HOSTS = [f"h{n}" for n in range(1, 7)]


class Books:
    """A ledger, the hosts of `RINGS`, and the gateway g. Positions count entries."""

    def __init__(self, db):
        self.db, self.ledger, self.now = db, Ledger(db), NOW + 5000
        self.runs = {name: number for number, name in enumerate([*HOSTS, "g"], 1)}
        self.positions, self.silent = Counter(), set()
        self.ledger.learn([journaled(saved_at=self.now)], self.now)
        self.checkpoint()

    def arrival(self, node, *parts, clock=None, skip=0, **fields):
        run, clock = self.runs[node], clock or self.now
        after = self.positions[run]
        self.positions[run] += skip + 1
        entries = [pack(Entry(clock, parts=parts, **fields))]
        report = Report(run, after, after + skip, after + skip + 1, entries, clock)
        return Arrival("gateway" if node == "g" else "agent", node, self.now, report)

    def again(self, arrival):
        """The same facts, further on in the log."""
        fresh = self.arrival(arrival.node)
        return Arrival(
            "agent", fresh.node, self.now, replace(fresh.report, entries=arrival.report.entries)
        )

    def report(self, *words, **fields):
        return self.ledger.book([self.arrival(*words, **fields)])[0]

    def checkpoint(self, later_s=0, **fields):
        self.now += later_s
        awake = [node for node in self.runs if node not in self.silent]
        self.ledger.book(
            [self.arrival(node, through=self.now, has_stages=True, **fields) for node in awake]
        )

    def restart(self, node, *, closing=None):
        old = self.runs[node]
        self.runs[node] = max(self.runs.values()) + 1
        self.silent.discard(node)
        closed = () if closing is None else (Closed(old, self.positions[old], closing),)
        self.report(node, through=self.now, closed=closed)

    def outcomes(self, *outcomes, node="g"):
        self.ledger.book([self.arrival(node, outcome=outcome) for outcome in outcomes])

    def ask(self, by="stage", **fields):
        answered = {run for node, run in self.runs.items() if node not in self.silent}
        collected = Collected(self.now, self.now, answered, ["g"], [1])
        work = Search(self.db, Query(tuple(by.split()), **fields), collected)
        return [line for lines in work.steps() for line in lines], work.answer()

    def rows(self, **fields):
        return sum(line["rows"] for line in self.ask(by="generation", **fields)[0])

    def gaps(self, **fields):
        return " ".join(gap.cause for gap in self.ask(**fields)[1].gaps if not gap.accepted)

    def only_gap(self):
        gaps = self.ask()[1].gaps
        assert len(gaps) == 1
        return gaps[0]

    def size(self, table):
        with self.db.transaction():
            return self.db.execute(f"SELECT COUNT(*) FROM usage_{table}")[0][0]

    def answer(self, number, tenant="acme"):
        """A whole request on east, with 10 rows."""
        self.report("h1", part("east", 3, (number, number, 0, 10, self.now), tenant=tenant))
        self.outcomes(ended(number, "completed", tenant, began=self.now))


def ended(number, result, tenant="acme", began=NOW, **fields):
    usual = {"streamed": True, "exchange": number, "final": True}
    return Outcome(
        request_id(number), 1, tenant, began, result, 8, 0, 3, f"cmpl-{number}", **usual | fields
    )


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
    books.ledger.book([books.again(each) for each in arrivals[::2]])
    assert counted(books.ask()[0]) == expected(runs)
    assert counted(books.ask(since=NOW + 1, until=NOW + 7000)[0]) == expected(runs)
    first = [run for run in runs if run.request == 1]
    assert counted(books.ask(request=request_id(1))[0]) == expected(first)


def test_two_loads_of_one_number_and_two_generations_are_booked_apart(books):
    books.ledger.learn([journaled(1), journaled(2)], books.now)
    other = RingId(1, 0xBAD, "solo")
    stranger = replace(part("solo", 0, (2, 2, 0, 7, NOW)), ring=other)
    books.report(
        "h6", part("solo", 0, (1, 1, 0, 5, NOW)), stranger, rings=((other, RINGS["solo"]),)
    )
    books.report("h6", part("solo", 0, (1, 3, 0, 3, NOW), generation=2))
    lines = [(e["generation"], e["ring"], e["rows"]) for e in books.ask()[0] if e["rows"]]
    assert lines == [(1, "solo", 5), (1, "solo#bad", 7), (2, "solo", 3)]


def test_a_ledger_that_went_back_asks_for_the_rest_again(books):
    lost = books.arrival("h6", part("solo", 0, (1, 1, 0, 5, NOW)))
    later = books.arrival("h6", part("solo", 0, (2, 2, 0, 7, NOW)))
    assert books.ledger.book([later])[0].positions == {lost.report.run: lost.report.after}
    books.ledger.book([lost, later, lost])
    assert (books.rows(), books.gaps()) == (12, "")


@pytest.mark.parametrize("loss", ["trimmed", "damaged", "a whole run"])
def test_a_hole_in_a_log_is_a_gap_for_its_own_times(books, loss):
    books.now += DAY_S
    if loss == "trimmed":
        books.report("h6", skip=5)
    elif loss == "damaged":
        arrival = books.arrival("h6")
        arrival.report.entries.insert(0, b"not zlib")
        books.ledger.book([arrival])
    else:
        books.positions[books.runs["h6"]] += 5
        books.restart("h6", closing=True)
    assert "h6 no longer has" in books.gaps()
    assert not books.gaps(until=NOW) and not books.gaps(since=books.now + 1)


def test_a_dropped_session_makes_the_report_incomplete(books):
    books.report("h6", replace(part("solo", 0), dropped=True))
    assert "no room" in books.gaps() and not books.gaps(since=books.now + 1)


@pytest.mark.parametrize("host", ["h1", "h2"])
def test_an_idle_hosts_loss_leaves_no_gap(books, host):
    books.outcomes(ended(1, "cancelled"))
    books.checkpoint(10)
    books.answer(2)
    books.silent.add(host)
    books.checkpoint(10)
    assert f"{host} did not report" in books.gaps() and not books.gaps(until=books.now - 20)
    books.restart(host)
    assert (books.rows(), books.gaps()) == (10, "")


@pytest.mark.parametrize("closing", [None, False, "old copy"])
def test_a_busy_hosts_loss_touches_only_unfinished_requests_and_can_be_accepted(books, closing):
    began = books.now - 900
    books.answer(1, "beta")
    books.report("h1", part("east", 1, (2, 2, 0, 20, began)), part("east", 3, (2, 2, 0, 9, began)))
    books.report("h4", part("west", 0, (3, 3, 0, 5, began)))
    books.checkpoint(1, peers=(("h2", books.runs["h2"]),))
    books.now += 0.5
    if closing == "old copy":
        books.positions[books.runs["h2"]] -= 1
    books.restart("h2", closing=closing and True)
    gap = books.only_gap()
    assert "h2 lost power" in gap.cause
    assert (gap.since, gap.until, gap.requests) == (began, began, 1) and 11 <= gap.rows <= 12
    assert books.gaps(request=request_id(2)) and books.gaps(tenant="acme")
    for spared in {"tenant": "beta"}, {"since": began + 1}, {"request": request_id(3)}:
        assert not books.gaps(**spared)
    books.checkpoint(9 * DAY_S)
    books.ledger.expire(books.now)
    assert books.size("requests") == 2 and books.gaps(), "the gap went with the details"
    books.ledger.accept(gap.id, books.now)
    assert not books.gaps() and books.ask()[1].gaps[0].accepted


def test_a_crash_that_keeps_the_page_cache_leaves_no_gap(books):
    books.report("h1", part("east", 1, (2, 2, 0, 20, books.now)))
    books.restart("h2", closing=True)
    assert not books.gaps()


def test_a_lost_head_may_hide_a_session_that_only_its_gateway_knows(books):
    books.silent.add("h1")
    books.outcomes(ended(1, "unknown", began=books.now, final=False))
    books.checkpoint(10)
    books.restart("h1")
    gap = books.only_gap()
    assert (gap.requests, gap.rows) == (1, 12)


@pytest.mark.parametrize("closing", [None, False, True])
def test_an_answer_that_waited_for_its_key_needs_its_gateways_log(books, closing):
    books.silent.add("g")
    books.report("h1", part("east", 3, (1, 1, 0, 10, books.now)))
    books.outcomes(ended(1, "completed", began=books.now, final=False, held=True), node="h1")
    books.checkpoint(10)
    assert "keys" in books.gaps(by="tenant")
    assert not books.gaps() and not books.gaps(by="tenant", tenant="beta")
    books.restart("g", closing=closing)
    assert bool(books.gaps(by="tenant")) != bool(closing)


def test_a_gateway_alone_leaves_no_gap_but_with_a_head_it_may_hide_anything(books):
    lost_at = books.now
    books.silent.add("g")
    books.checkpoint(10)
    assert not books.gaps()
    books.now += 10
    books.restart("h1")
    books.restart("g", closing=True)
    gap = books.only_gap()
    assert gap.rows is None and lost_at < gap.since < gap.until == books.now


def test_a_run_that_never_reported_is_known_from_those_who_use_it(books):
    books.report("g", peers=(("h1", 99),), through=books.now)
    assert "h1 did not report" in books.gaps()
    books.checkpoint(10)
    assert not books.gaps()


def test_a_run_whose_log_was_never_read_may_have_been_in_any_ring(books):
    books.report("g", peers=(("h9", 99),))
    books.outcomes(ended(1, "failed", began=books.now))
    books.checkpoint(10)
    assert "h9 did not report" in books.gaps()


def test_an_old_copy_does_not_trust_that_a_run_which_was_used_later_had_no_stages(books):
    books.runs["h9"] = 99
    books.report("h9", through=books.now)
    books.silent.add("h9")
    books.checkpoint(10, peers=(("h9", 99),))
    books.outcomes(ended(1, "unknown", began=books.now, streamed=False, final=False))
    books.checkpoint(10)
    assert books.only_gap().requests == 1


def test_a_standby_that_lost_power_leaves_no_gap_when_it_later_takes_stages(books):
    books.runs["h9"] = 99
    books.report("h9", through=books.now)
    books.report("h1", part("east", 1, (2, 2, 0, 20, books.now)))
    books.restart("h9", closing=False)
    assigned, served = journaled(saved_at=books.now)
    plan = replace(assigned.load.plan, rings=(ring("east", "h1 h1 h9 h3", [3, 3, 3, 3]),))
    books.checkpoint(60)
    books.ledger.learn(
        [(replace(assigned, load=replace(assigned.load, plan=plan)), served)], books.now
    )
    assert not books.gaps()


def test_a_request_with_no_known_row_may_have_run_at_any_time_until_its_last_news(books):
    books.silent.add("h1")
    books.outcomes(ended(1, "unknown", began=books.now, final=False))
    books.checkpoint(3)
    books.outcomes(ended(1, "completed", began=books.now - 3, attempts=2))
    books.checkpoint(10)
    books.restart("h1")
    assert books.gaps(since=books.now - 11) and not books.gaps(since=books.now - 9)


def test_a_silent_gateway_may_use_a_head_that_the_ledger_never_heard_of(books):
    assigned, served = journaled(2, rings=("solo",), saved_at=books.now)
    plan = replace(assigned.load.plan, rings=(ring("solo", "h9", [12]),))
    books.ledger.learn([(replace(assigned, load=replace(assigned.load, plan=plan)), served)], NOW)
    books.silent.add("g")
    books.runs["h9"] = 99
    books.checkpoint(10)
    assert "earlier agent of host h9" in books.gaps(generation=2, since=books.now)
    books.silent.clear()
    books.checkpoint(1)
    assert not books.gaps()


def test_accepting_a_silent_host_closes_the_past_alone(books):
    books.silent.add("h2")
    books.checkpoint(100)
    books.ledger.accept(books.ask()[1].gaps[0].id, books.now)
    books.checkpoint(100)
    assert books.gaps() and not books.gaps(until=books.now - 100)


@pytest.mark.parametrize("how", ["retired", "moved"])
def test_a_host_that_has_left_every_ring_is_not_waited_for(books, how):
    books.answer(1)
    books.silent.add("h2")
    books.checkpoint(10)
    assert ("agent", "h2") in books.ledger.expected(everyone=False) and books.gaps()
    assigned, served = journaled(state=RingState.RETIRED if how == "retired" else RingState.SERVING)
    if how == "moved":
        plan = replace(assigned.load.plan, rings=(ring("east", "h1 h1 h6 h3", [3, 3, 3, 3]),))
        assigned = replace(assigned, load=replace(assigned.load, plan=plan))
    books.ledger.learn([(assigned, served)], books.now)
    assert ("agent", "h2") not in books.ledger.expected(everyone=False) and not books.gaps()
    books.report("h2", part("east", 2, (1, 1, 0, 10, books.now - 10)))
    assert [line["rows"] for line in books.ask()[0] if line["ring"] == "east"] == [10] * 4


def test_lines_by_several_keys_and_by_day(books):
    midnight = NOW // DAY_S * DAY_S + DAY_S
    for number, (tenant, at) in enumerate([("b", -1), ("a", -2), ("a", 1), ("a", 2)], 1):
        books.now = midnight + at
        books.answer(number, tenant)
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


def test_tenants_get_their_names_and_a_resent_request_counts_once(books):
    books.report("h6", part("solo", 0, (1, 1, 0, 9, NOW), (1, 2, 0, 12, NOW + 1)))
    books.report("h6", part("solo", 0, (2, 3, 0, 4, NOW), tenant="nameless"))
    cut, whole = ended(1, "cancelled"), ended(1, "completed", exchange=7)
    books.outcomes(whole, ended(3, "refused"))
    books.outcomes(cut, whole)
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
    assert "expired" in books.gaps(request=request_id(1))
    books.report("h6", part("solo", 0, (1, 1, 0, 10, NOW + 59.5)))
    assert books.rows() == 20 * 500, "a repeat was counted again once its details had gone"
    assert "after their details had expired" in books.gaps()
    assert not books.gaps(since=NOW + DAY_S)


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


def test_a_clock_that_is_years_off_loses_nothing(books):
    books.report("h6", part("solo", 0, (1, 1, 0, 5, 990.0)), clock=1000.0)
    books.report("h6", part("solo", 0, (2, 2, 0, 7, 2 * NOW - 10)), clock=2 * NOW)
    assert books.rows(since=books.now - 11, until=books.now) == 12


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


@pytest.mark.parametrize("store", ["sqlite", "postgres"])
def test_files_of_the_first_format_still_open(tmp_path, request, store):
    kept = shutil.copytree(Path(__file__).with_name("format-1"), tmp_path / "kept")
    script = (kept / "ledger.sql").read_text()
    if store == "postgres":
        script = script.replace("X'", "'\\x")
    place = kept if store == "sqlite" else request.getfixturevalue("postgres").database()
    with closing(Database(place, "ledger")) as db:
        with db.transaction():
            for statement in script.split(";")[1:-2]:
                db.execute(statement)
        books = Books(db)
        books.report("h6", RecordReader(kept / "stage.record").unlogged(FIRST).part)
        (line,) = books.ask(by="tenant")[0]
        assert "h6" in books.gaps(), "it may have lost records since it last reported"
        books.report("h6", closed=(Closed(tenant_id("h6"), 1, True),))
        assert not books.gaps(by="tenant")
        books.report("h6", replace(part("solo", 0, (9, 9, 0, 5, NOW)), has_outcomes=False))
        assert "tokens and results were lost" in books.gaps(by="tenant") and not books.gaps()
    assert (line["tenant"], line["rows"], line["repeated_rows"]) == ("acme", 20, 12)
    assert (line["prompt_tokens"], line["completion_tokens"], line["completed"]) == (8, 5, 1)


def test_an_answered_request_whose_rows_no_host_reported_says_so(books):
    books.outcomes(ended(1, "completed"))
    assert "no host reported" in books.gaps(request=request_id(1))
    books.report("h1", part("east", 3, (1, 1, 0, 9, NOW)))
    assert "no host reported" in books.gaps(request=request_id(1))
    books.report("h1", part("east", 3, (1, 1, 0, 10, NOW)))
    assert books.gaps(request=request_id(1)) == ""
