"""A busy ledger books many nodes' reports together, and an overloaded one stays bounded."""

import asyncio
from functools import partial
from types import SimpleNamespace

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from ringserve.proof.simulator.ledger_store import InMemory
from ringserve.protocol.usage import Booked, Sending
from ringserve.usage import log, service
from ringserve.usage.accounting import Attempt, Request, Settlement
from ringserve.usage.scribe import Scribe
from tests.usage.books import NOW, Books, ended


@pytest.mark.parametrize("segment_bytes", [1, log.SEGMENT_BYTES])
def test_a_node_that_keeps_up_reports_no_backlog(tmp_path, segment_bytes):
    disk = log.Disk(segment_bytes=segment_bytes, memory=tmp_path)
    scribe = Scribe(tmp_path, "gateway", "g", 1, disk)
    for number in range(1, 4):
        scribe.deliver(NOW, [ended(number, "completed")])
        scribe.checkpoint(NOW, 0, [])
        scribe.confirm(scribe.log.sync())
        scribe.deliver(NOW, [ended(10 + number, "completed")])
        report = scribe.report()
        assert (report.end, report.more) == (scribe.log.end, False)
        assert sum(log.LENGTH.size + len(e) for e in report.entries) == report.end - report.start
        scribe.take(Booked({1: report.end}))
    scribe.close()


def test_details_expire_though_a_backlog_never_ends(monkeypatch):
    def book(count):
        books.deliver(*(ended(next(numbers), "completed", began=books.now) for _ in range(count)))

    async def call(work):
        return work()

    books, numbers = Books(InMemory()), iter(range(1, 10**6))
    book(2000)
    books.ledger.keep(1)
    for _ in range(4):
        books.checkpoint(3600)
        books.horizon = books.ledger.advance(books.now)
    monkeypatch.setattr(service, "MAX_OWED", 100)
    books.ledger.expire = partial(books.ledger.expire, 10)
    books.ledger.deletions_owed = 0
    ledger = service.LedgerService(
        SimpleNamespace(db=books.db, call=call), SimpleNamespace(word=SimpleNamespace(sure=True))
    )
    ledger._ledger, ledger._horizon, ledger._expire_at = books.ledger, 0, 0
    ledger._hurry.set()
    for _ in range(5):
        book(100)
        asyncio.run(ledger._expire())
    assert books.size("requests") < 2000


SMALL = st.integers(0, 3)


@settings(derandomize=True, max_examples=500, deadline=None)
@given(
    st.builds(
        Settlement, SMALL, st.sampled_from(Sending), SMALL, st.tuples(SMALL), st.booleans(),
        st.integers(1, 2), st.booleans(), st.booleans(),
    ),
    st.lists(st.tuples(SMALL, SMALL, st.integers(1, 4), SMALL, SMALL), min_size=1, max_size=2),
    st.lists(st.tuples(SMALL, SMALL, SMALL), max_size=2),
    st.integers(1, 4),
)  # fmt: skip
def test_the_shortcut_for_a_plain_request_changes_no_count(settled, claims, attempts, before):
    class ByTheRule(Request):
        def _plainly_cached(self, claims, before):
            return None

    ran = [
        Attempt(session, "r", start, began, [(1, start + 3, at)])
        for session, (start, began, at) in enumerate(attempts)
    ]
    kinds = Request, ByTheRule
    one, other = (kind(1, 0, 3, ran, claims, settlements=[settled]) for kind in kinds)
    assert one.counts(until=before) == other.counts(until=before)
