"""One tenant's streams fill a ring, of which another asks for well under half."""

from array import array

import pytest

from ringserve.protocol.plan.schema import Limits
from tests.schedule.model_ring import ModelRing, Shape, offer


def ring_of_long_contexts(tokens):
    limits = Limits(context_tokens=131_072)
    ring = ModelRing(Shape(read_ns=0.95, attend_ns=0.04, limits=limits, check_order=False))
    context = array("I", range(tokens))
    ring.ask(context, 1, tenant="long")
    ring.run(9)
    long = offer(ring, 100, 1, context, 2000, tenant="long")
    ring.run(5)
    return ring, long


def test_a_few_streams_with_long_contexts_leave_another_tenant_its_share():
    ring, long = ring_of_long_contexts(100_000)
    chat = offer(ring, 5, 10, 1000, 30, tenant="chat")
    ring.run(20)
    assert all(each.good for each in chat)
    assert all(each.count > 20 for each in long)


@pytest.mark.parametrize("per_s", [77, 100])
def test_a_light_tenants_first_tokens_are_on_time_beside_a_flood_of_streams(per_s):
    ring = ModelRing(Shape(row_us=40, check_order=False))
    offer(ring, per_s, 3, 5, 2000, tenant="flood")
    ring.run(8)
    chat = offer(ring, 0.5, 10, 400, 30, tenant="chat")
    ring.run(15)
    assert all(each.good for each in chat)


@pytest.mark.parametrize(("flooded", "other"), [(1, 2), (2, 1)])
def test_a_light_tenant_is_served_beside_a_flood_of_streams_in_another_generation(flooded, other):
    ring = ModelRing(Shape(layers=(8,) * 6, row_us=160))
    ring.load(2)
    ring.run(3)
    offer(ring, 31, 3, 5, 2000, tenant="flood", generation=flooded)
    ring.run(6)
    chat = offer(ring, 0.6, 10, 20, 20, tenant="chat", generation=other)
    ring.run(15)
    assert all(each.good for each in chat)


def test_a_tenant_that_asks_for_a_third_of_the_ring_is_on_time_beside_long_contexts():
    ring, long = ring_of_long_contexts(128_000)
    chat = offer(ring, 8, 30, 1000, 30, tenant="chat")
    ring.run(32)
    assert not any(each.late for each in chat)
    assert all(each.longest_gap < 2 for each in long)
