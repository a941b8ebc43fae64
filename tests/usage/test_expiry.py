"""Details outlast every resend that a gateway admits, so none is counted twice."""

import random
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from ringserve.proof.simulator.ledger_store import InMemory
from ringserve.protocol.usage import RESEND_S, Closed, Query, Sending
from ringserve.system import clock
from ringserve.usage import booking, search, service
from ringserve.usage.expiry import RETENTION_S
from ringserve.usage.log import DAY_S
from tests.usage.books import NOW, Books, ended
from tests.usage.model import part, request_id
from tests.usage.world import until

LATE = "a node reported requests after their details had expired"


@pytest.fixture
def quick():
    return Books(InMemory())


def has_details(books, number=1):
    return bool(books.ask("request", request=request_id(number))[0])


def test_details_level_off_at_the_operators_number_and_totals_stay_exact(books):
    books.ledger.keep(1000)
    began, sizes = books.now, []
    for minute in range(1, 61):
        books.now += 60
        ranges = [(100 * minute + n, 100 * minute + n, 0, 10, books.now - n) for n in range(50)]
        books.report("h6", part("solo", 0, (1, 1, 0, minute, began), *ranges))  # One never ends.
        books.expire()
        sizes.append(books.size("requests"))
    assert set(sizes[25:]) <= {1000, 1001}
    assert (books.rows(), books.gaps()) == (60 * 500 + 60, "")
    books.ledger.keep(1)
    books.expire()
    assert books.size("requests") >= 500, "details went before their reports could be in"


def test_details_level_off_and_totals_stay(books):
    sizes = []
    for day in range(20):
        books.now = NOW + day * DAY_S + 60
        ranges = [(100 * day + n, 100 * day + n, 0, 10, books.now - n / 2) for n in range(50)]
        books.report("h6", part("solo", 0, *ranges))
        books.expire()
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


def test_a_request_that_keeps_being_resent_stays_small(books):
    for session in range(1, 61):
        books.now = NOW + session * DAY_S / 10
        books.report("h6", part("solo", 0, (1, session, 0, 10, books.now)))
        books.expire()
    books.report(
        "h6", part("solo", 0, *((1, n, 0, 10, NOW + n * DAY_S / 10) for n in range(50, 61)))
    )
    (line,) = books.ask(by="generation")[0]
    assert (line["rows"], line["repeated_rows"]) == (10, 590)
    assert books.size("repeats") >= 60 - booking.MAX_ATTEMPTS
    books.checkpoint(8 * DAY_S)
    books.expire()
    assert books.size("repeats") == books.size("requests") == 0


def test_details_go_only_once_the_horizon_has_passed_their_birth(books):
    books.send(1)
    books.pass_minutes(14)
    assert has_details(books)
    books.pass_minutes(2)
    assert not has_details(books) and NOW < books.horizon <= books.now - RESEND_S


@pytest.mark.parametrize("end", ["it confirms", "it is written off", "35 days pass"])
def test_details_wait_for_a_silent_gateway(quick, end):
    books = quick
    books.begin("g2")
    books.silent.add("g2")
    books.send(1)
    books.pass_days(9)
    assert books.horizon > NOW and has_details(books)
    if end == "it confirms":
        books.silent.clear()
    elif end == "it is written off":
        books.accept_all()
    books.pass_days(35 if end == "35 days pass" else 1)
    assert not has_details(books)


def test_a_gateway_that_reports_and_has_not_heard_the_horizon_holds_details_back(quick):
    books = quick
    books.send(1)
    books.now += 8 * DAY_S
    for _ in range(5):
        books.ledger.advance(books.now)
        books.checkpoint()
        books.ledger.expire()
    books.send(2, born=NOW)
    books.checkpoint(1)
    assert (books.bill(), books.gaps()) == ([(10, 3, 1)], "")


def test_details_wait_for_the_rows_of_a_resend_that_its_gateway_has_reported(quick):
    books = quick
    books.send(1)
    books.checkpoint(8 * DAY_S)
    books.silent.add("h6")
    books.now += 1
    books.report("h6", part("solo", 0, (1, 2, 0, 10, books.now)))  # The gateway was killed.
    books.expire()
    books.silent.clear()
    books.checkpoint(1)
    assert (books.bill(), books.gaps()) == ([(10, 3, 1)], "")


def test_a_long_answer_keeps_the_rows_of_a_later_attempt(books):
    books.report("h6", part("solo", 0, (1, 1, 0, 10, NOW)))
    books.pass_minutes(20, ended(1, "unknown"))
    books.report("h6", part("solo", 0, (1, 2, 10, 30, NOW + 1e-5)))
    books.checkpoint(1)
    assert (books.bill(), books.gaps()) == ([(30, 3, 0)], "")


