"""A ring's only host has no neighbour, so the gateways must find that it is silent."""

import pytest
from msgspec.structs import replace

from ringserve.protocol.control import SILENT_S, GatewayStatus
from ringserve.protocol.plan.schema import Limits
from tests.gateway.rig import SERVING, Rig, load


@pytest.mark.parametrize("streams", [0, 1])
def test_a_silent_head_is_reported_within_seconds_however_long_its_lease_is(streams):
    assigned = load(1, a=SERVING)
    plan = replace(assigned.load.plan, limits=Limits(lease_s=600))
    rig = Rig(replace(assigned, load=replace(assigned.load, plan=plan)))
    for _ in range(streams):
        rig.ask("hello")
    rig.wait(10)
    assert rig.sent[GatewayStatus][-1].healthy
    rig.silence(1, "a")
    rig.wait(SILENT_S + 1.25)
    assert not rig.sent[GatewayStatus][-1].healthy
