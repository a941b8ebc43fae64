"""An operator's changes, on real processes under traffic, with every answer checked."""

from collections import Counter
from contextlib import closing
from dataclasses import replace

import pytest

from ringserve.proof.history import LoadCommand, now
from ringserve.proof.local import wait_for
from ringserve.proof.mix import Mix
from ringserve.proof.plans import ring
from ringserve.proof.trial import Trial

EAST, WEST, NORTH = ring("east", "h1 h2", 12), ring("west", "h3 h4", 12), ring("north", "h5", 12)
# A resend is rightly refused once its generation has gone, and these tests allow no refusal.
MIX = replace(Mix(), resent=0, hung_up=0)


def plan(cluster, seed, *rings, **tables):
    model = cluster.model(seed)
    return cluster.plan(*rings or (EAST, WEST), model=model, stand_in={"batch_ms": 2}, **tables)


@pytest.fixture
def trial(cluster):
    options = "--gateways", 2, "--spare-hosts", "h5"
    with closing(Trial(cluster, plan(cluster, 1), *options)) as trial:
        trial.traffic.start_clients(16, MIX)
        yield trial


def answers(trial, count=40):
    """The generations of the next requests."""
    since = now()

    def later():
        return [each for each in list(trial.traffic.exchanges) if each.at > since]

    wait_for(lambda: len(later()) >= count, "answers")
    return Counter(each.generation for each in later())


def conclude(trial):
    verdict = trial.conclude()
    assert not verdict.violations, str(verdict)
    assert [each for each in trial.traffic.exchanges if each.outcome != "complete"] == []


def running(cluster):
    return {(stage.generation, stage.ring) for stage in cluster.stages()}


def test_canaries_are_aborted_promoted_and_rolled_back_with_no_failed_request(cluster, trial):
    first = cluster.history[0]
    assert cluster.load(plan(cluster, 2), "--hold", "0%").generation == 2
    assert set(answers(trial)) == {1}
    cluster.run("promote", "--share", "50%")
    assert set(answers(trial, 80)) == {1, 2}
    cluster.run("abort", "--reason", "worse answers")
    assert running(cluster) == {(1, "east"), (1, "west")}

    cluster.load(plan(cluster, 3), "--hold", "10%")
    assert "not 1" in cluster.run("promote", "--if-generation", 1, check=False).stderr
    cluster.run("promote", "--if-generation", 3)
    assert set(answers(trial)) == {3}

    at = now()
    assert cluster.json("rollback") == {"generation": 4}
    cluster.history.append(LoadCommand(at, now(), first.model, first.rings, 4, True))
    assert set(answers(trial)) == {4}
    history = cluster.run("history").stdout
    assert "worse answers" in history
    assert "rollback to generation 1" in history
    conclude(trial)


def test_a_host_is_drained_rebooted_and_put_back_with_no_failed_request(cluster, trial):
    cluster.run("drain", "--host", "h2")
    assert "no ring" in cluster.run("drain", "--ring", "west", check=False).stderr
    cluster.kill("h2", whole_host=True)
    answers(trial)
    assert cluster.json("status")["problems"] == []
    cluster.restart("h2")
    cluster.run("undrain", "--host", "h2")
    wait_for(lambda: all(r["healthy"] for r in cluster.json("status")["rings"]), "the ring")
    cluster.run("drain", "--ring", "west")
    assert set(answers(trial)) == {1}
    cluster.run("undrain", "--ring", "west")
    conclude(trial)


def test_an_amendment_replaces_a_ring_and_leaves_the_other_untouched(cluster, trial):
    east = [stage for stage in cluster.stages() if stage.ring == "east"]
    amended = plan(cluster, 1, EAST, NORTH, limits={"queue_s": 20})
    assert cluster.load(amended, "--amend").generation == 1
    assert running(cluster) == {(1, "east"), (1, "north")}
    assert [stage for stage in cluster.stages() if stage.ring == "east"] == east
    refused = cluster.run("load", plan(cluster, 2, EAST, NORTH), "--amend", check=False)
    assert "cannot change the weights" in refused.stderr
    answers(trial)
    conclude(trial)


@pytest.mark.parametrize("strategy", ["overlap", "swap"])
def test_a_rollout_goes_on_without_a_dead_ring_and_places_it_later(cluster, trial, strategy):
    reload = {"strategy": strategy, "rings_at_a_time": 1}
    cluster.load(plan(cluster, 2, EAST, WEST, NORTH, reload=reload))
    cluster.kill("h1", whole_host=True)
    last = plan(cluster, 3, EAST, WEST, NORTH, reload=reload | {"dead_rings": 1})
    assert "no contact" in cluster.run("check", last, "--hosts", check=False).stdout
    cluster.load(last)
    assert {generation for generation, _ in running(cluster)} == {3}
    assert set(answers(trial)) == {3}
    cluster.restart("h1")
    conclude(trial)
    assert running(cluster) == {(3, "east"), (3, "west"), (3, "north")}
