"""The default store on real processes, when the loader's disk or the holders' are lost."""

from concurrent import futures

import pytest

from ringserve.log import store
from ringserve.proof.check.usage import rows_by_layer
from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from ringserve.proof.watch import usage
from ringserve.protocol.cluster import Cluster
from tests.faults.holders import holders
from tests.faults.scenario import BRISK, KEYLESS, completion, in_background

WITH_SPARE = ring("east", "h1 h1 h2 h3", 12, "h7")


def reload(cluster, seed):
    plan = cluster.plan(WITH_SPARE, model=cluster.model(seed), stand_in=BRISK)
    return cluster.load(plan).generation


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_a_loader_catches_up_beside_a_dead_holder_and_loses_no_load_key_or_bill(
    cluster, start, disk
):
    run = start(cluster.plan(WITH_SPARE, stand_in=BRISK))
    holders(cluster)
    old = cluster.copy_disk("loader")
    body = completion()
    assert run.ask(body, key="once").outcome == "complete"
    assert reload(cluster, 2) == 2
    billed = rows_by_layer(
        wait_for(lambda: (found := usage(cluster)).complete and found, "a bill"), 1
    )
    run.load_up(9, KEYLESS)
    dead = next(name for name in holders(cluster) if name.startswith("h"))
    cluster.wipe("loader", old if disk == "old" else None)
    cluster.kill(dead, whole_host=True)
    cluster.restart("loader")
    wait_for(lambda: run.stages(2, "h7"), "the standby to take over")
    assert "halted" not in cluster.problems()
    assert run.ask(body, key="once").status == 410
    cluster.restart(dead)
    assert reload(cluster, 3) == 3
    assert rows_by_layer(usage(cluster), 1) == billed
    run.judge(may_fail=["ring_unavailable"])


def test_a_loader_on_its_first_disk_awaits_late_holders_and_so_does_a_load(cluster, start):
    run = start(cluster.plan(WITH_SPARE, stand_in=BRISK))
    assert reload(cluster, 2) == 2
    late = holders(cluster)
    for name in "loader", *late:
        cluster.kill(name)
    cluster.wipe("loader")
    store.create(cluster.node("loader").state_dir, Cluster(cluster.folder).id)
    for _ in range(2):
        cluster.restart("loader")
        found = wait_for(lambda: {"awaiting_copies", "halted"} & {*cluster.problems()}, "a mark")
        assert found == {"awaiting_copies"}
    loading = in_background(reload, cluster, 3)
    assert not futures.wait([loading], timeout=5).done
    for name in late:
        cluster.restart(name)
    assert loading.result() == 3
    assert run.ask(completion()).generation == 3
    assert "halt" not in [event["action"] for event in cluster.json("history")["events"]]
    run.judge()


def test_with_most_holders_destroyed_unload_works_and_forget_lets_the_loader_start(cluster, start):
    run = start(cluster.plan(WITH_SPARE, stand_in=BRISK))
    assert reload(cluster, 2) == 2
    destroyed = [name for name in holders(cluster) if name.startswith("h")][:2]
    cluster.kill("loader")
    for name in destroyed:
        cluster.wipe(name)
    cluster.restart("loader")
    wait_for(lambda: "awaiting_copies" in cluster.problems(), "the loader to wait")
    assert not cluster.unload(2).error
    wait_for(lambda: not run.stages(2), "generation 2 to stop")
    for name in destroyed:
        cluster.run("forget", "agent", name)
    wait_for(lambda: "awaiting_copies" not in cluster.problems(), "the loader to start")
    for name in destroyed:
        cluster.restart(name)
    assert reload(cluster, 3) > 2
    assert run.ask(completion()).outcome == "complete"
    run.judge()
