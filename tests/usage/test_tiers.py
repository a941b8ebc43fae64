"""A request is billed in the tier under which its first tokens were sent."""

from itertools import permutations

import pytest
from msgspec.structs import replace

from ringserve.proof.simulator.ledger_store import InMemory
from tests.usage.books import NOW, Books, ended, in_each_order

SENDINGS = [(tier, tokens) for tier in ("default", "flex") for tokens in (0, 3)]


def sending(after_s, tier, tokens):
    result = "completed" if tokens else "cancelled"
    sent = ended(1, result, began=NOW + after_s, tokens=tokens, born=NOW)
    return replace(sent, flex=tier == "flex")


def bill(books, **period):
    lines = books.ask("tier", **period)[0]
    return {each["tier"]: (each["completion_tokens"], each["completed"]) for each in lines}


def first_with_tokens(story):
    return next(tier for tier, tokens in story if tokens)


@pytest.mark.parametrize("story", list(permutations(SENDINGS, 3)), ids=str)
def test_the_first_tokens_settle_the_tier_in_whatever_order_the_logs_come(story):
    books = Books(InMemory(), ["g"])
    books.now += 10
    facts = [("g", [], (sending(at, *each),)) for at, each in enumerate(story)]
    for _ in in_each_order(books, *facts):
        expected = {first_with_tokens(story): (3, 1)}
        assert bill(books) == bill(books, since=NOW - 3600, until=NOW + 3600) == expected
        (line,) = books.ask("request")[0]
        assert line.get("tier", "default") in expected


@pytest.mark.parametrize("story", list(permutations(SENDINGS, 3)), ids=str)
def test_a_resend_moves_no_billed_token_to_another_tier(story):
    books, exports = Books(InMemory(), ["g"]), {}
    for at, each in enumerate(story):
        books.deliver(sending(3600 * at, *each))
        books.checkpoint(3600)
        for since, until in (books.now - 3600, books.now), (books.now - 3601, books.now - 1):
            exports[since, until] = bill(books, since=since, until=until)
    for (since, until), export in exports.items():
        assert bill(books, since=since, until=until) == export
        assert all(tokens >= 0 for tokens, _ in export.values())
    assert bill(books) == {first_with_tokens(story): (3, 1)}
