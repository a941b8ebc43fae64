"""Promises 1 and 3 through reloads: good ones, bad ones, and ones that overtake each other."""

import shutil
import time
from dataclasses import replace

import pytest

from ringserve.backends.stand_in.weights import read_tensors
from ringserve.proof.history import LoadCommand, now
from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from ringserve.weights.pinning import read_plan
from tests.faults.scenario import (
    BRISK,
    EAST,
    LEISURELY,
    STREAMS,
    TWELVE,
    WEST,
    completion,
    in_background,
    never_whole,
)
from tests.weights.sources import copies, error_of_load, rot

RETIRED = ("generation_retired",)
NOTHING_LOADED = (*RETIRED, "no_ring", "model_not_found")


def test_800_streams_cross_a_reload_with_none_failed(cluster, start):
    run = start(cluster.plan(TWELVE, stand_in=LEISURELY))
    run.traffic.start_clients(900, STREAMS)
    run.streams(800)
    load = cluster.load(cluster.plan(TWELVE, model=cluster.model(2), stand_in=LEISURELY))
    run.answers(100, generation=2)
    run.judge()
    during = [e for e in run.traffic.exchanges if e.at < load.ended_at and e.ended_at > load.at]
    assert sum(e.generation == 1 for e in during) >= 800
    assert sum(e.generation == 2 for e in during) > 0
    assert [(s.generation, s.index) for s in cluster.stages()] == [(2, i) for i in range(12)]


@pytest.mark.parametrize("strategy", ["overlap", "swap"])
def test_two_rings_reload_with_none_failed(cluster, start, strategy):
    tables = {"stand_in": BRISK | {"load_s": 1}, "reload": {"strategy": strategy}}
    run = start(cluster.plan(EAST, WEST, **tables), "--gateways", 2, tenants=["a", "b"])
    run.load_up()
    cluster.load(cluster.plan(EAST, WEST, model=cluster.model(2), **tables))
    run.answers(generation=2)
    run.judge()
    shared_a_place = any(
        len({(s.ring, s.index) for s in event.stages}) < len(event.stages)
        for event in run.process_lists()
    )
    assert shared_a_place == (strategy == "overlap")


@pytest.mark.parametrize("frozen", [False, True], ids=["healthy", "host-frozen"])
def test_an_old_cache_never_meets_new_weights(cluster, start, frozen):
    run = start(cluster.plan(EAST))
    body = completion(2000, 8)
    cold, warm = run.ask(body), run.ask(body)
    assert (cold.tokens[1], warm.tokens[1] > 1900) == (0, True)
    new = cluster.plan(EAST, model=cluster.model(2))
    if frozen:
        with cluster.paused("h2"):
            cluster.load(new, "--no-wait")
            time.sleep(5)
    cluster.load(new)
    again = run.ask(body)
    assert (again.generation, again.tokens[1]) == (2, 0)
    assert again.text != cold.text
    run.judge()


def test_loading_a_then_b_then_a_makes_three_generations(cluster, start):
    a, b = (cluster.plan(EAST, model=cluster.model(seed), stand_in=BRISK) for seed in (1, 2))
    run = start(a)
    run.load_up()
    answers = [run.ask(completion())]
    for plan in (b, a):
        cluster.load(plan)
        answers.append(run.ask(completion()))
    assert [each.generation for each in answers] == [1, 2, 3]
    assert answers[0].text == answers[2].text != answers[1].text
    run.judge()


def test_new_weights_under_the_same_path_are_a_new_generation(cluster, start):
    folder = shutil.copytree(cluster.model(1), cluster.root / "current")
    plan = cluster.plan(EAST, model=folder, stand_in=BRISK)
    run = start(replace(plan, model=cluster.model(1)))
    run.load_up()
    shutil.copytree(cluster.model(2), folder, dirs_exist_ok=True)
    run.answers(generation=1)
    assert cluster.load(replace(plan, model=cluster.model(2))).generation == 2
    run.answers(generation=2)
    run.judge()


def test_a_stage_that_restarts_on_other_bytes_never_serves(cluster, start):
    folder = shutil.copytree(cluster.model(1), cluster.root / "current")
    run = start(replace(cluster.plan(EAST, model=folder, stand_in=BRISK), model=cluster.model(1)))
    run.load_up()
    for weights in copies(cluster, folder):
        shutil.copy(cluster.model(2) / weights.name, weights)
    run.kill_with_memory(run.stages(1, "h2")[0])
    wait_for(lambda: "layers.6" in cluster.json("status")["stages"][2]["error"], "the refusal")
    wait_for(lambda: run.health() == 503, "the head's grace of 0.75 s to end", 5)
    shutil.copytree(cluster.model(1), folder, dirs_exist_ok=True)
    run.answers(generation=1)
    run.judge(may_fail=["no_ring"])


