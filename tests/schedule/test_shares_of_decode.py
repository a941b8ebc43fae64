"""One tenant's streams fill a ring, of which another asks for well under half."""

from array import array
from statistics import median

import pytest

from ringserve.protocol.plan.schema import Limits
from tests.schedule.model_ring import ModelRing, Shape, offer


def test_a_few_streams_with_long_contexts_leave_another_tenant_its_share():
    limits = Limits(context_tokens=131_072)
    ring = ModelRing(Shape(read_ns=0.95, attend_ns=0.04, limits=limits, check_order=False))
    context = array("I", range(100_000))
    ring.ask(context, 1, tenant="long")
    ring.run(9)
    long = offer(ring, 100, 1, context, 2000, tenant="long")
    ring.run(5)
    chat = offer(ring, 5, 10, 1000, 30, tenant="chat")
    ring.run(20)
    assert median(each.first - each.arrived for each in chat) < 2.5
    assert all(each.count == 30 and each.gap < 0.25 for each in chat)
    assert all(each.count > 20 for each in long)


@pytest.mark.xfail(strict=True, reason="streams make room for its rows, but they go round slowly")
def test_a_light_tenants_first_tokens_are_on_time_beside_a_flood_of_streams():
    ring = ModelRing(Shape(row_us=40, check_order=False))
    offer(ring, 100, 3, 5, 2000, tenant="flood")
    ring.run(8)
    chat = offer(ring, 0.5, 10, 400, 30, tenant="chat")
    ring.run(15)
    assert not any(each.late for each in chat)
