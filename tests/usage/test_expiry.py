"""Details that expire take no usage with them, and let none be counted twice."""

import itertools

import pytest
from msgspec.structs import replace

from ringserve.proof.simulator.books import InMemory
from ringserve.protocol.usage import Query
from ringserve.usage import search
from ringserve.usage.log import DAY_S
from tests.postgres import postgres  # noqa: F401
from tests.usage.books import NOW, Books, ended
from tests.usage.model import part
from tests.usage.test_ledger import books, db  # noqa: F401

# ruff: noqa: F811


def pass_minutes(books, minutes, *running):
    """Other requests keep the ledger over its limit."""
    books.ledger.keep(1)
    for _ in range(minutes):
        books.answer(int(books.now), "other")
        books.now += 60
        books.deliver(*running)
        books.checkpoint()
        books.ledger.expire(books.now)


def bill(books, **period):
    lines = books.ask("tenant", tenant="acme", **period)[0]
    return [(each["rows"], each["completion_tokens"], each["completed"]) for each in lines]


def test_a_long_answer_keeps_the_rows_of_a_later_attempt(books):
    books.report("h6", part("solo", 0, (1, 1, 0, 10, NOW)))
    pass_minutes(books, 20, ended(1, "unknown"))
    books.report("h6", part("solo", 0, (1, 2, 10, 30, NOW + 1e-5)))
    books.checkpoint(1)
    assert (bill(books), books.gaps()) == ([(30, 3, 0)], "")


def test_a_request_that_waited_long_for_a_ring_keeps_its_tokens(books):
    pass_minutes(books, 20)
    books.deliver(ended(1, "completed", began=NOW))
    books.checkpoint(1)
    assert (bill(books), books.gaps()) == ([(0, 3, 1)], "")


def test_a_stream_of_a_gateway_that_stood_still_is_billed_once(books):
    books.deliver(ended(1, "unknown"))
    books.now += 1200
    pass_minutes(books, 1, ended(1, "unknown"))
    books.ledger.expire(books.now)
    books.deliver(ended(1, "completed", tokens=5))
    books.checkpoint(1)
    assert (bill(books), books.gaps()) == ([(0, 5, 1)], "")


def test_no_details_expire_past_a_silent_run_until_it_reports(books):
    books.silent.add("h6")
    books.report("h6", part("solo", 0, (1, 1, 0, 10, NOW + 1)))
    pass_minutes(books, 20)
    books.silent.clear()
    pass_minutes(books, 1)
    assert (bill(books), books.gaps()) == ([(10, 0, 0)], "")
    assert books.size("requests") < 15


def send(books, session, first_sent=0, by_key=False):
    books.report("h6", part("solo", 0, (1, session, 0, 10, books.now)))
    word = ended(1, "completed", began=books.now)
    books.deliver(replace(word, first_sent=first_sent, by_key=by_key))


@pytest.mark.parametrize("its_rows", ["come first", "come last"])
@pytest.mark.parametrize("its_gateway", ["says nothing", "could not ask the store"])
def test_an_interrupted_resend_by_key_is_no_first_sending(books, its_gateway, its_rows):
    def interrupted():
        books.report("h6", part("solo", 0, (1, 2, 0, 9, began)))
        if its_gateway == "could not ask the store":
            books.deliver(ended(1, "refused", began=began, tokens=0))

    send(books, 1)
    pass_minutes(books, 20)
    began = books.now
    books.now += 10
    steps = [interrupted, lambda: send(books, 3, first_sent=NOW, by_key=True)]
    for step in steps if its_rows == "come first" else reversed(steps):
        step()
    books.checkpoint(1)
    assert bill(books) == [(10, 3, 1)] and books.gaps()


def test_a_resend_after_its_details_expired_is_a_gap_and_no_second_count(books):
    send(books, 1)
    pass_minutes(books, 20)
    for session in 2, 3:
        send(books, session, first_sent=NOW)
        books.checkpoint(1)
    assert bill(books) == [(10, 3, 1)] and "resent" in books.gaps()
    assert not books.gaps(since=books.now - 0.5)
    books.ledger.accept(books.only_gap().id, books.now)
    assert not books.gaps()


