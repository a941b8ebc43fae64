"""A trainer's commands on real processes."""

import json

import httpx

from ringserve.proof.local import HANG_S, wait_for
from ringserve.proof.plans import ring
from tests.faults.endless import event_ids

EAST, WEST = ring("east", "h1", 2), ring("west", "h1", 2)
PACE = {"batch_ms": 20}


def label(cluster, *, stream):
    body = {"prompt": "Hi", "max_tokens": 2, "stream": stream}
    response = httpx.post(f"{cluster.gateways[0]}/v1/completions", json=body, timeout=HANG_S)
    return response.raise_for_status().headers.get("ringserve-label")


def test_labelled_weights_serve_beside_a_long_answer_and_a_rollback_brings_them_back(cluster):
    plans = [cluster.plan(EAST, model=cluster.model(n, 2), stand_in=PACE) for n in (1, 2, 3)]
    cluster.up(plans[0])
    assert label(cluster, stream=False) is None
    with event_ids(cluster.gateways[0]) as ids:
        next(ids)
        cluster.load(plans[1], "--until", "serving", "--label", "step 2")
        assert label(cluster, stream=False) == label(cluster, stream=True) == "step 2"
        waiting = cluster.spawn(cluster.argv("load", plans[1], "--json"))
        assert "already has" in waiting.stderr.readline()
        cluster.load(plans[2], "--next", "--until", "saved", "--label", "step 3")
        assert json.loads(waiting.communicate()[0]) == {"generation": 2, "superseded_by": 3}
        assert waiting.returncode == 0
        wait_for(lambda: "no room until" in cluster.json("status")["progress"], "the reason")
    wait_for(lambda: label(cluster, stream=True) == "step 3", "the newest weights")
    cluster.run("rollback")
    assert label(cluster, stream=False) == cluster.json("status")["loads"][-1]["label"] == "step 2"


def test_check_and_load_say_what_a_plan_would_undo(cluster):
    cluster.up(first := cluster.plan(EAST))
    wider = cluster.plan(EAST, WEST)
    assert "`load --amend` would make this change" in cluster.run("check", wider).stdout
    cluster.load(wider, "--amend")
    assert "needs --force, since it would drop ring west" in cluster.run("check", first).stdout
    assert "pass --force" in cluster.load(first, check=False).error
    assert cluster.load(first, "--force").generation == 2
