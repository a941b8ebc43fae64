"""A request waits by the limits and the news of the rings that could answer it."""

import pytest
from msgspec.structs import replace

from ringserve.backends.answer import Finish
from ringserve.gateway.api.request import parse
from ringserve.gateway.grants import Grant
from ringserve.gateway.requests import Arrival
from ringserve.protocol.control import Current
from ringserve.protocol.plan.schema import Limits
from ringserve.protocol.sessions import RETURN_S, Ended, Open, Share
from tests.gateway.rig import DRAINING, LIMITS, SERVING, WAITING, Client, Rig, load, ring_id
from tests.safeguards.rig import retirement


def test_a_canary_s_queue_s_refuses_no_request_of_the_main_generation():
    canary = load(2, share=0.0, b=SERVING)
    plan = replace(canary.load.plan, limits=Limits(queue_s=1))
    rig = Rig(load(1, a=SERVING), replace(canary, load=replace(canary.load, plan=plan)))
    rig.report(1, "a", healthy=False)
    client = rig.ask()
    rig.wait(LIMITS.queue_s - 1)
    assert client.code is None


def test_nobody_waits_for_a_drained_ring_to_recover():
    rig = Rig(load(1, a=SERVING, b=SERVING, resting="b"))
    rig.report(1, "a", healthy=False)
    rig.report(1, "b", healthy=False, recovering=True)
    client = rig.ask()
    for _ in range(round(LIMITS.queue_s) + 2):
        rig.call("from_loader", Current(rig.now, (ring_id(1, "b"),)))
        rig.wait(1)
    assert client.code == "no_ring"


def test_a_tenant_at_its_own_limit_on_some_rings_is_offered_to_all_the_others():
    rig = Rig(load(1, **dict.fromkeys("abcdef", SERVING)))
    client = rig.clients[1] = Client(1)
    ask = parse(b'{"prompt": "hello"}', chat=False)
    rig.call(
        "arrived", Arrival(1, "t", ask, 0.0, credential=lambda: Grant(share=Share(sessions=2)))
    )
    while not client.error:
        rig.hear(Ended(rig.opens[-1].ring, rig.opens[-1].session, "overloaded", 1))
    assert len({opened.ring for opened in rig.opens}) == len(rig.opens) == 6


def test_a_gateway_that_missed_drains_tries_every_ring_and_is_unhealthy_if_all_have_closed():
    loaded = load(1, **dict.fromkeys("abcde", SERVING))
    rig = Rig(loaded)
    client = rig.ask()
    for _ in range(5):
        assert rig.core.healthy
        opened = rig.opens[-1]
        rig.report(1, opened.ring.ring, closed=True)
        rig.hear(Ended(opened.ring, opened.session, "draining", 1))
    assert len({each.ring for each in rig.opens}) == 5 and not rig.core.healthy
    assert client.error is None, "the news of the drain may be on its way"
    rig.report(1, "a", closed=False)
    assert rig.core.healthy
    rig.report(1, "a", closed=True)
    rig.assign(loaded)
    assert rig.core.healthy, "a head that has yet to hear of an undrain takes its requests"


def test_a_gateway_that_missed_a_rollback_is_unhealthy_while_old_answers_still_run():
    rig = Rig(load(1, a=SERVING))
    client = rig.ask()
    rig.hear(Ended(rig.opens[0].ring, rig.opens[0].session, "rolled_back", 1))
    rig.report(1, "a", closed=False)
    assert client.code == "overloaded" and not rig.core.healthy


def test_a_gateway_that_missed_a_rollback_gives_410_to_a_request_for_that_generation():
    rig = Rig(load(1, a=SERVING))
    client = rig.ask(generation=1)
    rig.hear(Ended(rig.opens[0].ring, rig.opens[0].session, "rolled_back", 1))
    assert client.code == "generation_retired"