@pytest.mark.parametrize("strategy", ["overlap", "swap"])
def test_a_host_with_missing_cut_or_different_weights_fails_the_load_by_name(
    cluster, start, strategy
):
    tables = {"stand_in": BRISK, "reload": {"strategy": strategy}}
    run = start(cluster.plan(EAST, **tables))
    root = cluster.root / "root-of-h2"
    shutil.copytree(cluster.model(1), root / cluster.model(1).name)
    cluster.node("h2").argv += ["--model-root", str(root)]
    cluster.restart("h2")
    run.load_up()
    serving = cluster.stages()
    for seed, damage in enumerate(["missing", "cut", "different"], start=2):
        model = shutil.copytree(cluster.model(seed), cluster.root / damage)
        plan = cluster.plan(EAST, model=model, **tables)
        read = read_plan(plan.path)
        if damage != "missing":
            copy = shutil.copytree(
                cluster.model(9) if damage == "different" else model, root / model.name
            )
        if damage == "cut":
            weights = copy / "model.safetensors"
            weights.write_bytes(weights.read_bytes()[:50_000])
        # The other hosts have their own layers, but nobody can give h2 all of its.
        whole = model / "model.safetensors"
        layer = read_tensors(model, ["layers.7"]).tobytes()
        rot(whole, whole.read_bytes().index(layer) + len(layer))
        error = error_of_load(cluster, *read)
        assert "h2" in error and model.name in error, damage
        run.answers(generation=1)
    run.judge()
    assert {each.generation for each in run.traffic.exchanges if each.chunks} == {1}
    assert cluster.stages() == serving


def test_a_swap_has_read_all_its_weights_before_the_old_ring_drains(cluster, start):
    tables = {"stand_in": BRISK | {"load_s": 2}, "reload": {"strategy": "swap"}}
    run = start(cluster.plan(EAST, **tables))
    long_answer = run.send(completion(answer=250))
    folder = shutil.copytree(cluster.model(2), cluster.root / "next")
    plan = replace(cluster.plan(EAST, model=folder, **tables), model=cluster.model(2))
    loading = in_background(cluster.load, plan)
    wait_for(lambda: run.state(1) == "draining", "the drain")
    for weights in copies(cluster, folder):
        weights.unlink()
    assert loading.result().complete
    assert (long_answer.result().outcome, long_answer.result().generation) == ("complete", 1)
    assert run.ask(completion()).generation == 2
    run.judge()


def test_a_rollback_takes_every_new_request_finishes_the_old_ones_and_keeps_the_hosts(
    cluster, start
):
    rings = ring("east", "h1 h2", 12, "h8"), ring("west", "h4", 12)
    tables = {"stand_in": BRISK, "reload": {"rings_at_a_time": 1}}
    good = cluster.plan(*rings, **tables)
    run = start(good, "--spare-hosts", "h7", "--gateways", 2)
    cluster.load(cluster.plan(*rings, model=cluster.model(2), **tables))
    assert not cluster.replace("h2", "h7").error
    run.load_up(30, replace(STREAMS, resent=0, keyed=0, next_turn=0.8))
    long_answer = run.send(completion(answer=250))
    at = now()
    assert cluster.json("rollback")["generation"] == 3
    today = ring("east", "h1 h7", 12, "h8"), rings[1]
    cluster.history.append(LoadCommand(at, now(), str(good.model), today, 3, True))
    run.judge()
    assert (long_answer.result().outcome, long_answer.result().generation) == ("complete", 2)
    assert {stage.host for stage in cluster.stages()} == {"h1", "h7", "h4"}
    for gateway in cluster.gateways:
        asked = [each for each in run.traffic.exchanges if each.gateway == gateway and each.chunks]
        serving_at = min(each.chunks[0].at for each in asked if each.generation == 3)
        assert {each.generation for each in asked if each.at > serving_at} == {3}


@pytest.mark.parametrize("phase", ["staging", "placing"])
def test_a_load_issued_during_another_supersedes_it(cluster, start, phase):
    run = start(cluster.plan(EAST, stand_in=BRISK))
    run.load_up()
    slow = cluster.plan(EAST, model=cluster.model(2), stand_in={"load_s": 600})
    waiting = in_background(
        cluster.load, slow if phase == "staging" else never_whole(cluster), check=False
    )
    wait_for(lambda: run.state(2) and len(run.stages(2)) == 4 * (phase == "placing"), phase)
    assert cluster.load(cluster.plan(EAST, model=cluster.model(3), stand_in=BRISK)).generation == 3
    assert waiting.result().error
    run.answers(generation=3)
    run.judge()


