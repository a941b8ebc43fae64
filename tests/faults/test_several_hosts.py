"""A ring loses more than one host, or one under long contexts. Every answer is checked."""

from ringserve.proof.history import now
from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from tests.faults.scenario import BRISK, ONCE, completion

PATIENT = {"lost_s": 5}
"""So that a busy machine does not spend a standby before the test's own fault."""


def plan(cluster, standby):
    return cluster.plan(ring("east", "h1 h2 h3", 12, standby), stand_in=BRISK, limits=PATIENT)


def moves(cluster):
    return [event["detail"] for event in cluster.json("status")["moves"]]


def test_two_standbys_take_over_from_a_rack_in_one_move(cluster, start):
    run = start(plan(cluster, "h7 h8"))
    run.load_up(12, ONCE)
    killed_at = now()
    for host in "h1", "h2":
        cluster.kill(host, whole_host=True)
    wait_for(lambda: moves(cluster), "the move")
    run.answers()
    assert run.across(killed_at)
    status = cluster.json("status")
    [move] = status["moves"]
    assert move["detail"] == "ring east from h1 to h7, from h2 to h8, as placement 1"
    assert (move["by"], move["reason"]) == ("loader", "h1: no contact; h2: no contact")
    assert "retired" not in str(status)
    for host in "h1", "h2":
        cluster.restart(host)
    run.judge()
    run.assert_exact_usage()


def test_a_host_that_has_just_returned_takes_over_from_a_second_lost_one(cluster, start):
    east = ring("east", "h1 h2 h3", 12, "h7")
    run = start(cluster.plan(east, stand_in=BRISK, limits=PATIENT | {"spare_after_s": 3600}))
    run.load_up(12, ONCE)
    cluster.kill("h2", whole_host=True)
    wait_for(lambda: moves(cluster), "the first move")
    cluster.restart("h2")
    run.answers()
    killed_at = now()
    cluster.kill("h3", whole_host=True)
    wait_for(lambda: moves(cluster)[1:], "the second move")
    run.answers()
    assert run.across(killed_at)
    assert moves(cluster)[1:] == ["ring east from h3 to h2, as placement 2"]
    cluster.restart("h3")
    run.judge()
    run.assert_exact_usage()


def test_a_host_that_is_lost_under_long_contexts_loses_no_stream(cluster, start):
    east, limits = ring("east", "h1 h2 h3", 12, "h7"), PATIENT | {"mirror_rows": 8000}
    run = start(cluster.plan(east, stand_in=BRISK, limits=limits))
    answers = []
    for seed in range(2):
        answers.append(run.send(completion(10_000, 500, seed=seed)))
        run.streams(1)
    killed_at = now()
    cluster.kill("h2", whole_host=True)
    assert [answer.result().outcome for answer in answers] == ["complete"] * 2
    assert run.across(killed_at) and len(moves(cluster)) == 1
    cluster.restart("h2")
    run.judge()
    run.assert_exact_usage()