@pytest.mark.parametrize("is_replaced", [True, False])
def test_a_request_waits_for_the_assignment_when_a_head_tells_of_a_retirement_first(is_replaced):
    rig = Rig(load(1, a=SERVING))
    client = rig.ask()
    rig.hear(retirement(ring_id(1, "a")))
    assert client.error is None
    rig.assign(*[load(2, b=SERVING)] * is_replaced, retired=[1])
    if is_replaced:
        assert client.error is None and rig.opens[-1].ring.generation == 2
    else:
        assert client.code == "no_ring"


def test_with_no_loader_such_a_request_waits_only_as_one_that_no_ring_has_taken():
    rig = Rig(load(1, a=SERVING))
    client = rig.ask()
    rig.hear(retirement(ring_id(1, "a")))
    rig.reports.clear()
    rig.wait(LIMITS.queue_s + 1)
    assert client.error and client.code == "no_ring"


def test_a_gateway_with_no_stream_on_a_draining_ring_takes_its_resends():
    rig = Rig(load(1, a=SERVING))
    first = rig.ask("Hi")
    rig.give(rig.opens[0], 0, finish=Finish.LENGTH)
    rig.report(1, "a", running=1)
    rig.assign(load(1, a=DRAINING), load(2, b=SERVING))
    again = rig.ask("Hi", key=str(first.heading.id))
    assert again.error is None
    rig.give(rig.opens[1], 0, finish=Finish.LENGTH)
    assert (again.heading.id, again.text) == (first.heading.id, first.text)


def test_a_gateway_with_no_stream_on_an_aborted_canary_takes_its_resends():
    rig = Rig(load(1, a=SERVING), load(2, share=1.0, b=SERVING))
    first = rig.ask("Hi")
    rig.give(rig.opens[0], 0, finish=Finish.LENGTH)
    rig.report(2, "b", running=1)
    rig.assign(load(1, a=SERVING), load(2, share=1.0, b=DRAINING))
    assert rig.ask("Hi", key=str(first.heading.id)).error is None
    rig.ask("Hi", first.text, "More")
    assert [each.ring.generation for each in rig.opens] == [2, 2, 1]


def test_a_new_request_that_names_its_generation_keeps_no_empty_ring_draining():
    rig = Rig(load(1, a=SERVING))
    rig.ask()
    rig.assign(load(1, a=DRAINING, b=WAITING))
    named = rig.ask(generation=1)
    [running] = rig.opens
    rig.give(running, 0, finish=Finish.LENGTH)
    assert rig.released == (ring_id(1, "a"),)
    rig.assign(load(1, b=SERVING))
    assert named.error is None and rig.opens[1].ring == ring_id(1, "b")


def test_a_gateway_that_missed_a_move_finishes_its_answers_and_is_unhealthy():
    rig = Rig(load(1, a=SERVING))
    begun = rig.ask()
    rig.report(1, "a", handed_over=True)
    late = rig.ask()
    rig.give(rig.opens[0], 0)
    assert begun.text and len(rig.opens) == 1 and not rig.core.healthy
    rig.wait(LIMITS.queue_s + 1)
    assert (begun.code, late.code) == (None, "no_ring")


def test_a_request_that_a_closed_head_refuses_waits_briefly_for_the_news_of_its_drain():
    def refused():
        rig = Rig(load(1, a=SERVING))
        client = rig.ask()
        rig.report(1, "a", closed=True)
        refuse(rig)
        return rig, client

    def refuse(rig):
        for opened in rig.sent.pop(Open, ()):
            rig.hear(Ended(opened.ring, opened.session, "draining", 1))

    rig, client = refused()
    rig.assign(load(1, a=DRAINING), load(2, b=SERVING))
    assert client.error is None and [each.ring for each in rig.opens] == [ring_id(2, "b")]
    rig, client = refused()
    for _ in range(round(RETURN_S) + 1):
        rig.wait(1)
        refuse(rig)
    assert client.code == "overloaded"
