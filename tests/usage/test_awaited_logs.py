"""Details stay while a log may yet come, also that of a run which has ended."""

import pytest
from msgspec.structs import replace

from ringserve.proof.simulator.books import InMemory
from ringserve.usage import gaps
from ringserve.usage.log import DAY_S
from tests.postgres import postgres  # noqa: F401
from tests.usage.books import NOW, Books
from tests.usage.model import part
from tests.usage.test_expiry import bill, pass_minutes, send
from tests.usage.test_ledger import books, db  # noqa: F401
from tests.usage.test_rebuilt import accept_all

# ruff: noqa: F811


def pass_days(books, days):
    for _ in range(days):
        books.answer(int(books.now), "other")
        books.checkpoint(DAY_S)
        books.ledger.expire(books.now)


def stop_h6_and_lose_the_ledger(books):
    books.report("h6", part("solo", 0, (1, 1, 0, 10, NOW)))
    pass_days(books, 6)
    run = books.journal[books.runs["h6"]]
    books.journal[run.number] = replace(run, ended_at=books.now, revised_at=books.now)
    books.silent.add("h6")
    books.now += 1
    books.lose_ledger()
    pass_days(books, 3)


def test_a_rebuilt_ledger_counts_the_log_of_a_stopped_host_that_returns_days_later(books):
    stop_h6_and_lose_the_ledger(books)
    books.silent.clear()
    books.checkpoint(1)
    assert (bill(books), books.gaps()) == ([(10, 0, 0)], "")


@pytest.mark.parametrize("end", ["accepted", "35 days"])
def test_the_wait_for_a_stopped_host_ends(books, end):
    stop_h6_and_lose_the_ledger(books)
    if end == "accepted":
        accept_all(books)
    pass_days(books, 1 if end == "accepted" else 35)
    assert books.size("requests") <= 8


def test_a_full_ledger_waits_for_the_earlier_log_of_a_host_that_restarted(books):
    books.silent.add("h6")
    books.report("h6", part("solo", 0, (1, 1, 0, 10, NOW + 1)))
    pass_minutes(books, 20)
    books.begin("h6")
    pass_minutes(books, 1)
    books.silent.clear()
    books.checkpoint(1)
    assert bill(books) == [(10, 0, 0)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a rebuilt ledger merges the two")
def test_a_key_that_is_used_again_after_a_week_has_the_same_bill_in_a_rebuilt_ledger(books):
    send(books, 1)
    pass_days(books, 8)
    send(books, 2)
    books.checkpoint(1)
    live = bill(books)
    books.now += 1
    books.lose_ledger()
    books.checkpoint(1)
    assert bill(books) == live


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a report closes all earlier time")
def test_a_report_of_a_later_period_moves_no_usage_that_a_rebuilt_ledger_awaits():
    books = Books(InMemory())
    books.answer(1)
    books.checkpoint(10)
    until = books.now
    rows = books.rows()
    books.silent |= set(books.runs)
    books.now += 10
    books.lose_ledger()
    books.now += 10
    with books.db.transaction():
        gaps.close(books.db, books.now)  # As a complete report with `--since` does.
    books.silent.clear()
    books.checkpoint(10)
    assert books.gaps(until=until) or books.rows(until=until) == rows
