"""Promise 4 with too little cache, and with a link that breaks, on both back ends."""

import time

import pytest

from ringserve.proof.plans import ring
from ringserve.proof.watch import settle, usage
from tests.backends.models import tiny_model
from tests.faults.scenario import completion

THREE = ring("east", "h1 h2 h3", 3)
SMALL = {"cache_rows": 2048, "queue_s": 600}


@pytest.fixture(params=["stand-in", "llama"])
def model(request, cluster):
    """Keywords for a plan."""
    if request.param == "stand-in":
        return {"stand_in": {"batch_ms": 1}}
    folder = tiny_model(cluster.root / "tiny", max_position_embeddings=4096)
    return {"model": folder}


def repeated_rows(cluster):
    report = usage(cluster)
    assert report.complete
    return sum(stage.repeated_rows for stage in report.stages)


def test_answers_that_outgrow_the_cache_pause_and_finish(cluster, start):
    run = start(cluster.plan(THREE, stand_in={"batch_ms": 1}, limits=SMALL))
    # Short answers teach the head to expect more of them.
    for number in range(40):
        run.ask(completion(5, 1900, seed=number, ignore_eos=False, stop=["a", "e", "i", "o"]))
    bodies = [completion(40, 1500, seed=100 + n, ignore_eos=False) for n in range(36)]
    answers = [run.send(body) for body in bodies]
    assert {answer.result().outcome for answer in answers} == {"complete"}
    assert repeated_rows(cluster), "no answer was preempted"
    run.judge()
    run.assert_exact_usage(layers=3)


def test_a_link_that_is_reset_costs_no_stream_more_than_a_block(cluster, start, model):
    run = start(cluster.plan(THREE, **model))
    relay = cluster.relay("h2")
    settle(cluster)
    answers = [run.send(completion(10, 400, seed=n) | {"seed": n}) for n in range(8)]
    run.streams(8)
    with cluster.cut("h2", "in"):  # So that the reset finds a batch on the link, and loses it.
        time.sleep(0.2)
        assert relay.reset()
    assert {answer.result().outcome for answer in answers} == {"complete"}
    assert 0 < repeated_rows(cluster) <= 8 * 16 * 3 * 2
    run.judge()
    run.assert_exact_usage(layers=3)