def test_unload_succeeds_in_every_state_any_number_of_times(cluster, start):
    run = start(cluster.plan(EAST, stand_in=BRISK))
    run.load_up()

    def unload(generation, state):
        wait_for(lambda: run.state(generation) == state, f"generation {generation} to be {state}")
        for _ in range(2):
            command = cluster.unload(generation)
            assert (command.error, command.unconfirmed_hosts) == ("", ())
            assert run.stages(generation) == []

    cluster.load(never_whole(cluster), "--no-wait")
    wait_for(lambda: run.stages(2), "a stage of the new load")
    unload(2, "placing")
    run.answers(generation=1)

    endless = run.send(completion(answer=30_000))
    run.answers(generation=1)
    cluster.load(cluster.plan(EAST, model=cluster.model(3), stand_in=BRISK), "--no-wait")
    unload(1, "draining")
    assert (endless.result().outcome, endless.result().error) == ("error", "generation_retired")
    unload(1, "retired")

    nowhere = ring("east", "h1 nowhere", 12)
    assert cluster.load(cluster.plan(nowhere, reload={"place_s": 1}), check=False).error
    assert run.state(4) == "failed"
    assert not cluster.unload(4).error
    run.answers(generation=3)
    unload(3, "serving")
    run.judge(may_fail=NOTHING_LOADED)
    assert cluster.stages() == []


def test_unload_names_hosts_that_are_down_and_they_stop_at_next_contact(
    cluster, start, record_property
):
    run = start(cluster.plan(EAST, stand_in=BRISK))
    run.load_up()
    cluster.kill("h3")
    with cluster.paused("h2"):
        assert sorted(cluster.unload(1).unconfirmed_hosts) == ["h2", "h3"]
        assert [stage.host for stage in cluster.stages()] == ["h2"]
    woke_at = now()
    wait_for(lambda: not cluster.stages(), "the woken host to stop its stage")
    record_property("seconds to stop (aim 1)", round(now() - woke_at, 2))
    cluster.restart("h3")
    run.judge(may_fail=NOTHING_LOADED)
    assert cluster.stages() == []


def test_unload_waits_for_a_loader_and_says_so(cluster, start):
    run = start(cluster.plan(EAST, stand_in=BRISK))
    assert run.ask(completion()).outcome == "complete"
    cluster.kill("loader")
    unload = cluster.spawn(cluster.argv("unload", 1))
    assert "loader" in unload.stderr.readline()
    assert unload.poll() is None
    cluster.restart("loader")
    assert unload.wait(120) == 0
    assert not cluster.unload(1).error
    run.judge()


def test_every_split_of_61_layers_equals_the_reference(cluster, start):
    splits = [[61], [60, 1], [1, 17, 3, 9, 2, 28, 1], [5, 1, 1, 9, 4, 7, 2, 13, 3, 6, 1, 9]]
    plans = [
        cluster.plan(ring("r", " ".join(f"h{i * 2 % 3}" for i in range(len(split))), split))
        for split in splits
    ]
    run = start(plans[0], "--spare-hosts", "h1,h2")
    answers = []
    for plan in plans:
        cluster.load(plan)
        answers.append(run.ask(completion(700, 40)))
    assert [each.generation for each in answers] == [1, 2, 3, 4]
    assert len({each.text for each in answers}) == 1
    run.judge()


def test_bad_plans_are_refused_by_name_before_anything_is_journaled(cluster, start):
    good = cluster.plan(ring("east", "h1 h2", 12))
    run = start(good)
    before = cluster.json("history")
    for old, new, named in [
        ('"6-11"', '"7-11"', ["east", "6"]),
        ('"6-11"', '"5-11"', ["east", "5"]),
        ('"6-11"', '"6-5"', ["east", "6-5"]),
        ('"6-11"', '"6-10"', ["east", "11"]),
        ('layers = "6', 'layer = "6', ["east", "layer"]),
    ]:
        bad = cluster.root / "bad.toml"
        bad.write_text(good.path.read_text().replace(old, new))
        done = cluster.run("load", bad, check=False)
        assert done.returncode and all(word in done.stderr for word in named), done.stderr
    assert cluster.json("history") == before
    assert run.ask(completion()).generation == 1
    run.judge()
