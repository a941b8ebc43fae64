"""A rebuilt ledger cannot tell whether an expired key's next use was billed anew, and says so."""

from itertools import permutations

import pytest
from msgspec.structs import replace

from ringserve.proof.simulator.books import InMemory
from ringserve.usage.log import DAY_S
from tests.postgres import postgres  # noqa: F401
from tests.usage.books import NOW, Books, ended
from tests.usage.model import part
from tests.usage.test_awaited_logs import pass_days
from tests.usage.test_expiry import bill, send
from tests.usage.test_ledger import books, db  # noqa: F401
from tests.usage.test_rebuilt import accept_all

# ruff: noqa: F811

DOUBT = "an expired key was used again"
ORDERS = list(permutations(["g", "g2", "h1", "h2"]))


def rebuild(books, order=()):
    books.checkpoint(1)
    books.now += 1
    books.lose_ledger()
    for node in order:
        books.send_only(node, None)
    books.checkpoint(1)


def send_through_two_gateways(books, later_s, tokens=3, **resend):
    books.report("h1", part("east", 3, (1, 1, 0, 10, NOW)))
    books.deliver(ended(1, "completed"))
    books.checkpoint(later_s)
    books.report("h2", part("east", 3, (1, 2, 0, 10, books.now)))
    word = replace(ended(1, "cancelled", began=books.now, tokens=tokens), **resend)
    books.deliver(word, node="h2")
    books.begin("g2")
    books.deliver(word, node="g2")


def test_only_the_later_sendings_time_has_the_gap_and_it_can_be_accepted(books):
    send(books, 1)
    pass_days(books, 8)
    sent_at = books.now
    send(books, 2)
    books.checkpoint(1)
    assert not books.gaps()
    rebuild(books)
    assert DOUBT in books.gaps()
    assert DOUBT in books.gaps(since=sent_at, until=sent_at + 1)
    assert not books.gaps(until=sent_at - 1)
    accept_all(books)
    books.checkpoint(1)
    assert not books.gaps()


@pytest.mark.parametrize("order", ORDERS, ids="-".join)
@pytest.mark.parametrize("tokens", [0, 3])
def test_the_gap_comes_in_any_order_of_the_logs(order, tokens):
    books = Books(InMemory())
    send_through_two_gateways(books, 8 * DAY_S, tokens)
    rebuild(books, order)
    assert DOUBT in books.gaps()


@pytest.mark.parametrize("order", ORDERS, ids="-".join)
@pytest.mark.parametrize("by_key", [False, True])
def test_a_late_resend_makes_no_gap(order, by_key):
    books = Books(InMemory())
    send_through_two_gateways(books, 2 * DAY_S, first_sent=NOW, by_key=by_key)
    live = bill(books)
    rebuild(books, order)
    assert (bill(books), books.gaps()) == (live, "")


def test_a_sending_that_no_earlier_ledger_saw_makes_no_gap(books):
    send(books, 1)
    rebuild(books)
    books.checkpoint(2 * DAY_S)
    send(books, 2)
    books.checkpoint(1)
    assert not books.gaps()


def test_an_export_that_merged_the_two_is_repeated_once_the_gap_is_accepted(books):
    send(books, 1)
    pass_days(books, 2)
    send(books, 2)
    books.checkpoint(1)
    until = books.now
    exported = books.export("tenant", until=until)
    assert not exported[1]
    rebuild(books)
    assert DOUBT in books.gaps(until=until)
    accept_all(books)
    assert books.export("tenant", until=until) == exported


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its date looks like a later arrival")
def test_a_log_that_came_two_days_late_is_no_reused_key():
    books = Books(InMemory())
    books.silent.add("g")
    books.answer(1)
    books.checkpoint(2 * DAY_S)
    accept_all(books)
    assert not books.gaps(until=books.now)
    books.silent.clear()
    books.checkpoint(10)
    assert not books.gaps(until=books.now)
    rebuild(books, ["g", "h1"])
    assert DOUBT not in books.gaps()
