"""A gateway tells the ledger which sendings are resends."""

import pytest
from msgspec.structs import replace

from ringserve.answer import Finish
from ringserve.gateway.bills import Bills
from ringserve.gateway.instructions import Passed, ToHead
from ringserve.protocol.control import Bind, Bound, RingState
from ringserve.protocol.sessions import Open
from ringserve.protocol.usage import Delivery
from tests.gateway.rig import Rig, load

SAVED_AT, NOW = 1000.0, 5000.0


def serving():
    assigned = load(1, a=RingState.SERVING)
    rig = Rig(replace(assigned, load=replace(assigned.load, saved_at=SAVED_AT)))
    rig.core.answers.loader_clock = NOW - rig.now, NOW - rig.now
    return rig


def test_a_resend_by_id_was_first_sent_after_its_load_was_saved():
    rig = serving()
    client = rig.ask("hello")
    rig.give(rig.opens[0], 0, finish=Finish.LENGTH)
    rig.ask("hello", key=str(client.heading.id))
    rig.give(rig.opens[1], 0, finish=Finish.LENGTH)
    assert [each.first_sent for each in rig.sent[Delivery]] == [0, SAVED_AT]
    assert not any(each.by_key for each in rig.sent[Delivery])


@pytest.mark.parametrize(
    ("bound_at", "new", "first_sent"),
    [
        (NOW - 0.1, False, 0),
        (NOW - 60, False, NOW - 60),
        (NOW - 60, True, 0),  # A loader with a slower clock has just taken over.
        (NOW + 60, False, NOW + 60),  # One with a faster clock bound it.
    ],
)
def test_a_resend_by_key_was_first_sent_when_the_key_was_bound(bound_at, new, first_sent):
    def bind():
        for each in rig.sent.pop(Bind, ()):
            bound = Bound(each.question, each.input_hash, 1, at=bound_at, new=new, load_id=1001)
            rig.call("from_loader", bound)

    rig = serving()
    rig.ask("hello", key="k")
    bind()
    rig.give(rig.opens[0], 0, finish=Finish.LENGTH)
    bind()
    assert [each.first_sent for each in rig.sent[Delivery]] == [first_sent]
    assert [each.by_key for each in rig.sent[Delivery]] == [bool(first_sent)]


def test_a_resend_is_booked_as_one_before_its_head_can_run_a_row():
    rig = serving()
    client = rig.ask("hello")
    rig.give(rig.opens[0], 0, finish=Finish.LENGTH)
    drain, events = rig.drain, []
    bills = Bills(events.append, lambda client, tokens: None)

    def watch():
        for order in rig.core.out:
            if isinstance(order, Passed):
                bills.made(order)
            elif isinstance(order, ToHead) and isinstance(order.message, Open):
                events.append("open")
        drain()

    rig.drain = watch
    rig.ask("another")
    rig.ask("hello", key=str(client.heading.id))
    assert [each == "open" for each in events] == [True, False, True]
    assert events[1].is_early and events[1].delivery.first_sent == SAVED_AT


@pytest.mark.parametrize("by", ["id", "own key"])
def test_a_resend_is_booked_as_one_before_its_first_token(by):
    rig = serving()
    client = rig.ask("hello")
    rig.give(rig.opens[0], 0, finish=Finish.LENGTH)
    drain, words = rig.drain, []

    def watch():
        words.extend(each for each in rig.core.out if isinstance(each, Passed))
        drain()

    rig.drain, rig.keys_are_free = watch, False
    rig.ask("hello", key=str(client.heading.id) if by == "id" else "k")
    for each in rig.sent.pop(Bind, ()):
        bound = Bound(each.question, each.input_hash, 1, at=NOW - 60, new=False, load_id=1001)
        rig.call("from_loader", bound)
    assert len(rig.opens) == 2 and any(each.is_early for each in words)
