"""What an export gives after its ledger was lost, however many runs and pages it takes."""

import pytest

from ringserve.protocol.usage import Query
from ringserve.usage import search
from tests.usage.books import Books, InMemory


def test_an_export_is_repeated_after_510_orderly_restarts_and_a_lost_ledger():
    books = Books(InMemory())
    for _ in range(510):
        books.now += 1
        books.restart("g", closing=True)
    books.checkpoint(1)
    since = books.now
    books.answer(1)
    books.checkpoint(10)
    period = {"since": since, "until": books.now}
    lines, gaps = books.export("tenant", **period)
    assert lines and not gaps and len(books.journal) == len(books.runs)
    books.lose_ledger()
    books.checkpoint(10)
    books.accept_loss()
    assert (books.export("tenant", **period)[0], books.gaps(**period)) == (lines, "")


@pytest.mark.parametrize(("first_page", "later_page"), [(2000, 2), (2, 2000), (2, 2), (5, 1)])
@pytest.mark.parametrize("has_changed", [False, True])
def test_an_export_is_judged_by_its_lines_whatever_pages_they_are_on(
    monkeypatch, first_page, later_page, has_changed
):
    books = Books(InMemory())
    for number in range(1, 6):
        books.now += 1
        books.answer(number)
    books.checkpoint(10)
    end = books.now
    monkeypatch.setattr(search, "PAGE", first_page)
    first = search.Search(books.db, Query(("request",), until=end), search.Collected(end, True))
    lines = [line for page in first.steps() for line in page]
    assert len(lines) == 5 and not first.answer().gaps
    query, digest = first.export()
    books.report("g", exports=((query, digest ^ has_changed),))
    monkeypatch.setattr(search, "PAGE", later_page)
    books.lose_ledger()
    books.checkpoint(10)
    books.accept_loss()
    assert books.export("request", until=end)[0] == lines
    assert books.gaps(by="request", until=end) == search.CHANGED * has_changed