@pytest.mark.parametrize("first", ["comes late", "is gone"])
def test_a_rebuilt_ledger_bills_no_resend_anew(books, first):
    books.silent |= {"h3", "h1"}
    books.report("h3", part("east", 3, (1, 1, 0, 10, NOW)))
    books.deliver(ended(1, "completed"), node="h1")
    books.checkpoint(100)
    send(books, 2, first_sent=NOW)
    books.checkpoint(10)
    books.lose_ledger()
    books.checkpoint(1)
    if first == "comes late":
        books.silent.clear()
        books.checkpoint(1)
    assert bill(books, since=NOW + 50) == ([(0, 0, 0)] if first == "comes late" else [])
    assert bill(books) == ([(10, 3, 1)] if first == "comes late" else [])
    assert ("resent" in books.gaps()) == (first == "is gone")


def test_details_that_expire_while_a_report_reads_them_are_a_gap(books, monkeypatch):
    monkeypatch.setattr(search, "PAGE", 1)
    for number in 1, 2, 3:
        books.now += 10
        books.answer(number)
    books.checkpoint(8 * DAY_S)
    query = Query(("tenant",), since=NOW + 1, until=NOW + 100)
    work = search.Search(books.db, query, search.Collected(books.now, {}))
    for _ in work.steps():
        books.ledger.expire(books.now)
    assert "expired" in str(work.answer().gaps)


def test_a_further_resend_reopens_no_period_that_has_the_last_one(books):
    send(books, 1)
    pass_minutes(books, 20)
    exports = []
    for session in 2, 3:
        send(books, session, first_sent=NOW)
        hour = books.now // 3600 * 3600
        period = {"since": hour, "until": hour + 3600}
        books.checkpoint(hour + 3600 - books.now)
        assert "resent" in books.gaps(**period)
        books.ledger.accept(books.ask(**period)[1].gaps[0].id, books.now)
        assert not books.gaps(**period)
        exports.append((period, books.ask("tenant", **period)))
        books.checkpoint(10)
        assert all(books.ask("tenant", **period) == first for period, first in exports)
    assert (bill(books), books.gaps()) == ([(10, 3, 1)], "")


def test_details_that_expired_on_a_fast_clock_keep_no_new_request_out_and_let_no_resend_in(books):
    books.checkpoint(6 * 3600)
    first_sent = books.now
    send(books, 1)
    pass_minutes(books, 20)
    books.now -= 6 * 3600
    _, (gap,) = books.ledger.follow_clock(lambda: books.now)
    books.ledger.accept(gap.id, books.now)
    books.now += 1
    books.answer(2)
    books.checkpoint(1)
    assert (bill(books), books.gaps()) == ([(20, 6, 2)], "")
    send(books, 2, first_sent)
    books.checkpoint(1)
    assert bill(books) == [(20, 6, 2)] and "resent" in books.gaps()


@pytest.mark.parametrize("order", ["as sent", "at once", "the resend first"])
def test_a_resend_that_a_slower_clock_dates_before_its_first_sending_is_billed_once(books, order):
    pass_minutes(books, 20)
    first = ended(1, "completed", began=books.now + 30)
    resend = replace(first, began=books.now + 1, first_sent=NOW)
    books.now += 40
    batches = {"as sent": [[first], [resend]], "at once": [[first, resend]]}
    for batch in batches.get(order, [[resend], [first]]):
        books.deliver(*batch)
    books.checkpoint(1)
    assert bill(books) == [(0, 3, 1)]
    assert not books.gaps() or order == "the resend first"


def test_details_that_a_silent_run_holds_back_are_not_read_in_search_of_old_ones():
    def steps(requests):
        books, counted = Books(InMemory()), []
        books.ledger.keep(1)
        books.silent.add("h6")
        books.deliver(*(ended(number, "completed") for number in range(1, requests + 1)))
        books.checkpoint(3600)
        books.db._connection.set_progress_handler(lambda: counted.append(1), 1)
        books.ledger.expire(books.now)
        work = len(counted)
        assert books.size("requests") == requests
        return work

    assert steps(500) == steps(10)


def in_each_order(books, *facts):
    """Yield a copy of the ledger for each order in which it may book them, and for all at once."""
    image, positions = books.db.image(), books.positions.copy()
    for order in itertools.permutations(facts):
        for is_at_once in False, True:
            books.db = books.ledger._db = InMemory(image)
            books.positions = positions.copy()
            arrivals = [books.arrival(node, *parts, deliveries=word) for node, parts, word in order]
            for batch in [arrivals] if is_at_once else [[each] for each in arrivals]:
                books.ledger.book(batch)
            books.checkpoint(1)
            yield


