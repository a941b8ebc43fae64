"""What 0.5.0 billed is billed again from its logs, and a gateway that it lost is a gap."""

import itertools
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from ringserve.proof.simulator.books import InMemory
from ringserve.protocol.usage import NEVER, Report
from ringserve.usage import older
from ringserve.usage.booking import Arrival
from ringserve.usage.log import LENGTH, pack
from ringserve.usage.outcomes import Outcome
from ringserve.usage.runs import Account, all_accounts, write_accounts
from tests.postgres import postgres  # noqa: F401
from tests.usage.books import NOW, Books
from tests.usage.model import part, request_id
from tests.usage.test_expiry import bill
from tests.usage.test_known_issues import known
from tests.usage.test_ledger import db, restore  # noqa: F401
from tests.usage.test_rebuilt import accept_all, back_to_format_4

# ruff: noqa: F811

FIRST = Outcome(request_id(1), 1, "acme", NOW, "unknown", 8, 0, 1, "c", streamed=True, exchange=7)
HELD = replace(FIRST, held=True)
ROWS = part("solo", 0, (1, 1, 0, 12, NOW))
"""Enough for five tokens."""


def later(outcome, result, tokens, **fields):
    return replace(outcome, result=result, completion_tokens=tokens, **fields)


def old_arrival(books, node, fact):
    fields = {"outcome": fact} if isinstance(fact, Outcome) else {"parts": (fact,)}
    packed, run = pack(older._Entry(NOW, **fields)), books.runs[node]
    start = books.positions[run]
    books.positions[run] = end = start + LENGTH.size + len(packed)
    report = Report(run, start, start, end, [packed])
    return Arrival("gateway" if node == "g" else "agent", node, books.now, report)


def sole_line(books):
    (line,) = books.ask("request")[0]
    assert bill(books) == [(line["rows"], line["completion_tokens"], line["result"] == "completed")]
    return line["result"], line["completion_tokens"]


STORIES = {
    "the gateway and the head were killed": (FIRST, [FIRST], ("unknown", 5)),
    "the head ended a keyed stream": (FIRST, [HELD, later(HELD, "failed", 4)], ("failed", 4)),
    "the key was never bound": (HELD, [HELD], ("unknown", 0)),
    "it was no stream": (replace(FIRST, streamed=False), [], ("unknown", 0)),
    "the client left before the head's end": (
        later(FIRST, "cancelled", 2, final=True),
        [FIRST, later(FIRST, "completed", 5)],
        ("cancelled", 2),
    ),
    "it was resent, and left again": (
        later(FIRST, "cancelled", 2, final=True, exchange=8),
        [FIRST, later(FIRST, "failed", 3)],
        ("cancelled", 3),
    ),
}


@pytest.mark.parametrize(("of_gateway", "of_head", "billed"), STORIES.values(), ids=STORIES)
def test_a_log_of_0_5_0_gives_a_request_the_tokens_that_its_ledger_had(of_gateway, of_head, billed):
    facts = [("g", of_gateway), ("h6", ROWS), *(("h6", each) for each in of_head)]
    for order, is_at_once in itertools.product(itertools.permutations(facts), (False, True)):
        books = Books(InMemory())
        arrivals = [old_arrival(books, *each) for each in order]
        for batch in [arrivals] if is_at_once else [[each] for each in arrivals]:
            books.ledger.book(batch)
        books.checkpoint(10)
        assert sole_line(books) == billed and not books.gaps()


@pytest.mark.parametrize("outcome", [FIRST, later(FIRST, "completed", 5, final=True)])
def test_a_migration_and_a_rebuild_give_a_stream_the_same_tokens(outcome):
    attempt = older._Attempt(1, "solo", 0, NOW, [(0, 12)])
    stored = older._Request(1, NOW, NOW, [attempt], claims=[outcome], last_layer=0)
    ((*_, migrated),) = older.request(msgspec.msgpack.encode(stored)).claims
    books = Books(InMemory())
    books.ledger.book([old_arrival(books, "g", outcome), old_arrival(books, "h6", ROWS)])
    books.checkpoint(10)
    assert migrated == 5 and sole_line(books) == (outcome.result, migrated)


