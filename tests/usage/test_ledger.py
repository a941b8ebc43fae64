import itertools

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from ringserve.proof.plans import ring
from ringserve.protocol.control import OWN_TENANT
from ringserve.protocol.fence import RingId
from ringserve.protocol.usage import NEVER, Closed
from ringserve.system.sql import StoreError
from ringserve.usage import booking, search
from ringserve.usage.log import DAY_S
from tests.usage.books import NOW, Books, ended, replace_time
from tests.usage.model import RINGS, counted, expected, histories, part, request_id, ring_id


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


def test_a_restart_is_called_no_loss_before_the_new_run_has_reported(books):
    books.checkpoint(10)
    books.now += 5
    books.begin("h2")
    books.silent.add("h2")
    books.checkpoint(10)
    assert "h2 did not report" in books.gaps() and "lost" not in books.gaps()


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
    assert (gap.until >= lost_at + 6) == (closing is not False), "a copy proves no death"
    books.ledger.accept(gap.id, books.now)
    books.checkpoint(DAY_S)
    *later, same = books.ask()[1].gaps
    assert not books.gaps() and same == replace(gap, accepted=True)
    assert [each.since for each in later] == [gap.until] * (closing is not False)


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


def test_a_gap_ends_where_its_host_left_the_ring_and_stays_if_a_later_period_was_closed(books):
    began = books.now
    books.silent.add("h2")
    books.checkpoint(10)
    books.leave("h2")
    books.checkpoint(100)
    gap = books.only_gap()
    assert (gap.since, gap.until) == (began, began + 10)
    books.close_past_gaps(books.now)
    assert not books.gaps(since=began + 11, until=books.now)
    books.now += 50
    books.silent.clear()
    books.report("h2", part("east", 2, (1, 1, 0, 10, began + 1)))
    books.checkpoint(1)
    assert (books.rows(until=began + 110), books.rows(), books.gaps(since=began + 11)) == (
        0,
        10,
        "",
    )
    assert books.gaps(until=began + 10) == "host h2 reported after a later period had been closed"


@pytest.mark.parametrize("glance", [{"since": NOW + 50}, {"generation": 2}, {"since": NOW + 110}])
def test_a_look_at_a_later_period_moves_no_row_of_a_host_that_is_away(books, glance):
    books.silent.add("h6")
    books.send(1)
    books.checkpoint(10)
    books.leave("h6")
    books.generations[2] = "m", NOW + 50
    books.checkpoint(100)
    assert books.gaps(**glance) == "host h6 did not report"
    books.restart("h6", closing=True)
    books.checkpoint(1)
    assert (books.bill(until=NOW + 20), books.gaps(until=NOW + 20)) == ([(10, 3, 1)], "")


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


