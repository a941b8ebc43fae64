"""On real processes, the weights and the plan that answer are those that the operator chose."""

from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from tests.faults.scenario import BRISK, completion

EAST, WEST, TYPO = ring("east", "h1", 12), ring("west", "h2", 12), ring("west", "typo", 12)
SOON = {"place_s": 6}


def plan(cluster, seed, *rings, **tables):
    return cluster.plan(*rings, model=cluster.model(seed), stand_in=BRISK, **tables)


def failure(cluster, *words):
    result = cluster.run(*words, check=False)
    assert result.returncode == 1, result
    return result.stderr


def answering(cluster, run):
    """The folder of the weights that answer."""
    generation = run.ask(completion(answer=2) | {"model": "m"}).generation
    return {row["generation"]: row["model"] for row in cluster.json("history")["loads"]}[generation]


def test_a_rollback_passes_over_unloaded_weights_and_other_models(cluster, start):
    run = start(plan(cluster, 1, EAST), "--spare-hosts", "h2")
    cluster.load(plan(cluster, 2, EAST))
    cluster.load(plan(cluster, 2, EAST, WEST))
    cluster.run("unload", 3)
    cluster.load(plan(cluster, 3, EAST))
    cluster.load(plan(cluster, 3, WEST, name="other"))
    cluster.run("unload", 5)
    assert "--model" in failure(cluster, "rollback")
    cluster.run("rollback", "--model", "m")
    assert answering(cluster, run) == str(cluster.model(1))


def test_the_rollback_of_a_canary_keeps_the_amendments_of_what_served(cluster, start):
    start(plan(cluster, 1, EAST, limits={"sessions": 2}))
    cluster.load(plan(cluster, 2, EAST))
    cluster.run("rollback")
    cluster.load(raised := plan(cluster, 1, EAST, limits={"sessions": 100}), "--amend")
    cluster.load(plan(cluster, 2, EAST), "--hold")
    cluster.run("rollback")
    assert cluster.json("check", raised)["differences"] == []


def test_a_canary_that_fails_answers_nobody(cluster, start):
    run = start(plan(cluster, 1, EAST))
    assert "typo" in failure(
        cluster, "load", plan(cluster, 2, EAST, TYPO, reload=SOON), "--hold", "100%"
    )
    assert answering(cluster, run) == str(cluster.model(1))


def test_a_canarys_failed_amendment_is_undone_whole(cluster, start):
    run = start(plan(cluster, 1, EAST))
    cluster.load(held := plan(cluster, 2, EAST), "--hold")
    wider = plan(cluster, 2, EAST, TYPO, reload=SOON, limits={"sessions": 2})
    assert "typo" in failure(cluster, "load", wider, "--amend")
    cluster.run("promote")
    assert answering(cluster, run) == str(cluster.model(2))
    assert "typo" in failure(cluster, "load", wider, "--amend")
    assert cluster.json("check", held)["differences"] == []


def test_a_load_after_a_replace_puts_the_stages_where_its_plan_says(cluster, start):
    start(first := plan(cluster, 1, EAST), "--spare-hosts", "h2")
    cluster.run("replace", "h1", "--with", "h2")
    cluster.load(first)
    assert [stage.host for stage in cluster.stages()] == ["h1"]


def test_an_amendment_that_another_overtakes_fails(cluster, start):
    start(first := plan(cluster, 1, EAST))
    adding = cluster.spawn(cluster.argv("load", plan(cluster, 1, EAST, TYPO), "--amend"))
    wait_for(lambda: len(cluster.json("status")["rings"]) == 2, "the added ring")
    cluster.load(first, "--amend")
    assert "has another plan now" in adding.communicate()[1] and adding.returncode == 1


def test_a_canary_hides_no_outage_from_check_or_status(cluster, start):
    start(plan(cluster, 1, EAST), "--spare-hosts", "h2")
    cluster.load(plan(cluster, 2, WEST), "--hold")
    assert cluster.json("check", plan(cluster, 3, EAST, reload={"strategy": "swap"}))["outage"]
    cluster.run("drain", "--host", "h1", "--force")
    assert cluster.run("status", "--check", check=False).returncode == 4