def test_only_the_last_stage_s_rows_in_a_log_of_0_5_0_are_tokens():
    books = Books(InMemory())
    books.ledger.book([old_arrival(books, "g", FIRST)])
    books.ledger.book([old_arrival(books, "h1", part("east", 0, (1, 2, 0, 13, NOW)))])
    books.ledger.book([old_arrival(books, "h6", ROWS)])
    books.report("h6", part("solo", 0, (1, 3, 0, 20, NOW)))
    assert sole_line(books) == ("unknown", 5)


def test_a_late_last_word_of_0_5_0_corrects_a_later_period():
    books = Books(InMemory())
    books.ledger.book([old_arrival(books, "h6", each) for each in (FIRST, ROWS)])
    books.silent.add("g")
    books.checkpoint(10)
    accept_all(books)
    period = {"by": "request", "until": books.now}
    lines, _ = books.export(**period)
    books.now += 3600
    books.ledger.book([old_arrival(books, "g", later(FIRST, "cancelled", 2, final=True))])
    books.checkpoint(10)
    assert books.export(**period)[0] == lines and lines[0]["completion_tokens"] == 5
    assert sole_line(books) == ("cancelled", 2)


def test_a_head_s_log_adds_nothing_to_a_last_word_that_was_migrated():
    books = Books(InMemory())
    word = later(FIRST, "cancelled", 2, final=True)
    books.ledger.book([old_arrival(books, "g", word)])
    with books.db.transaction():  # As 0.5.0 stored it.
        details = msgspec.msgpack.encode(older._Request(0, NOW, NOW, claims=[word]))
        books.db.execute("UPDATE usage_requests SET details = ?", (details,))
    books.ledger.book([old_arrival(books, "h6", each) for each in (FIRST, ROWS)])
    assert [line["completion_tokens"] for line in books.ask("request")[0]] == [2]
    assert [line["completion_tokens"] for line in books.ask("generation")[0]] == [2]


def migrated_earlier(db, to_format, *, came_back, away_s=5):
    """Its gateway gw1 was killed under 0.5.0."""
    restore(db, Path(__file__).with_name("format-2"))
    books = Books(db, nodes=())
    books.now = 2e9
    books.gaps()
    with db.transaction():
        (lost,) = (each for each in all_accounts(db) if each.run.role == "gateway")
        back_at = lost.through + away_s
        idle_since = lost.run.since if to_format == 4 else lost.through
        ended_at = min(back_at + 0.1, lost.through + older.GONE_S) if came_back else NEVER
        following = Account(replace(lost.run, number=1, since=back_at), whole=True)
        lost.run = replace(lost.run, idle_since=idle_since, ended_at=ended_at)
        write_accounts(db, [lost, following])
        db.execute("UPDATE usage_ledger SET version = 5")
    if to_format == 4:
        back_to_format_4(db)
    return books


@pytest.mark.parametrize("to_format", [4, 5])
@pytest.mark.parametrize("came_back", [False, True])
def test_a_gateway_of_0_5_0_that_never_returns_is_a_gap_in_any_ledger(db, to_format, came_back):
    books = migrated_earlier(db, to_format, came_back=came_back)
    assert ("gw1" in books.gaps()) != came_back
    accept_all(books)
    assert not books.gaps()


@known("an earlier migration dropped the field that told it from a gateway that was only killed")
def test_a_gateway_of_0_5_0_that_came_back_with_part_of_its_log_is_a_gap_in_any_ledger():
    assert "gw1" in migrated_earlier(InMemory(), 4, came_back=True).gaps()


@known("an earlier migration dropped the time at which its whole log was booked")
def test_a_gateway_of_0_5_0_that_came_back_late_with_its_whole_log_is_no_gap():
    assert not migrated_earlier(InMemory(), 4, came_back=True, away_s=720).gaps()