def test_a_request_that_waited_long_for_a_ring_keeps_its_tokens(books):
    """It is born when it finds one, and no earlier than the horizon."""
    books.pass_minutes(20)
    books.deliver(ended(1, "completed", began=NOW, born=books.horizon))
    books.checkpoint(1)
    assert (books.bill(), books.gaps()) == ([(0, 3, 1)], "")


def test_a_stream_of_a_gateway_that_stood_still_is_billed_once(books):
    books.deliver(ended(1, "unknown"))
    books.now += 1200
    books.pass_minutes(1, ended(1, "unknown"))
    books.deliver(ended(1, "completed", tokens=5))
    books.checkpoint(1)
    assert (books.bill(), books.gaps()) == ([(0, 5, 1)], "")


@pytest.mark.parametrize("request_is", ["streaming", "over"])
def test_a_gateway_confirms_no_horizon_past_a_request_that_is_under_way(
    story, monkeypatch, request_is
):
    monkeypatch.setattr(service, "EXPIRE_AFTER_S", 0)
    monkeypatch.setattr(service, "EXPIRE_S", 0)

    async def tell(world):
        heard = []
        born = world.journal.runs_known_at - RETENTION_S - 1000
        async with world.gateway() as gateway:
            gateway.heard_horizon = heard.append
            if request_is == "streaming":
                gateway.running = lambda: [ended(1, "unknown", began=born + 2000, born=born)]
            async with world.loader() as ledger:
                while not (cleared := (await world.head(ledger)).cleared):
                    await world.usage()
                await until(lambda: heard)
        assert heard == sorted(heard) and born + 1000 <= heard[0]
        assert cleared >= born + 1000 if request_is == "over" else cleared == born

    story(tell)


@pytest.mark.parametrize("h6", ["was silent", "has restarted"])
def test_no_details_expire_past_a_silent_run_until_it_reports(books, h6):
    books.silent.add("h6")
    books.report("h6", part("solo", 0, (1, 1, 0, 10, NOW + 1)))
    books.pass_minutes(20)
    if h6 == "has restarted":
        old = books.runs["h6"]
        books.begin("h6")
        books.pass_minutes(1)
        books.silent.clear()
        books.report("h6", closed=(Closed(old, books.positions[old], whole=True),))
    books.silent.clear()
    books.pass_minutes(1)
    assert (books.bill(), books.gaps()) == ([(10, 0, 0)], "")
    assert books.size("requests") <= 15


def test_runs_that_have_died_hold_no_details_back(quick):
    books = quick
    books.send(1)
    for minute in range(20):
        books.now += 1
        books.restart("g", closing=minute % 2 == 0)
        books.pass_minutes(1)
    assert not has_details(books)


@pytest.mark.parametrize("its_rows", ["come with it", "come first", "come last"])
@pytest.mark.parametrize("details", ["spared", "due", "gone"])
def test_a_late_resend_through_a_gateway_that_was_written_off_is_a_gap(books, details, its_rows):
    """The operator's word that the gateway is gone stands in for its confirmation."""
    books.send(1)
    if details == "gone":
        books.pass_minutes(20)
    elif details == "due":
        books.checkpoint(1200)
    books.silent.add("g")
    books.checkpoint(1)
    books.accept_all()
    books.pass_minutes(20)
    rows = books.arrival("h6", part("solo", 0, (1, 2, 0, 10, books.now)))
    copy = books.arrival("h1", deliveries=(ended(1, "completed", began=books.now, born=NOW),))
    batches = {"come first": [[rows], [copy]], "come last": [[copy], [rows]]}
    for batch in batches.get(its_rows, [[rows, copy]]):
        books.ledger.book(batch)
    books.checkpoint(1)
    is_known = details != "gone"
    assert (books.bill(), books.gaps()) == ([(10, 3, 1)], "" if is_known else LATE)
    assert books.ask("tenant", tenant="acme")[0][0]["repeated_rows"] == 10


def test_details_that_expire_while_a_report_reads_them_are_a_gap(books, monkeypatch):
    monkeypatch.setattr(search, "PAGE", 1)
    for number in 1, 2, 3:
        books.now += 10
        books.answer(number)
    books.checkpoint(8 * DAY_S)
    query = Query(("tenant",), since=NOW + 1, until=NOW + 100)
    work = search.Search(books.db, query, search.Collected(books.now))
    for _ in work.steps():
        books.expire()
    assert "expired" in str(work.answer().gaps)


