"""A period closes without a host that has no ring, and what that host logs later stays out."""

from contextlib import closing

import pytest
from msgspec.structs import replace

from ringserve.proof.simulator.ledger_store import InMemory
from ringserve.protocol.usage import NEVER
from ringserve.usage.booking import Arrival
from ringserve.usage.log import Disk
from ringserve.usage.scribe import Scribe
from tests.usage.books import NOW, Books, ended
from tests.usage.model import assignment


@pytest.mark.parametrize("it_answers", ["before its new ring", "after it"])
def test_a_new_head_s_copy_of_a_request_that_waited_changes_no_closed_period(tmp_path, it_answers):
    def book(scribe):
        scribe.booked.update(books.ledger.positions([number]).positions)
        while scribe.log.owed(scribe.booked):
            (booked,) = books.ledger.book([Arrival("agent", "h6", books.now, scribe.report())])
            scribe.booked.update(booked.positions)

    books = Books(InMemory(), ["g"])
    books.begin("h6")
    books.silent.add("h6")
    number = books.runs["h6"]
    books.checkpoint(10)
    books.leave("h6")
    books.checkpoint(10)
    rest = NOW + 10, books.now
    busy = replace(books.journal[number], idle_since=NEVER, revised_at=books.now, rest=rest)
    books.journal[number] = busy
    books.share()
    period = {"by": "tenant", "since": NOW, "until": NOW + 18}
    with closing(Scribe(tmp_path, "agent", "h6", number, Disk(memory=tmp_path))) as scribe:
        steps = [
            lambda: scribe.checkpoint(0, NOW + 12, []),
            lambda: scribe.assigned(assignment(rings=("solo",))),
        ]
        for step in steps if it_answers == "before its new ring" else reversed(steps):
            step()
        book(scribe)
        assert books.export(**period) == ([], [])
        scribe.deliver(books.now, [ended(1, "completed", began=NOW + 15)])
        scribe.checkpoint(books.now + 5, books.now + 5, [])
        books.checkpoint(5)
        book(scribe)
    assert books.export(**period) == ([], [])
    assert [line["completed"] for line in books.ask("tenant")[0]] == [1]


@pytest.mark.parametrize("others_reported", [True, False])
def test_a_ring_given_under_a_fast_clock_hides_no_gap_once_the_clock_is_right(others_reported):
    books = Books(InMemory(), ["g", "h6"])
    books.checkpoint(10)
    books.leave("h6")
    books.silent.add("h6")
    number = books.runs["h6"]
    books.now += 6 * 3600
    rest = NOW + 10, books.now
    busy = replace(books.journal[number], idle_since=NEVER, revised_at=books.now, rest=rest)
    books.journal[number] = busy
    books.share()
    if others_reported:
        books.checkpoint()
    books.now = NOW + 20
    books.ledger.follow_clock(lambda: books.now)
    books.checkpoint(10)
    assert books.gaps() == "host h6 did not report"
    assert books.only_gap().since == NOW + 20


def test_a_host_is_awaited_if_the_commit_that_took_it_from_its_ring_was_lost(books):
    books.checkpoint(10)
    busy = books.journal[books.runs["h6"]]
    books.leave("h6")
    books.journal[busy.number] = busy
    books.silent.add("h6")
    books.checkpoint(10)
    assert books.gaps() == "host h6 did not report"
