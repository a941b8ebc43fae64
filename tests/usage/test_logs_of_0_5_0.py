"""What 0.5.0 billed is billed again from its logs, and a gateway that it lost is a gap."""

import itertools
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from ringserve.migrate import runs
from ringserve.migrate.ledger import GONE_S, _Account6
from ringserve.proof.simulator.ledger_store import InMemory
from ringserve.protocol.usage import NEVER, Report
from ringserve.usage.booking import Arrival
from ringserve.usage.earlier import details
from ringserve.usage.earlier.entries import StoredEntry
from ringserve.usage.earlier.outcomes import Outcome
from ringserve.usage.log import LENGTH, pack
from tests.usage.books import NOW, Books, converted, restore
from tests.usage.model import part, request_id

FIRST = Outcome(request_id(1), 1, "acme", NOW, "unknown", 8, 0, 1, "c", streamed=True, exchange=7)
HELD = replace(FIRST, held=True)
ROWS = part("solo", 0, (1, 1, 0, 12, NOW))
"""Enough for five tokens."""


def later(outcome, result, tokens, **fields):
    return replace(outcome, result=result, completion_tokens=tokens, **fields)


def old_arrival(books, node, fact):
    fields = {"outcome": fact} if isinstance(fact, Outcome) else {"parts": (fact,)}
    packed, run = pack(StoredEntry(NOW, **fields)), books.runs[node]
    start = books.positions[run]
    books.positions[run] = end = start + LENGTH.size + len(packed)
    report = Report(run, start, start, end, [packed])
    return Arrival("gateway" if node == "g" else "agent", node, books.now, report)


def sole_line(books):
    (line,) = books.ask("request")[0]
    assert books.bill() == [
        (line["rows"], line["completion_tokens"], line["result"] == "completed")
    ]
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
    attempt = details._Attempt(1, "solo", 0, NOW, [(0, 12)])
    stored = details._Request(1, NOW, NOW, [attempt], claims=[outcome], last_layer=0)
    ((*_, migrated),) = details.request(msgspec.msgpack.encode(stored)).claims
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
    books.accept_all()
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
        stored = msgspec.msgpack.encode(details._Request(0, NOW, NOW, claims=[word]))
        books.db.execute("UPDATE usage_requests SET details = ?", (stored,))
    books.ledger.book([old_arrival(books, "h6", each) for each in (FIRST, ROWS)])
    assert [line["completion_tokens"] for line in books.ask("request")[0]] == [2]
    assert [line["completion_tokens"] for line in books.ask("generation")[0]] == [2]


@pytest.mark.parametrize("log_is_booked", [False, True])
def test_a_killed_gateway_of_0_5_0_is_a_gap_unless_its_log_was_booked(log_is_booked):
    db = InMemory()
    restore(db, Path(__file__).with_name("format-2"))
    with db.transaction():
        for (state,) in db.execute("SELECT state FROM usage_runs"):
            changed = msgspec.msgpack.encode([*msgspec.msgpack.decode(state)[:-1], log_is_booked])
            db.execute("UPDATE usage_runs SET state = ? WHERE state = ?", (changed, state))
    books = converted(db)
    books.now = 2e9
    assert ("gw1" in books.gaps()) != log_is_booked


def migrated_earlier(db, to_format, *, came_back, away_s=5):
    """Its gateway gw1 was killed under 0.5.0, and an earlier release then migrated the ledger."""
    restore(db, Path(__file__).with_name("format-6"))
    through = NOW + 10
    back_at = through + away_s
    ended_at = min(back_at + 0.1, through + GONE_S) if came_back else NEVER
    idle_since = NOW if to_format == 4 else through
    lost = _Account6(runs.Run(90, "gateway", "gw1", NOW, idle_since, 0, ended_at), 5, through)
    following = _Account6(runs.Run(91, "gateway", "gw1", back_at), whole=True)
    with db.transaction():
        db.execute("DELETE FROM usage_accounts")
        rows = [(each.run.number, msgspec.msgpack.encode(each)) for each in (lost, following)]
        db.execute_many("INSERT INTO usage_accounts VALUES (?, 0, ?)", rows)
        db.execute("UPDATE usage_ledger SET version = ?", (to_format,))
        if to_format == 4:
            db.execute("DROP TABLE usage_left_out")
            db.execute("DROP INDEX usage_orphans_since")
            db.execute("ALTER TABLE usage_orphans DROP COLUMN resumed_at")
    books = converted(db)
    books.now = 2e9
    return books


@pytest.mark.parametrize("to_format", [4, 5])
@pytest.mark.parametrize("came_back", [False, True])
def test_a_gateway_of_0_5_0_that_never_returns_is_a_gap_in_any_ledger(db, to_format, came_back):
    books = migrated_earlier(db, to_format, came_back=came_back)
    assert ("gw1" in books.gaps()) != came_back
    books.accept_all()
    assert not books.gaps()


def test_a_gateway_of_0_5_0_that_came_back_soon_has_no_gap_though_it_lost_its_log_s_end():
    """An earlier migration dropped the field that told it from a gateway that was only killed."""
    assert "gw1" not in migrated_earlier(InMemory(), 4, came_back=True).gaps()


def test_a_gateway_of_0_5_0_that_came_back_late_has_a_gap_though_its_log_is_whole():
    """An earlier migration dropped the time at which its whole log was booked."""
    assert "gw1" in migrated_earlier(InMemory(), 4, came_back=True, away_s=720).gaps()
