"""Tokens wait while the head's event loop is busy. Calls are counted, so nothing is timed."""

import cProfile

from ringserve.protocol.sessions import Cancel
from tests.schedule.model_ring import ModelRing, Shape


def calls_for_an_event(streams):
    ring = ModelRing(Shape(layers=(8, 8)))
    requests = [ring.ask(8, 1000, transcript=b"") for _ in range(streams)]
    while not all(each.count for each in requests):
        ring.run(0.1)
    calls = []
    for _ in range(20):  # Some of them also start a step.
        ring.run(0.003)
        with cProfile.Profile() as profile:
            ring._call("h0", "from_gateway", 0, Cancel(ring.head(1).id, session=1))
        calls.append(sum(each.callcount for each in profile.getstats()))
    return min(calls)


def test_an_event_costs_the_head_no_more_for_its_other_streams():
    assert calls_for_an_event(400) < 1.5 * calls_for_an_event(10)
