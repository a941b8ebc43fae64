"""Several models in one cluster, and rings that come and go, on real processes."""

import json
import urllib.request

import pytest

from ringserve.proof.plans import ring
from tests.faults.scenario import BRISK, completion

EAST, WEST = ring("east", "h1 h2", 12), ring("west", "h3", 12)


def plan(cluster, name, seed, *rings, **tables):
    return cluster.plan(*rings, name=name, model=cluster.model(seed), stand_in=BRISK, **tables)


def refusal(cluster, *words):
    result = cluster.run(*words, check=False)
    assert result.returncode == 1, result
    return result.stderr


def answered_by(run, *models):
    return [run.ask(completion(answer=4) | {"model": name}).generation for name in models]


def test_two_models_serve_side_by_side_each_with_its_own_loads_and_bills(cluster, start):
    run = start(plan(cluster, "m", 1, EAST), "--spare-hosts", "h3")
    run.load_up(6)
    cluster.load(plan(cluster, "small", 2, ring("east", "h3", 12)))
    assert answered_by(run, "m", "small", None) == [1, 2, 1]
    with urllib.request.urlopen(f"{cluster.gateways[0]}/v1/models") as listing:
        assert [each["id"] for each in json.load(listing)["data"]] == ["m", "small"]

    cluster.load(plan(cluster, "small", 3, ring("east", "h3", 12)))
    for words in ["rollback"], ["promote"], ["drain", "--ring", "east"]:
        assert "--model" in refusal(cluster, *words)
    assert cluster.json("rollback", "--model", "small", "--if-generation", 3)["generation"] == 4
    assert answered_by(run, "m", "small") == [1, 4]
    cluster.run("drain", "--ring", "east", "--model", "small", "--force")
    assert answered_by(run, "m") == [1]

    cluster.run("unload", 4)
    assert run.ask(completion() | {"model": "small"}).status == 404
    run.traffic.finish()
    lines = cluster.json("usage")["stages"]
    assert {(line["generation"], line["model"]) for line in lines} >= {(1, "m"), (2, "small")}
    assert set(run.failures()) == {("refused", "model_not_found")}


def test_commands_say_which_of_several_models_they_mean(cluster, start):
    start(plan(cluster, "m", 1, EAST), "--spare-hosts", "h3")
    cluster.load(plan(cluster, "small", 2, WEST))
    chat = "chat", "hello", "--seed", 1, "--max-tokens", 8
    oldest, m, small = (
        cluster.run(*chat, *words).stdout for words in ([], ["--model", "m"], ["--model", "small"])
    )
    assert oldest == m != small
    load = (
        "--sessions",
        2,
        "--prompt-tokens",
        4,
        "--answer-tokens",
        4,
        "--warm",
        0,
        "--window",
        1,
    )
    where = "--url", cluster.gateways[0], "--model", "small", "--weights", f"2={cluster.model(2)}"
    cluster.run("bench", "streams", *load, *where)

    third = plan(cluster, "third", 3, EAST).path
    assert "--beside or --replace" in cluster.json("check", third)["advice"][0]
    assert cluster.json("check", third, "--replace")["outage"] is None

    cluster.run("load", plan(cluster, "m", 3, EAST).path, "--hold")
    for command in "promote", "abort":
        assert "generation 3 is of model 'm'" in refusal(cluster, command, 3, "--model", "small")


def test_a_new_name_on_a_model_s_hosts_must_say_whether_that_one_stays(cluster, start):
    run = start(plan(cluster, "m", 1, EAST))
    other = plan(cluster, "other", 2, EAST).path
    why = refusal(cluster, "load", other)
    assert all(word in why for word in ("'m' uses host h1", "--beside", "--replace"))

    assert cluster.json("load", other, "--beside")["generation"] == 2
    assert answered_by(run, "m", "other") == [1, 2]
    assert cluster.json("load", plan(cluster, "other", 3, EAST).path)["generation"] == 3
    cluster.run("unload", 3)

    assert cluster.json("load", other, "--replace")["generation"] == 4
    assert answered_by(run, "m", "other", None) == [None, 4, 4]
    assert cluster.json("rollback")["generation"] == 5
    assert answered_by(run, "m", "other") == [5, None]


def test_a_removed_ring_comes_back_under_its_name_and_promote_keeps_the_fleet(cluster, start):
    both = plan(cluster, "m", 1, EAST, WEST)
    run = start(both)
    run.load_up(6)
    for each in plan(cluster, "m", 1, EAST), both:
        assert cluster.json("load", each.path, "--amend")["generation"] == 1
    status = cluster.json("status")
    assert [row["ring"] for row in status["rings"]] == ["east", "west"]
    assert {stage.ring for stage in cluster.stages()} == {"east", "west"}
    cluster.run("drain", "--ring", "east")
    assert answered_by(run, "m") == [1]
    cluster.run("undrain", "--ring", "east")
    assert {line["ring"] for line in cluster.json("usage")["stages"]} == {"east", "west"}
    assert not [log for log in cluster.folder.rglob("node.log") if "west~" in log.read_text()]

    cluster.run("load", plan(cluster, "m", 2, EAST).path, "--hold")
    assert "1 of today's 2 rings, so 1 would go" in refusal(cluster, "promote")
    assert cluster.json("promote", "--force")["generation"] == 2
    assert answered_by(run, "m") == [2]
    run.traffic.finish()
    assert not run.failures()


@pytest.mark.parametrize("strategy", ["overlap", "swap"])
def test_a_load_that_fails_part_way_returns_wholly_to_what_served(cluster, start, strategy):
    run = start(plan(cluster, "m", 1, EAST, WEST))
    run.load_up(6)
    reload = {"strategy": strategy, "rings_at_a_time": 1, "place_s": 5}
    typo = plan(cluster, "m", 2, EAST, ring("west", "h3 h33", 12), reload=reload)
    result = cluster.run("load", typo.path, "--json", check=False)
    failure = json.loads(result.stdout)
    assert "h33" in failure["error"] and (failure["generation"], failure["restored_as"]) == (2, 1)
    rings = cluster.json("status")["rings"]
    assert sorted((r["generation"], r["ring"], r["state"]) for r in rings) == [
        (1, "east", "serving"),
        (1, "west", "serving"),
    ]
    assert cluster.json("rollback")["generation"] == 1, "the loader has rolled back already"
    run.traffic.finish()
    assert not run.failures()


def test_up_names_every_model_that_it_resumes_and_no_canary(cluster):
    first = plan(cluster, "m", 1, EAST)
    cluster.up(first, "--spare-hosts", "h3")
    cluster.load(plan(cluster, "small", 2, WEST))
    cluster.run("load", plan(cluster, "m", 3, EAST).path, "--hold")
    cluster.down()
    told = cluster.spawn(cluster.argv("up", first, "--port", 0)).stdout
    assert told.readline().startswith("Generation 1 of m is serving at")
    assert told.readline() == "So is generation 2 of small.\n"
