"""Reloads on devices that hold one generation with its cache, on real processes under faults."""

from dataclasses import replace
from pathlib import Path

import pytest

from ringserve.proof.history import LoadCommand, now
from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from tests.faults.scenario import ONCE, STREAMS, completion, in_background

CACHE_ROWS = 1_500_000
DEVICES = {"batch_ms": 1.2, "device_gb": 73}
"""With 8 layers to a stage, as in the Tessaly profile. On 32 layers, a token takes 40 ms."""


def plan(cluster, seed, standby="", stand_in=DEVICES):
    east = ring("east", "h1 h1 h2 h3", 32, standby)
    return cluster.plan(east, model=cluster.model(seed, 32), stand_in=stand_in)


def devices(cluster):
    found = [each for node in cluster.json("status")["nodes"] for each in node["devices"]]
    assert all(d["weight_bytes"] + d["cache_bytes"] <= d["budget_bytes"] == 73e9 for d in found)
    return found


def judge(run, generation):
    """All room comes back, and no stage ever asked a device for more than it had."""
    whole = {str(generation): CACHE_ROWS}
    wait_for(lambda: all(d["cache_rows"] == whole for d in devices(run.cluster)), "all the room")
    run.answers(generation=generation)
    run.judge()
    assert "out of memory" not in run.cluster.logs(10_000)


def test_400_streams_cross_a_reload_in_which_a_host_is_paused_for_20_s(cluster, start):
    stand_in = DEVICES | {"batch_ms": 6}
    old, new = (plan(cluster, seed, stand_in=stand_in) for seed in (1, 2))
    run = start(old)
    run.traffic.start_clients(440, STREAMS)
    run.streams(400)
    loading = in_background(cluster.load, new, within_s=300)
    wait_for(lambda: run.stages(generation=2), "the old cache to lend its room")
    with cluster.paused("h3"):
        paused_at = now()
        wait_for(lambda: now() > paused_at + 20, "the pause")
    assert loading.result().complete
    judge(run, 2)
    assert len(run.across(paused_at)) >= 300
    assert cluster.logs(10_000).count('were staged", "generation": 2,') == 4


def test_a_canary_outlives_a_killed_stage_and_agent_and_gives_all_back_when_aborted(cluster, start):
    run = start(plan(cluster, 1))
    run.load_up(30, ONCE)
    cluster.load(plan(cluster, 2), "--hold", "50%")
    run.answers(generation=2)
    assert all(each["weight_bytes"] == 46.4e9 for each in devices(cluster))
    for generation in 1, 2:
        cluster.signal_stage(run.stages(generation, "h2")[0])
        run.answers(generation=generation)
    for host in "h3", "h1":
        cluster.restart(host)
        for generation in 1, 2:
            run.answers(generation=generation)
    cluster.run("abort")
    judge(run, 1)


@pytest.mark.parametrize("victim", ["h1", "h2"], ids=["head", "middle"])
def test_a_standby_takes_both_generations_from_a_host_that_is_lost_meanwhile(
    cluster, start, victim
):
    slow_start = DEVICES | {"load_s": 1}
    run = start(plan(cluster, 1, "h7", slow_start))
    run.load_up(30, ONCE)
    long_answer = run.send(completion(answer=300))
    loading = in_background(cluster.load, plan(cluster, 2, "h7", slow_start))
    wait_for(lambda: run.stages(generation=2, host=victim), "the new generation's stage")
    cluster.kill(victim, whole_host=True)
    assert loading.result().complete
    assert (long_answer.result().outcome, long_answer.result().generation) == ("complete", 1)
    cluster.restart(victim)
    judge(run, 2)


def test_a_rollback_in_a_drain_shares_the_weights_and_all_three_generations_can_move(
    cluster, start
):
    good = plan(cluster, 1)
    run = start(good, "--spare-hosts", "h7")
    run.load_up(30, replace(ONCE, pause_s=0))
    long_answers = [run.send(completion(answer=300))]
    cluster.load(plan(cluster, 2), "--no-wait")
    run.answers(generation=2)
    long_answers.append(run.send(completion(answer=200, seed=1)))
    at = now()
    rollback = in_background(cluster.json, "rollback", 1)
    run.answers(generation=3)
    for device in devices(cluster):
        assert (device["weight_bytes"], len(device["cache_rows"])) == (46.4e9, 3)
    assert not cluster.replace("h2", "h7").error
    assert rollback.result()["generation"] == 3
    cluster.history.append(LoadCommand(at, now(), str(good.model), good.rings, 3, True))
    ends = [(each.result().outcome, each.result().generation) for each in long_answers]
    assert ends == [("complete", 1), ("complete", 2)]
    judge(run, 3)


def test_a_load_that_leaves_out_a_dead_host_gets_the_room_of_the_broken_ring(cluster, start):
    tables = {"stand_in": DEVICES, "limits": {"hung_s": 3}}
    run = start(cluster.plan(ring("east", "h1 h1 h2 h3", 32), **tables), "--spare-hosts", "h7")
    cluster.kill("h2", whole_host=True)
    east = ring("east", "h1 h1 h7 h3 h3", [8, 7, 8, 5, 4])
    cluster.load(cluster.plan(east, model=cluster.model(2, 32), **tables))
    cluster.restart("h2")
    run.load_up()
    judge(run, 2)


def test_a_rollback_to_a_plan_with_no_device_gb_borrows_too(cluster, start):
    unsized = plan(cluster, 1, stand_in={"batch_ms": 1.2})
    run = start(unsized)
    run.load_up(10, ONCE)
    cluster.load(plan(cluster, 2))
    whole = {"2": CACHE_ROWS}
    wait_for(lambda: all(d["cache_rows"] == whole for d in devices(cluster)), "full devices")
    at = now()
    cluster.run("rollback")
    cluster.history.append(LoadCommand(at, now(), str(unsized.model), unsized.rings, 3, True))
    run.answers(generation=3)
    run.judge()
    assert "out of memory" not in cluster.logs(10_000)


def test_a_load_waits_past_place_s_for_the_answers_that_hold_its_room(cluster, start):
    """The new weights leave 2,000 of the cache's rows, and the answers need 3,600 for 20 s."""
    tables = {
        "stand_in": {"batch_ms": 5, "device_gb": 46.47},
        "limits": {"cache_rows": 4000, "context_tokens": 800},
    }
    east = ring("east", "h1", 8)
    run = start(cluster.plan(east, **tables))
    answers = [run.send(completion(100, 500, seed=seed)) for seed in range(6)]
    run.streams(6)
    cluster.load(cluster.plan(east, model=cluster.model(2, 8), reload={"place_s": 10}, **tables))
    assert {(e.result().outcome, e.result().generation) for e in answers} == {("complete", 1)}
    assert run.ask(completion()).generation == 2
    run.judge()


def test_a_stage_reads_its_weights_again_if_an_idle_generation_shares_the_damaged_copy(
    cluster, start
):
    same = cluster.plan(ring("east", "h1", 8), stand_in=DEVICES)
    run = start(same)
    cluster.load(same, "--force", "--hold", "0%")
    files = Path(f"/proc/{run.stages(1)[0].pid}/fd").iterdir()
    with next(f for f in files if "ringserve-weights" in str(f.readlink())).open("r+b") as weights:
        weights.write(bytes(weights.seek(len(weights.read()) // 2)))
    assert run.ask(completion()).outcome == "complete"
    cluster.run("abort")
    run.judge()
    assert "weights were damaged" in cluster.logs(10_000)
