"""A resend is billed once, in any order of the logs and through any loss of the ledger."""

import itertools
import random

import pytest

from ringserve.proof.simulator.ledger_store import InMemory
from ringserve.usage.log import DAY_S
from tests.usage.books import NOW, Books, ended, in_each_order
from tests.usage.model import part


@pytest.mark.parametrize("first", ["failed", "cancelled", "completed", "with no word"])
@pytest.mark.parametrize("clock", ["right", "slower"])
def test_a_resend_is_billed_once_and_is_no_gap_in_any_order(first, clock):
    books = Books(InMemory())
    books.pass_minutes(20)
    born = books.now
    began, again = (born, born + 20) if clock == "right" else (born + 30, born + 1)
    books.now += 40
    tokens = {"failed": 1, "cancelled": 0, "completed": 3}
    word = (
        (ended(1, first, began=began, tokens=tokens[first], born=born),) if first in tokens else ()
    )
    for _ in in_each_order(
        books,
        ("h6", [part("solo", 0, (1, 1, 0, 9, began), (1, 2, 0, 10, again))], ()),
        ("g", [], word),
        ("h1", [], (ended(1, "completed", began=again, born=born),)),
    ):
        assert (books.bill(), books.gaps()) == ([(10, 3, 1)], "")


def rebuild(books, copy=None):
    books.now += 1
    books.lose_ledger(copy)
    books.checkpoint(1)
    books.accept_loss()


@pytest.mark.parametrize("order", [*itertools.permutations(["g", "g2", "h6"])], ids="-".join)
@pytest.mark.parametrize("first_gateway", ["reported", "was killed"])
def test_a_rebuilt_ledger_bills_a_resend_of_days_later_as_the_lost_one_did(order, first_gateway):
    books = Books(InMemory(), order)
    books.report("h6", part("solo", 0, (1, 1, 0, 9, NOW)))
    if first_gateway == "reported":
        books.deliver(ended(1, "failed", tokens=1), node="g2")
    books.checkpoint(2 * DAY_S)
    books.send(2, born=NOW)
    books.checkpoint(1)
    days = [books.bill(until=NOW + DAY_S), books.bill(since=NOW + DAY_S)]
    books.now += 1
    books.lose_ledger()
    for node in order:
        books.report(node)
    books.checkpoint(1)
    books.accept_loss()
    assert (books.bill(), books.gaps()) == ([(10, 3, 1)], "")
    assert [books.bill(until=NOW + DAY_S), books.bill(since=NOW + DAY_S)] == days


@pytest.mark.parametrize("seed", range(5))
def test_any_resends_and_losses_of_the_ledger_keep_every_export_and_the_total(seed):
    choose = random.Random(seed)
    books, born, most, ran, exports, copy = Books(InMemory()), {}, {}, 0, [], None
    for session in range(1, 25):
        # Only a request that the horizon has not passed can be resent.
        number = choose.choice([session, *(n for n in born if born[n] >= books.horizon)][-4:])
        born.setdefault(number, books.now)
        rows = choose.randint(1, 20)
        if choose.random() < 0.3:  # Its gateway is killed at once.
            books.report("h6", part("solo", 0, (number, 100 + session, 0, rows, books.now)))
            books.checkpoint(8)
            ran += rows
        books.report("h6", part("solo", 0, (number, session, 0, rows, books.now)))
        books.deliver(ended(number, "completed", began=books.now, tokens=rows, born=born[number]))
        most[number], ran = max(rows, most.get(number, 0)), ran + rows
        books.pass_minutes(choose.choice([1, 1, 17]))
        if choose.random() < 0.4:
            hour = books.now // 3600 * 3600
            books.checkpoint(hour + 3600 - books.now)
            books.expire()
            period = {"by": "tenant", "since": hour, "until": hour + 3600}
            exports.append((period, books.export(**period)[0]))
        if choose.random() < 0.15:
            copy = books.backup()
        if choose.random() < 0.15 or session == 24:
            rebuild(books, choose.choice([None, copy]))
            assert [(period, books.export(**period)[0]) for period, _ in exports] == exports
            total = sum(most.values())
            assert (books.bill(), books.gaps()) == ([(total, total, len(most))], "")
            assert books.ask("tenant", tenant="acme")[0][0]["repeated_rows"] == ran - total
