"""A rebuilt ledger leaves out of a period the resends that its export left out, and loses none."""

import random

import pytest
from msgspec.structs import replace

from ringserve.proof.simulator.books import InMemory
from ringserve.usage import left_out
from ringserve.usage.exports import CHANGED
from ringserve.usage.tables import RESTORED, add_gap
from tests.postgres import postgres  # noqa: F401
from tests.usage.books import NOW, Books, ended
from tests.usage.model import part
from tests.usage.test_expiry import bill, pass_minutes, send
from tests.usage.test_ledger import books, db  # noqa: F401
from tests.usage.test_rebuilt import accept_all, back_to_format_4

# ruff: noqa: F811


def close_hour(books):
    """Go to the hour's end, and return its export."""
    hour = books.now // 3600 * 3600
    books.checkpoint(hour + 3600 - books.now)
    accept_all(books)
    period = {"by": "tenant stage", "since": hour, "until": hour + 3600}
    lines, gaps = books.export(**period)
    assert all(gap.accepted for gap in gaps)
    books.share()
    books.checkpoint(1)
    return period, (lines, gaps)


def rebuild(books):
    books.now += 1
    books.lose_ledger()
    books.checkpoint(1)


def repeated(books):
    return sum(line["repeated_rows"] for line in books.ask("tenant")[0])


def test_a_rebuilt_ledger_gives_a_period_that_left_a_resend_out(books):
    send(books, 1)
    pass_minutes(books, 20)
    send(books, 2, first_sent=NOW)
    exports = []
    for _ in range(3):
        exports += close_hour(books), close_hour(books)
        rebuild(books)
        assert [(period, books.export(**period)) for period, _ in exports] == exports
        assert (bill(books), repeated(books), books.gaps()) == ([(10, 3, 1)], 10, "")


def test_a_resend_that_counted_once_its_first_sending_came_counts_from_then_again(books):
    books.lose_ledger()
    books.checkpoint(10)
    first_sent = books.now
    books.silent |= {"h3", "h1"}
    books.report("h3", part("east", 3, (1, 1, 0, 4, first_sent)))
    books.deliver(ended(1, "cancelled", began=first_sent, tokens=1), node="h1")
    books.checkpoint(100)
    send(books, 2, first_sent=NOW)
    exports = [close_hour(books)]
    books.silent.clear()
    exports.append(close_hour(books))
    rebuild(books)
    assert [books.export(**period)[0] for period, _ in exports] == [e[0] for _, e in exports]
    assert (bill(books), repeated(books)) == ([(10, 3, 1)], 4)


def test_past_the_limit_of_notes_a_period_is_refused(books, monkeypatch):
    monkeypatch.setattr(left_out, "MAX_NOTES", 1)
    send(books, 1)
    exports = []
    for session in 2, 3:
        pass_minutes(books, 20)
        send(books, session, first_sent=NOW)
        exports.append(close_hour(books))
    assert sum(map(left_out.is_note, books.journal.values())) == 1
    rebuild(books)
    (old, _), (new, export) = exports
    assert CHANGED in str(books.export(**old)[1]) and books.export(**new) == export


def test_a_ledger_of_format_4_opens_with_its_resends(books):
    send(books, 1)
    pass_minutes(books, 20)
    send(books, 2, first_sent=NOW)
    period, export = close_hour(books)
    back_to_format_4(books.db)
    send(books, 3, first_sent=NOW)
    close_hour(books)
    assert books.export(**period) == export and bill(books) == [(10, 3, 1)]


@pytest.mark.parametrize("seed", range(20))
def test_any_resends_and_rebuilds_keep_every_export_and_the_total(seed):
    choose = random.Random(seed)
    books, first_sent, most, ran, exports = Books(InMemory()), {}, {}, 0, []
    for session in range(1, 25):
        number, rows = choose.randint(1, 4), choose.randint(1, 20)
        if number in first_sent and choose.random() < 0.3:  # Its gateway is killed at once.
            books.report("h6", part("solo", 0, (number, 100 + session, 0, rows, books.now)))
            label = ended(number, "unknown", began=books.now, tokens=0)
            books.deliver(replace(label, first_sent=first_sent[number]), node="h6")
            books.checkpoint(8)
            ran += rows
        sent = ended(number, "completed", began=books.now, tokens=rows)
        books.report("h6", part("solo", 0, (number, session, 0, rows, books.now)))
        books.deliver(replace(sent, first_sent=first_sent.get(number, 0)))
        first_sent.setdefault(number, books.now)
        most[number], ran = max(rows, most.get(number, 0)), ran + rows
        pass_minutes(books, choose.choice([1, 1, 17]))
        if choose.random() < 0.4:
            exports.append(close_hour(books))
        if choose.random() < 0.15 or session == 24:
            books.runs = dict(choose.sample(list(books.runs.items()), len(books.runs)))
            rebuild(books)
            assert [(period, books.export(**period)) for period, _ in exports] == exports
            total = sum(most.values())
            assert (bill(books), repeated(books)) == ([(total, total, len(most))], ran - total)


@pytest.mark.parametrize("was_billed", [True, False])
def test_a_restored_backup_does_not_have_a_resend_billed_in_a_second_period(was_billed):
    books = Books(InMemory())
    books.deliver(ended(1, "cancelled", tokens=1))
    pass_minutes(books, 20)
    send(books, 2, first_sent=NOW)
    exports = [close_hour(books)]
    backup = books.db.image()
    rebuild(books)
    if was_billed:
        exports.append(close_hour(books))
    books.db = books.ledger._db = InMemory(backup)
    with books.db.transaction():
        add_gap(books.db, "", RESTORED, None, books.now - 1, books.now)
    books.share()
    books.resend()
    books.checkpoint(1)
    exports += close_hour(books), close_hour(books)
    rebuild(books)
    exports.append(close_hour(books))
    assert [books.export(**period)[0] for period, _ in exports] == [e[0] for _, e in exports]
    assert sum(line["rows"] for _, (lines, _) in exports[1:] for line in lines) == 10


def test_a_ledger_takes_the_earlier_date_that_a_note_s_other_copy_has(books):
    send(books, 1)
    pass_minutes(books, 20)
    send(books, 2, first_sent=NOW)
    close_hour(books)
    books.now += 100
    books.lose_ledger()
    (note,) = filter(left_out.is_note, books.journal.values())
    books.journal[note.number] = replace(note, ended_at=books.now - 50)
    books.share()
    books.checkpoint(1)
    (line,) = books.ask("tenant", tenant="acme", until=books.now - 40)[0]
    assert line["repeated_rows"] == 10
