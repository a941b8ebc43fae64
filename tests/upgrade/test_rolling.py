"""`deploy upgrade` from the last release to this one and back, under load."""

import json
import sys
from dataclasses import replace
from itertools import pairwise
from pathlib import Path

import pytest

from ringserve.backends.features import RULES
from ringserve.proof.history import Fault
from ringserve.proof.local import HANG_S, wait_for
from ringserve.proof.plans import ring
from tests.backends.models import tiny_model
from tests.faults.scenario import BRISK, COUNTABLE, UNEVEN, completion, http_status
from tests.upgrade.machines import THIS, Deployed, last_release, relabelled

TENANT = "first-tenant"


@pytest.fixture
def start(cluster):
    made = []

    def start(release, plan, **roles):
        made.append(Deployed(cluster, release, plan, **{"loader": ["ctl"], **roles}))
        return made[-1]

    yield start
    for each in made:
        each.close()


def finish(command, status=0):
    said = "".join(command.communicate(timeout=HANG_S))
    assert command.returncode == status, said
    return said


def read_until(command, words):
    said = ""
    while words not in said:
        line = command.stderr.readline()
        assert line, said
        said += line


def test_with_two_rings_no_request_fails_in_an_upgrade_with_deaths_and_a_way_back(cluster, start):
    last, rings = last_release(), (ring("east", "h1 h2", 12), ring("west", "h3 h4", 12))
    plan = cluster.plan(*rings, stand_in=BRISK)
    run = start(last, plan, agent=["h1", "h2", "h3", "h4"], gateway=["gw1", "gw2"])
    run.load_up(16, replace(COUNTABLE, keyed=UNEVEN.keyed, resent=0.3))

    # Half way, a host does not come back.
    run.held.add("h2")
    command = run.upgrade(THIS, "--patience-s", 20)
    read_until(command, "installing agents h1, h2")
    cluster.kill("h2", whole_host=True)
    assert "no contact on" in (said := finish(command, 1)) and "with agent h2" in said
    new, old = dict.fromkeys(("loader", "gw1", "gw2", "h1"), THIS.version), last.version
    assert run.versions() == new | {"h2": "", "h3": old, "h4": old}
    run.answers()

    read_until(command := run.upgrade(last), "installing agents h1, h2")
    run.held.clear()
    finish(command)
    assert set(run.versions().values()) == {old}
    run.answers()

    # This time the loader dies, and then the command, while a ring is drained.
    cluster.command = THIS.command
    command = run.upgrade(THIS)
    read_until(command, f"healthy on {THIS.version}: gateway gw1")
    run.held.add("ctl")  # Or `kill` might wait for its successor to die.
    cluster.kill("ctl")
    run.held.clear()
    read_until(command, "installing agents h3, h4")
    command.kill()
    finish(run.upgrade(THIS))
    assert set(run.versions().values()) == {THIS.version}
    assert not any(each["drained"] for each in cluster.json("status")["rings"])
    run.answers()
    run.judge()
    run.assert_exact_usage()


def test_with_one_ring_no_stream_is_lost(cluster, start, record_property):
    last, east = last_release(), ring("east", "h1 h2 h3", 12, standby="h4")
    plan = cluster.plan(east, stand_in=BRISK)
    run = start(last, plan, agent=["h1", "h2", "h3", "h4"], gateway=["h1", "ctl"])
    run.load_up(8, COUNTABLE)
    for release in (THIS, last):
        stages, command = run.stages(), run.upgrade(release)
        read_until(command, f"healthy on {release.version}: gateway h1")
        long = [completion(answer=400, seed=f"{release.version} {n}") for n in range(4)]
        streams = [run.send(body, tenant=TENANT) for body in long]
        assert "will pause" in finish(command)
        assert {each.result().outcome for each in streams} == {"complete"}
        assert set(run.versions().values()) == {release.version}
        assert not {*stages} & {*run.stages()}
        restarts = [e.at for e in cluster.history if isinstance(e, Fault) and e.name == "h2"]
        assert all(e.result().at < restarts[-1] < e.result().ended_at for e in streams)
        gaps = (b.at - a.at for e in streams for a, b in pairwise(e.result().chunks))
        record_property(f"longest pause on the way to {release.version}, s", round(max(gaps), 1))
    run.judge()
    run.assert_exact_usage()


@pytest.mark.skipif(not Path(sys.prefix, "bin/etcd").exists(), reason="needs etcd")
def test_three_loaders_and_their_store_are_upgraded_while_keys_are_bound(cluster, start):
    last, three = last_release(), ["c1", "c2", "c3"]
    plan = cluster.plan(ring("east", "h1", 12), ring("west", "h2", 12), stand_in=BRISK)
    run = start(last, plan, store=three, loader=three, agent=["h1", "h2"], gateway=["h1", "h2"])
    run.load_up(6, replace(COUNTABLE, keyed=0.5))
    finish(run.upgrade(THIS))
    assert set(run.versions().values()) == {THIS.version}
    run.answers()
    run.judge()
    run.assert_exact_usage()


def test_a_release_with_other_rules_lets_answers_finish_and_loads_again(cluster, start):
    tiny_model(model := cluster.root / "tiny")
    layers = json.loads((model / "config.json").read_text())["num_hidden_layers"]
    plan = cluster.plan(ring("east", "h1 h2", layers), model=model)
    run = start(THIS, plan, agent=["h1", "h2"], gateway=["gw1"])
    run.traffic.start_clients(2, replace(COUNTABLE, prompt=2, resent=0))
    run.answers(5, generation=1)
    assert "will be loaded again" in finish(run.upgrade(relabelled(RULES + 1)))
    run.answers(5, generation=2)
    run.traffic.finish()
    assert {each.outcome for each in run.traffic.exchanges if each.chunks} == {"complete"}
    assert not run.crashes()


def test_a_mixed_ring_never_serves_and_a_standby_of_another_release_is_unfit(cluster):
    plan = cluster.plan(ring("east", "h1 h2", 12, standby="h3"))
    cluster.up(plan)
    later = relabelled()

    def restart(host):
        node = cluster.node(host)
        node.argv = [*later.command, *node.argv[node.argv.index("agent") :]]
        cluster.restart(node)

    def says(kind):
        problems = cluster.json("status")["problems"]
        return any(
            each["kind"] == kind and "must run one release" in each["text"] for each in problems
        )

    restart("h3")
    wait_for(lambda: says("standby_unfit"), "the standby to be named")
    restart("h2")
    wait_for(lambda: says("ring_broken"), "the ring to be named")
    assert later.version in cluster.run("status").stdout
    assert http_status(f"{cluster.gateways[0]}/health") == 503
    restart("h1")
    wait_for(lambda: set(cluster.problems()) == {"versions_differ"}, "the ring to serve")
    assert "its memory was kept" in cluster.logs(1000)
