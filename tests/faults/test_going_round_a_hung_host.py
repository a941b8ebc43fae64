"""A ring that is down holds no load up that could take its place, on real processes."""

from ringserve.proof.history import now
from ringserve.proof.local import HANG_S, wait_for
from ringserve.proof.plans import ring


def test_a_load_that_goes_round_a_hung_host_does_not_wait_for_the_broken_ring_s_room(cluster):
    """`hung_s` outlasts the test's wait."""
    tables = {"stand_in": {"batch_ms": 1.2, "device_gb": 73}, "limits": {"hung_s": 3 * HANG_S}}
    cluster.up(cluster.plan(ring("east", "h1 h2", 16), **tables), "--spare-hosts", "h7")
    new = cluster.plan(ring("east", "h1 h7", 16), model=cluster.model(2, 16), **tables)

    def state():
        return cluster.json("status")["loads"][-1]["state"]

    with cluster.paused("h2"):
        cluster.load(new, "--no-wait")
        until = now() + 20
        wait_for(lambda: state() != "placing" or now() > until, "generation 2")
        assert state() != "failed"
        assert state() == "serving"
