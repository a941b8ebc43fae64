"""Which weights follow a cancelled swap, on real processes."""

from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from tests.faults.endless import event_ids

EAST, WEST = ring("east", "h1", 2), ring("west", "h2", 2)


def swap(cluster, seed, *rings):
    tables = {"stand_in": {"batch_ms": 20}, "reload": {"strategy": "swap"}}
    return cluster.plan(*rings, model=cluster.model(seed, 2), **tables)


def states(cluster):
    return {load["generation"]: load["state"] for load in cluster.json("status")["loads"]}


def test_rollback_skips_no_weights_after_a_load_was_cancelled_in_a_half_done_swap(cluster):
    cluster.up(swap(cluster, 1, EAST, WEST))
    cluster.load(swap(cluster, 2, EAST, WEST))
    cluster.run("drain", "--ring", "east")
    with event_ids(cluster.gateways[0]) as ids:
        next(ids)
        cluster.run("undrain", "--ring", "east")
        cluster.load(swap(cluster, 3, EAST, WEST), "--no-wait")
        wait_for(lambda: states(cluster)[2] == "draining", "west's drain")
        cluster.load(swap(cluster, 4, EAST, WEST), "--no-wait")
        cluster.run("unload", 4)
        assert "rollback to generation 2" in cluster.run("rollback", "--no-wait").stdout


def test_weights_that_are_unloaded_after_their_swap_was_cancelled_do_not_start_again(cluster):
    cluster.up(swap(cluster, 1, EAST))
    with event_ids(cluster.gateways[0]) as ids:
        next(ids)
        cluster.load(swap(cluster, 2, EAST), "--no-wait")
        wait_for(lambda: states(cluster)[1] == "draining", "the drain")
        cluster.run("unload", 2)
        cluster.run("unload", 1)
    assert not {"placing", "serving"} & set(states(cluster).values())


def test_rollback_passes_over_a_change_of_plan_after_a_failed_swap(cluster):
    cluster.up(swap(cluster, 1, EAST), "--spare-hosts", "h2")
    cluster.load(swap(cluster, 2, EAST))
    tables = {"stand_in": {"batch_ms": 20}, "reload": {"strategy": "swap", "place_s": 5}}
    doomed = cluster.plan(ring("east", "h1 h2", 2), model=cluster.model(3, 2), **tables)
    with event_ids(cluster.gateways[0]) as ids:
        next(ids)
        cluster.load(doomed, "--no-wait")
        wait_for(lambda: states(cluster)[2] == "draining", "the drain")
        cluster.kill("h2", whole_host=True)
    wait_for(lambda: states(cluster).get(4) == "serving", "the loader's rollback")
    cluster.load(swap(cluster, 2, ring("north", "h1", 2)))
    assert "rollback to generation 1" in cluster.run("rollback", "--no-wait").stdout
