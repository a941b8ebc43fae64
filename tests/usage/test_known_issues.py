"""Promises about usage that are not kept yet. The README describes each."""

import pytest

from ringserve.proof.simulator.books import InMemory
from ringserve.usage import left_out, log
from tests.usage.books import NOW, Books, ended
from tests.usage.model import part
from tests.usage.test_expiry import bill, pass_minutes, send
from tests.usage.test_left_out import close_hour, rebuild
from tests.usage.test_rebuilt import accept_all
from tests.usage.test_reporting import full, run_stage, story  # noqa: F401

# ruff: noqa: F811


def known(reason, raises=AssertionError):
    return pytest.mark.xfail(strict=True, raises=raises, reason=reason)


@known("a cut that refuses connections is like the loader's death")
def test_a_lost_journal_is_a_gap_if_its_only_witness_was_turned_away():
    books = Books(InMemory(), ["g"])
    remembered = dict(books.journal)
    books.begin("h6")
    books.report("h6", part("solo", 0, (1, 1, 0, 10, NOW)))
    books.checkpoint(10)
    books.silent.add("h6")
    books.journal = remembered
    books.lose_ledger(forgetting=True, journal_at=0)
    books.checkpoint(10)
    assert books.rows() == 10 or books.gaps()


@known("totals that are older than the logs are only in the ledger and its backups")
def test_a_lost_ledger_has_the_totals_that_are_older_than_the_logs(story, monkeypatch):
    monkeypatch.setenv("RINGSERVE_USAGE_LOG_DAYS", "1e-9")

    async def tell(world):
        world.disk = log.Disk(segment_bytes=1)
        async with world.agent() as reporter:
            async with world.loader():
                for session in range(1, 6):
                    reporter.close(await run_stage(reporter, [(session, 0, 0, 5)]))
                    await world.usage()
            world.lose_ledger()
            async with world.loader(has_a_past=True):
                assert (await world.usage())[0] == 25

    story(tell)


@known("a log's facts are not signed, and the ledger does not know who may state which")
def test_a_host_cannot_book_rows_to_a_ring_that_it_is_not_in():
    books = Books(InMemory())
    books.report("h6", part("east", 3, (1, 1, 0, 10, NOW)))
    assert books.rows() == 0


@known("the digest of an export is in the store and on some nodes, and all copies are lost")
def test_a_period_stays_the_same_when_its_digest_is_lost_everywhere():
    books = Books(InMemory(), ["g", "h6"])
    books.report("h6", part("solo", 0, (1, 1, 0, 10, NOW + 1)))
    books.checkpoint(10)
    period = {"by": "tenant", "since": NOW, "until": books.now}
    before = dict(books.journal)
    first, _ = books.export(**period)
    books.silent.add("h6")
    books.now += 1
    books.journal = before
    books.db = books.ledger._db = InMemory()
    books.ledger.open(books.now, has_a_past=True)
    books.share()
    books.resend()
    books.checkpoint(1)
    accept_all(books)
    again, gaps = books.export(**period)
    assert again == first or not all(gap.accepted for gap in gaps)


@known("a request's line has its first sending's date, and a rebuilt ledger knows an earlier one")
def test_a_rebuilt_ledger_gives_the_requests_of_a_period_that_left_a_resend_out():
    books = Books(InMemory())
    send(books, 1)
    pass_minutes(books, 20)
    period = {"by": "request", "since": books.now, "until": books.now + 1}
    send(books, 2, first_sent=NOW)
    books.checkpoint(1)
    accept_all(books)
    lines, gaps = books.export(**period)
    if not all(gap.accepted for gap in gaps):
        pytest.fail("the export was not complete")
    books.now += 1
    books.lose_ledger()
    books.checkpoint(1)
    assert books.export(**period)[0] == lines


@known("the journal keeps a limited number of notes, and nothing else says what was left out")
def test_a_rebuilt_ledger_gives_a_period_whose_note_has_gone(monkeypatch):
    monkeypatch.setattr(left_out, "MAX_NOTES", 1)
    books, exports = Books(InMemory()), []
    send(books, 1)
    for session in 2, 3:
        pass_minutes(books, 20)
        send(books, session, first_sent=NOW)
        exports.append(close_hour(books))
    rebuild(books)
    period, export = exports[0]
    assert books.export(**period) == export


@known("before a token, an older gateway tells nobody of a resend")
def test_the_rows_of_a_late_resend_that_nobody_called_one_are_not_counted_anew():
    books = Books(InMemory())
    send(books, 1)
    pass_minutes(books, 20)
    books.report("h6", part("solo", 0, (1, 2, 0, 8, books.now)))
    books.checkpoint(1)
    assert books.rows(tenant="acme") == 10 or books.gaps()


@known("with no key to date it, such a resend looks like a first sending that got no token")
@pytest.mark.parametrize("its_gateway", ["says nothing", "could not ask the store"])
def test_an_interrupted_resend_that_nobody_called_one_is_no_first_sending(its_gateway):
    books = Books(InMemory())
    send(books, 1)
    pass_minutes(books, 20)
    books.report("h6", part("solo", 0, (1, 2, 0, 9, books.now)))
    if its_gateway == "could not ask the store":
        books.deliver(ended(1, "refused", began=books.now, tokens=0))
    books.now += 10
    send(books, 3, first_sent=NOW)
    books.checkpoint(1)
    assert bill(books) == [(10, 3, 1)]