@pytest.mark.parametrize("its_gateway", ["told only the head", "was killed", "told an older head"])
def test_an_interrupted_resend_does_not_pass_for_a_first_sending_that_expired(its_gateway):
    books = Books(InMemory())
    send(books, 1)
    pass_minutes(books, 20)
    cut, again = NOW + 3595, NOW + 3605
    books.now = again
    label = replace(ended(1, "unknown", began=cut, tokens=0), first_sent=NOW)
    copy = label if its_gateway == "told only the head" else replace(label, first_sent=0)
    words = {
        "told only the head": (),
        "was killed": (replace(ended(1, "failed", began=cut, tokens=1), first_sent=NOW),),
        "told an older head": (label,),
    }
    for _ in in_each_order(
        books,
        ("h6", [part("solo", 0, (1, 2, 0, 9, cut), (1, 3, 0, 10, again))], ()),
        ("h2", [], (copy,)),
        ("g", [], words[its_gateway]),
        ("h1", [], (replace(ended(1, "completed", began=again), first_sent=NOW),)),
    ):
        assert bill(books) == bill(books, until=NOW + 3600) == [(10, 3, 1)]
        assert "resent" in books.only_gap().cause


@pytest.mark.parametrize(
    "first",
    ["by id, after a token", "by id, cancelled", "by id, with no word", "by key, before any word"],
)
def test_a_resend_of_a_recent_request_is_billed_once_and_is_no_gap(first):
    books = Books(InMemory())
    pass_minutes(books, 20)
    began = books.now
    books.report("g", through=began + 4)
    books.now += 20
    is_by_id = "by id" in first
    words = {
        "by id, after a token": (ended(1, "failed", began=began, tokens=1),),
        "by id, cancelled": (ended(1, "cancelled", began=began, tokens=0),),
    }
    resend = ended(1, "completed", began=books.now)
    with books.db.transaction():  # So that the first sending might have expired.
        books.db.execute("UPDATE usage_ledger SET horizon = ?", (began - 290,))
    for _ in in_each_order(
        books,
        ("h6", [part("solo", 0, (1, 1, 0, 9, began), (1, 2, 0, 10, books.now))], ()),
        ("g", [], words.get(first, ())),
        ("h1", [], (replace(resend, first_sent=NOW if is_by_id else began + 0.1),)),
    ):
        assert (bill(books), books.gaps()) == ([(10, 3, 1)], "")


def test_a_rebuilt_ledger_bills_a_resend_whose_first_gateway_never_reported(books):
    books.checkpoint(100)
    books.report("h6", part("solo", 0, (1, 1, 0, 9, books.now)))
    books.checkpoint(10)
    send(books, 2, first_sent=NOW)
    books.now += 1
    books.lose_ledger()
    books.checkpoint(1)
    assert (bill(books), books.gaps()) == ([(10, 3, 1)], "")


@pytest.mark.parametrize("sendings", [1, 2])
def test_a_late_resend_through_an_older_head_is_not_billed_again(sendings):
    books = Books(InMemory())
    send(books, 1)
    pass_minutes(books, 20)
    copies = [ended(1, "completed", began=books.now + n) for n in range(sendings)]
    rows = part("solo", 0, (1, 2, 0, 10, books.now))
    books.now += 10
    for _ in in_each_order(
        books,
        ("h6", [rows], copies[:1]),
        ("g", [], [replace(copies[0], first_sent=NOW)]),
        *(("h1", [], [each, replace(each, first_sent=NOW)]) for each in copies[1:]),
    ):
        assert bill(books) == [(10, 3, 1)]
        assert "resent" in books.only_gap().cause


def test_a_head_s_copy_of_an_earlier_sending_shows_that_a_resend_is_counted():
    books = Books(InMemory())
    pass_minutes(books, 20)
    began = books.now
    books.now += 20
    for _ in in_each_order(
        books,
        ("h6", [part("solo", 0, (1, 1, 0, 10, began))], [ended(1, "completed", began=began)]),
        ("g", [], [replace(ended(1, "completed", began=books.now), first_sent=NOW)]),
    ):
        assert (bill(books), books.gaps()) == ([(10, 3, 1)], "")


def test_the_rows_of_a_late_resend_that_got_no_token_are_not_counted_anew():
    books = Books(InMemory())
    send(books, 1)
    pass_minutes(books, 20)
    label = replace(ended(1, "unknown", began=books.now, tokens=0), first_sent=NOW)
    rows = part("solo", 0, (1, 2, 0, 8, books.now))
    for _ in in_each_order(books, ("h6", [rows], ()), ("h1", [], (label,))):
        assert bill(books) == [(10, 3, 1)] and "resent" in books.gaps()
