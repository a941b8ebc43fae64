"""How long clients wait when their only ring loses a host, with the real loader's word on it."""

import pytest
from msgspec.structs import replace

from ringserve.protocol.control import Current
from ringserve.protocol.plan.schema import Limits
from tests.gateway.rig import SERVING, Rig, begun, load, ring_id
from tests.health.scenes import loaded
from tests.loader.world import World, plan

SHORT = Limits(stall_s=5, queue_s=5)


def waits_after_a_lost_host(limits, *, hangs_up):
    """When a stream and a new request get their errors."""
    world = World("h1 h2")
    world.load(plan("a", {"east": "h1 h2"}))
    assigned = load(1, a=SERVING)
    limited = replace(assigned.load, plan=replace(assigned.load.plan, limits=limits))
    rig = Rig(replace(assigned, load=limited))
    stream, _ = begun(rig)
    world["h2"].up = False
    if hangs_up:
        world.hang_up("h2")
        rig.report(1, "a", healthy=False, recovering=True)  # Its last heartbeat is still fresh.
    rig.report(1, "a", healthy=False)
    fresh, lost_at, waits = rig.ask(), rig.now, {}
    while len(waits) < 2 and rig.now < lost_at + 200:
        world.run(0.5)
        recovering = tuple(ring_id(1, "a") for _ in world.core._recovering)
        awaited = tuple(ring_id(1, "a") for _ in world.core._awaited)
        rig.call("from_loader", Current(rig.now, recovering, awaited=awaited))
        rig.wait(0.5)
        for client in stream, fresh:
            if client.code:
                waits.setdefault(client.code, rig.now - lost_at)
    return waits["stalled"], waits["no_ring"]


@pytest.mark.parametrize("limits", [Limits(), SHORT])
def test_requests_end_after_stall_s_or_queue_s_when_a_host_falls_silent(limits):
    waits = waits_after_a_lost_host(limits, hangs_up=False)
    assert waits == pytest.approx((limits.stall_s, limits.queue_s), abs=1)


@pytest.mark.parametrize("limits", [Limits(), SHORT])
def test_requests_end_after_stall_s_or_queue_s_when_a_killed_agent_never_returns(limits):
    waits = waits_after_a_lost_host(limits, hangs_up=True)
    assert waits == pytest.approx((limits.stall_s, limits.queue_s), abs=1)


def test_a_ring_with_a_standby_is_recovering_from_the_moment_that_an_agent_is_killed():
    world = loaded()
    world["h3"].up = False
    world.hang_up("h3")
    world.run(1.5)
    assert world.core._recovering and not world.core._awaited