def test_details_that_expired_on_a_fast_clock_keep_no_new_request_out_and_let_no_resend_in(books):
    books.checkpoint(6 * 3600)
    born = books.now
    books.send(1)
    books.pass_minutes(20)
    books.now -= 6 * 3600
    _, (gap,) = books.ledger.follow_clock(lambda: books.now)
    books.ledger.accept(gap.id, books.now)
    books.now += 1
    books.answer(2)
    books.expire()
    books.checkpoint(1)
    assert (books.bill(), books.gaps()) == ([(20, 6, 2)], "")
    assert has_details(books, 2) and books.horizon > born


def test_a_horizon_that_a_fast_clock_gave_comes_back_if_it_cost_no_details(quick):
    quick.ledger.advance(NOW + 365 * DAY_S)
    assert quick.ledger.advance(NOW) == NOW - RETENTION_S


def test_details_outlast_a_birth_that_a_faster_clock_gave(quick):
    books = quick
    books.send(1, born=NOW + 1800)
    books.pass_minutes(35)
    assert books.horizon < NOW + 1800
    books.send(2, born=NOW + 1800)
    books.checkpoint(1)
    assert (books.bill(), books.gaps()) == ([(10, 3, 1)], "")


def test_details_that_a_silent_run_holds_back_are_not_read_in_search_of_old_ones():
    def steps(requests):
        books, counted = Books(InMemory()), []
        books.ledger.keep(1)
        books.silent.add("h6")
        books.deliver(*(ended(number, "completed") for number in range(1, requests + 1)))
        books.checkpoint(3600)
        books.ledger.advance(books.now)
        books.db._connection.set_progress_handler(lambda: counted.append(1), 1)
        books.ledger.advance(books.now)
        books.ledger.expire()
        work = len(counted)
        assert books.size("requests") == requests
        return work

    assert steps(500) == steps(10)


@pytest.mark.parametrize("seed", range(20))
def test_whatever_resends_gateways_admit_each_request_is_billed_once(seed):
    """Each gateway hears of the horizon late, and each node's log comes late."""
    choose = random.Random(seed)
    books = Books(InMemory(), ["g", "g2", "h6"])
    books.ledger.keep(1)
    heard, born, most, ran, refused = {"g": 0, "g2": 0}, {}, {}, 0, 0
    for session in range(1, 301):
        books.now += choose.choice([1, 20, 200])
        books.silent = {
            n for n in books.runs if choose.random() < (0.8 if n in books.silent else 0.03)
        }
        gateway, rows = choose.choice(sorted(heard)), choose.randint(1, 20)
        number = choose.choice([session, *list(born)[-15:][:4]])
        if born.setdefault(number, books.now) < heard[gateway]:
            refused += 1
        else:
            books.report("h6", part("solo", 0, (number, session, 0, rows, books.now)))
            word = ended(number, "completed", began=books.now, tokens=rows, born=born[number])
            books.deliver(word, node=gateway)
            most[number], ran = max(rows, most.get(number, 0)), ran + rows
        horizon = books.ledger.advance(books.now)
        for node in books.runs:
            if node in heard and node not in books.silent and choose.random() < 0.3:
                heard[node] = horizon
            books.report(node, through=books.now, horizon=heard.get(node, 0))
        books.ledger.expire()
    books.silent.clear()
    books.checkpoint(1)
    total = sum(most.values())
    assert (books.bill(), books.gaps()) == ([(total, total, len(most))], "")
    assert books.ask("tenant")[0][0]["repeated_rows"] == ran - total
    assert refused and books.size("requests") < len(most)


@pytest.mark.parametrize("paused_s", [0, 300])
@pytest.mark.parametrize("sending", [Sending.FIRST, Sending.RESENT])
def test_an_excess_of_details_moves_no_horizon_past_a_stream_that_may_be_resumed(
    story, monkeypatch, sending, paused_s
):
    async def tell(world):
        born = world.journal.runs_known_at - 3600
        stream = replace(ended(1, "unknown", began=born), sending=sending)
        async with world.loader() as ledger:
            await ledger._call(lambda: ledger._ledger.keep(1))
            async with world.gateway() as gateway:
                gateway.running = lambda: [stream]
                gateway.add(ended(2, "completed", began=born + 1))
                await world.usage()
            monkeypatch.setattr(service, "clock", Mock(now=lambda: clock.now() + paused_s))
            ledger._expire_at = 0
            await until(lambda: ledger._expire_at)
            assert ledger._horizon <= born

    story(tell)
