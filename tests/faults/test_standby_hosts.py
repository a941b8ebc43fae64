"""One ring and a spare, on real processes under traffic, with every answer checked."""

from contextlib import nullcontext

import pytest

from ringserve.proof.history import now
from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from tests.faults.scenario import BRISK, KEYLESS, ONCE, completion, in_background

SLOW_START = BRISK | {"load_s": 3}


def plan(cluster, standby="h7", seed=1, stand_in=BRISK, **tables):
    east = ring("east", "h1 h1 h2 h3", 12, standby)
    return cluster.plan(east, model=cluster.model(seed), stand_in=stand_in, **tables)


def hosts(cluster):
    return " ".join(stage["host"] for stage in cluster.json("status")["stages"])


def moves(cluster):
    return [e["detail"] for e in cluster.json("history")["events"] if e["action"] == "move"]


@pytest.mark.parametrize("victim", ["h1", "h3"], ids=["head", "last"])
def test_a_standby_takes_over_from_a_killed_host_and_no_stream_is_lost(cluster, start, victim):
    run = start(plan(cluster))
    staying = {stage for stage in cluster.stages() if stage.host != victim}
    run.load_up(30, ONCE)
    killed_at = now()
    cluster.kill(victim, whole_host=True)
    wait_for(lambda: moves(cluster), "the move")
    run.answers()
    assert run.across(killed_at)
    assert moves(cluster) == [f"ring east from {victim} to h7, as placement 1"]
    assert {stage for stage in cluster.stages() if stage.host != "h7"} == staying
    checked = cluster.run("check", plan(cluster)).stdout
    assert "runs as placement 1 on" in checked and "which `load` would join" in checked
    cluster.restart(victim)
    run.judge()
    run.assert_exact_usage()


@pytest.mark.parametrize("loader", ["up", "down"])
def test_a_host_that_wakes_after_its_move_serves_nothing_and_stops(cluster, start, loader):
    run = start(plan(cluster))
    run.load_up(30, ONCE)
    cluster.pause("h2")
    wait_for(lambda: moves(cluster), "the move")
    run.answers()
    with cluster.paused("loader") if loader == "down" else nullcontext():
        cluster.resume("h2")
        wait_for(lambda: not run.stages(host="h2"), "the replaced host to stop its stage")
        run.answers()
    run.judge()
    run.assert_exact_usage()


def test_a_standby_that_dies_while_it_loads_gives_way_to_the_next(cluster, start):
    run = start(plan(cluster, "h7 h8", stand_in=SLOW_START))
    run.load_up(30, KEYLESS)
    cluster.kill("h2", whole_host=True)
    wait_for(lambda: run.stages(host="h7"), "the first standby's stage")
    cluster.kill("h7", whole_host=True)
    cluster.restart("loader")
    wait_for(lambda: moves(cluster), "the move")
    run.answers()
    assert moves(cluster) == ["ring east from h2 to h8, as placement 1"]
    for host in "h2", "h7":
        cluster.restart(host)
    run.judge()


def test_a_host_that_is_lost_during_a_reload_costs_neither_generation_an_answer(cluster, start):
    run = start(plan(cluster, stand_in=SLOW_START))
    run.load_up(30, ONCE)
    long_answer = run.send(completion(answer=300))
    loading = in_background(cluster.load, plan(cluster, seed=2, stand_in=SLOW_START))
    wait_for(lambda: run.stages(generation=2, host="h2"), "the new generation's stage")
    cluster.kill("h2", whole_host=True)
    assert loading.result().generation == 2
    assert (long_answer.result().outcome, long_answer.result().generation) == ("complete", 1)
    assert hosts(cluster) == "h1 h1 h7 h3"
    cluster.restart("h2")
    run.judge()


@pytest.mark.parametrize("phase", ["staging", "placing", "draining"])
def test_a_takeover_at_any_point_of_a_reload_finds_its_weights_staged(cluster, start, phase):
    def status():
        found = cluster.json("status")
        staged = {row["generation"]: row["staged"].get("h7") for row in found["rings"]}
        return staged, (found["loads"][-1]["progress"] or {}).get("phase")

    run = start(plan(cluster, stand_in=SLOW_START))
    wait_for(lambda: status()[0][1] == [4, 4], "the standby to be staged")
    run.load_up(30, ONCE)
    loading = in_background(cluster.load, plan(cluster, seed=2, stand_in=SLOW_START))
    wait_for(lambda: status()[0].get(2) in ([2, 4], [3, 4], [4, 4]), "the new weights")
    long_answer = run.send(completion(answer=300))
    if phase != "staging":
        wait_for(lambda: run.stages(generation=2, host="h2"), "the new generation's stage")
        assert status()[0] == {1: [4, 4], 2: [4, 4]}
    if phase == "draining":
        wait_for(lambda: status()[1] == "draining", "the drain")
    assert status()[0][1] == [4, 4]
    cluster.kill("h2", whole_host=True)
    assert loading.result().generation == 2
    assert (long_answer.result().outcome, long_answer.result().generation) == ("complete", 1)
    assert hosts(cluster) == "h1 h1 h7 h3"
    cluster.restart("h2")
    run.judge()


def test_after_a_replace_old_plans_need_todays_hosts_and_rollbacks_take_them(cluster):
    old = plan(cluster, standby="")
    new = plan(cluster, standby="", seed=2)
    cluster.up(old, "--spare-hosts", "h7")
    cluster.load(new)
    cluster.kill("h2", whole_host=True)
    assert "not yet confirmed by h2" in cluster.json("replace", "h2", "--with", "h7")["note"]
    for command in ("load", old), ("check", old, "--hosts"):
        assert "which h7 has replaced" in cluster.run(*command, check=False).stderr
    assert cluster.json("load", new, "--keep-hosts")["generation"] == 2
    assert cluster.json("rollback")["generation"] == 3
    assert hosts(cluster) == "h1 h1 h7 h3"
    assert cluster.json("history")["loads"][-1]["model"] == str(old.model)
