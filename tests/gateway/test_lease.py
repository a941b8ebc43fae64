"""A gateway admits requests only within the lease that a loader has given it."""

import pytest

from ringserve.protocol.control import Current, Hold
from ringserve.protocol.lease import LEASE_S
from tests.gateway.rig import END, SERVING, Rig, begun, load


def near_its_end(rig, left_s=1):
    rig.now += LEASE_S - left_s
    rig.wait(0.5)
    return rig


def test_a_gateway_admits_requests_for_a_day_and_then_finishes_those_that_it_has():
    rig = near_its_end(Rig(load(1, a=SERVING)))
    running, opened = begun(rig)
    assert rig.core.healthy and 0 < rig.status.lease_s < 1
    rig.wait(1)
    late = rig.ask()
    resent = rig.ask("question 1", key=str(running.heading.id))
    assert len(rig.opens) == 1 and not rig.core.healthy
    rig.give(opened, 2, finish=END)
    rig.wait(30)
    assert running.finish and late.code == resent.code == "no_ring" and "lease" in str(late.error)


@pytest.mark.parametrize("word", ["renewal", "late renewal", "no proof", "hold", "assignment"])
def test_only_a_loader_that_has_just_proved_its_lead_renews_the_lease(word):
    rig = Rig(load(1, a=SERVING))
    began = rig.now
    near_its_end(rig).wait(1)
    rig.ask()
    messages = {
        "renewal": Current(rig.now, lease_s=LEASE_S),
        "late renewal": Current(began, lease_s=LEASE_S),
        "no proof": Current(rig.now + 1),
        "hold": Hold(),
        "assignment": rig.core.rings.known,
    }
    rig.call("from_loader", messages[word])
    rig.wait(0.25)
    assert rig.core.healthy == bool(rig.opens) == (word == "renewal")


def test_an_assignment_with_no_lease_admits_no_request():
    rig = Rig()
    rig.call("from_loader", Rig(load(1, a=SERVING)).core.rings.known)
    rig.report(1, "a")
    rig.ask()
    assert not rig.opens and not rig.core.healthy and rig.status.lease_s is None
