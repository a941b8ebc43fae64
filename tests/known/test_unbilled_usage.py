"""Usage is billed or named as a gap, and a resend leaves no gap."""

from ringserve.proof.simulator.books import InMemory
from tests.known.marks import given, known
from tests.usage.books import NOW, Books


@known("a full ledger gives up what it had set aside for a gateway that was written off")
def test_a_resend_through_a_gateway_that_was_written_off_leaves_no_gap():
    books = Books(InMemory())
    books.send(1)
    books.silent.add("g")
    books.checkpoint(1)
    books.accept_all()
    books.pass_minutes(20)
    books.ledger.advance(books.now, is_full=True)
    books.expire()
    given(not books.gaps())
    books.send(2, NOW)
    books.silent.clear()
    books.checkpoint(1)
    given(books.bill() == [(10, 3, 1)])
    assert not books.gaps()
