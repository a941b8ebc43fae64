"""Usage is billed or named as a gap, and a resend leaves no gap."""

import pytest

from ringserve.proof.simulator.books import InMemory
from tests.known.marks import given, known
from tests.usage.books import Books


@pytest.fixture
def books():
    return Books(InMemory())


@known("a rebuilt ledger does not know that the log came after the export")
def test_a_late_log_stays_in_the_next_bill_when_the_ledger_is_rebuilt(books):
    books.checkpoint(10)
    backup = books.db.image()
    books.silent = {"g", "h6"}
    books.send(1)
    books.checkpoint(600)
    books.accept_all()
    end = books.now
    given((books.bill(until=end), books.gaps(until=end)) == ([], ""))
    books.silent.clear()
    books.checkpoint(600)
    given(books.bill(since=end) == [(10, 3, 1)])
    books.lose_ledger(backup)
    books.checkpoint(10)
    books.accept_all()
    assert books.bill(since=end) == [(10, 3, 1)]


@known("the request's details expired before its gateway was written off")
def test_a_resend_through_a_gateway_that_was_written_off_leaves_no_gap(books):
    born = books.now
    books.send(1)
    books.pass_minutes(20)
    books.silent.add("g")
    books.checkpoint(1)
    books.accept_all()
    books.pass_minutes(20)
    given(not books.gaps())
    books.send(2, born)
    books.silent.clear()
    books.checkpoint(1)
    given(books.bill() == [(10, 3, 1)])
    assert not books.gaps()