def test_time_ranges_are_exact_and_paged(books, monkeypatch):
    monkeypatch.setattr(search, "PAGE", 3)
    monkeypatch.setattr(search, "HOURS_AT_ONCE", 2)
    books.now = NOW + 40_000
    times = [books.now - 600 * (n // 2) for n in range(80)]
    books.report("h6", part("solo", 0, *((n, n, 0, 1, at) for n, at in enumerate(times))))
    edges = [books.now - age for age in (30_000, 7600, 7200, 7199.5, 1200, 1199, 0, -1)]
    for since, until in itertools.combinations(edges, 2):
        assert books.rows(since=since, until=until) == sum(since <= at < until for at in times)
    listed = [line["id"] for line in books.ask(by="request")[0]]
    assert sorted(listed) == sorted(request_id(n).hex() for n in range(80))


def test_a_newer_format_is_refused_by_name(books):
    books.stream.append(bytes([99, 3]))
    with pytest.raises(StoreError, match="format 99"):
        books.change_leader()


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


def test_a_report_of_no_time_closes_nothing(books):
    books.report("h6", part("solo", 0, (1, 1, 0, 10, NOW)))
    books.checkpoint(10)
    books.silent.add("h6")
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
    books.close_past_gaps(NOW + 90)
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
        books.accept_all()


def test_a_damaged_row_is_a_fault_of_the_store(books):
    with books.db.transaction():
        books.db.execute("UPDATE usage_accounts SET state = ?", (b"\x93\xc1",))
    with pytest.raises(StoreError, match="damaged row"):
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


@pytest.mark.parametrize("then", ["it was written off", "it was taken for dead"])
def test_a_run_that_returns_opens_no_closed_period(books, then):
    books.judges_anew = True
    books.checkpoint(10)
    books.silent.add("h2")
    if then == "it was taken for dead":
        books.runs["twin"] = books.runs["h1"]
        books.report("twin", closed=(Closed(books.runs["h2"], books.positions[2], whole=True),))
        del books.runs["twin"]
    books.checkpoint(10)
    books.accept_all()
    books.checkpoint(10)
    period = {"by": "stage", "since": NOW, "until": books.now}
    first = books.export(**period)
    assert all(gap.accepted for gap in first[1])
    books.now += 10
    books.silent.clear()
    books.report("h2", part("east", 2, (1, 1, 0, 10, NOW + 11)))
    books.silent.add("h2")
    books.checkpoint(10)
    assert books.export(**period) == first
    assert books.rows() == 10 and books.gaps(since=period["until"]) == "host h2 did not report"


def test_a_silent_host_s_two_spells_of_work_leave_the_closed_period_between_them_alone(books):
    books.silent.add("h2")
    books.checkpoint(10)
    books.leave("h2")
    books.checkpoint(100)
    period = {"by": "stage", "since": NOW + 20, "until": NOW + 90}
    books.close_past_gaps(NOW + 90)
    assert books.export(**period) == ([], [])
    run = books.journal[books.runs["h2"]]
    rest = run.idle_since, books.now
    books.journal[run.number] = replace(run, idle_since=NEVER, revised_at=books.now, rest=rest)
    books.checkpoint(10)
    assert books.gaps(until=NOW + 10) and books.gaps(since=books.now - 1)
    books.accept_all()
    assert books.export(**period) == ([], []) and not books.gaps()


def test_accepting_a_gap_on_both_sides_of_a_closed_period_adds_nothing_to_it(books):
    books.silent.add("h2")
    books.checkpoint(10)
    books.leave("h2")
    books.checkpoint(100)
    run = books.journal[books.runs["h2"]]
    rest = run.idle_since, books.now
    books.journal[run.number] = replace(run, idle_since=NEVER, revised_at=books.now, rest=rest)
    books.checkpoint(10)
    period = {"by": "tenant", "since": NOW + 20, "until": NOW + 90}
    books.close_past_gaps(NOW + 90)
    assert books.export(**period) == ([], [])
    books.accept_all()
    assert books.export(**period) == ([], []) and not books.gaps()
    assert not books.ask(since=NOW + 30, until=NOW + 80)[1].gaps
    assert books.ask(until=NOW + 10)[1].gaps and books.ask(since=books.now - 1)[1].gaps


@pytest.mark.parametrize("works_again", [False, True])
def test_a_closed_period_in_a_silent_host_s_rest_outlasts_the_close_of_a_later_one(
    books, works_again
):
    books.judges_anew = True

    def rejoin():
        run = books.journal[books.runs["h2"]]
        rest = run.idle_since, books.now
        books.journal[run.number] = replace(run, idle_since=NEVER, revised_at=books.now, rest=rest)
        books.checkpoint(10)

    books.silent.add("h2")
    books.checkpoint(10)
    books.leave("h2")
    books.checkpoint(100)
    rejoin()
    books.leave("h2")
    books.checkpoint(100)
    periods = [{"by": "stage", "since": NOW + at, "until": NOW + at + 70} for at in (20, 130)]
    books.close_past_gaps(NOW + 200)
    assert [books.export(**period) for period in periods] == [([], [])] * 2
    if works_again:
        rejoin()
        assert [books.export(**period) for period in periods] == [([], [])] * 2
    assert books.gaps(until=NOW + 10) and books.gaps(since=NOW + 111, until=NOW + 119)
    books.accept_all()
    assert [books.export(**period) for period in periods] == [([], [])] * 2
    assert books.ask(until=NOW + 10)[1].gaps and not books.gaps()


def test_a_run_that_was_written_off_is_awaited_again_once_it_gets_a_ring(books):
    books.silent.add("h2")
    books.checkpoint(10)
    books.leave("h2")
    books.accept_all()
    books.checkpoint(10)
    run = books.journal[books.runs["h2"]]
    rest = run.idle_since, books.now
    books.journal[run.number] = replace(run, idle_since=NEVER, revised_at=books.now, rest=rest)
    books.checkpoint(10)
    assert books.gaps() == "host h2 did not report"
    books.accept_all()
    assert not books.gaps() and len(books.ask()[1].gaps) == 2


def test_the_journal_drops_a_run_once_no_more_of_its_log_is_awaited(books):
    for closing_it in True, False, True:
        books.now += 10
        books.restart("g", closing=closing_it)
        books.checkpoint()
    assert len(books.journal) == len(books.runs) + 1
    books.accept_all()
    books.share()
    assert set(books.journal) == set(books.runs.values())


@pytest.mark.parametrize("period", [{}, {"since": NOW - 1, "until": NOW + 1}])
def test_rows_that_warm_a_cache_show_on_their_stages_and_in_no_bill(books, period):
    warming = part("east", 1, (2, 2, 0, 70, NOW), tenant=OWN_TENANT)
    books.report("h1", warming)
    books.report("h1", warming)
    books.report("h3", part("east", 3, (2, 2, 0, 30, NOW), tenant=OWN_TENANT))
    books.report("h3", part("east", 3, (1, 1, 0, 5, NOW)))
    stages = [each for each in books.ask(**period)[0] if each["ring"] == "east"]
    assert [each["warming_rows"] for each in stages] == [70, 70, 30, 30]
    assert {(each["rows"], each["repeated_rows"]) for each in stages} == {(5, 0)}
    for by in "tenant", "generation", "day", "request":
        assert [each["rows"] for each in books.ask(by=by, **period)[0]] == [5]
    assert {each["warming_rows"] for each in books.ask(tenant="acme", **period)[0]} == {0}
