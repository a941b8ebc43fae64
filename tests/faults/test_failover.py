"""Promises 4 and 5 when a stage, an agent or a whole host dies."""

import signal
import time
from dataclasses import replace

import pytest

from ringserve.proof.history import now
from ringserve.proof.local import wait_for
from ringserve.proof.watch import usage
from ringserve.protocol.plan.schema import Reload
from tests.faults.scenario import BRISK, EAST, ONCE, STREAMS, WEST, completion
from tests.gateway.wire import metric

LONG = replace(ONCE, answer=50, sigma=0.4)
VICTIMS = [
    ("stage", "h1"),
    ("stage", "h2"),
    ("stage", "h3"),
    ("agent", "h1"),
    ("agent", "h2"),
    ("host", "h1"),
    ("host", "h3"),
]


def kill(run, what, host):
    if what == "stage":
        run.cluster.signal_stage(run.stages(1, host)[0])
    else:
        run.cluster.kill(host, whole_host=what == "host")
    return now()


@pytest.mark.parametrize(("what", "host"), VICTIMS)
def test_on_two_rings_a_death_loses_no_stream_and_no_row(
    cluster, start, record_property, what, host
):
    """The rings are split differently, so rows must be matched by layer."""
    run = start(cluster.plan(EAST, WEST, stand_in=BRISK | {"load_s": 2}), "--gateways", 2)
    run.load_up(60, LONG)
    killed_at = kill(run, what, host)
    run.answers(40)
    run.traffic.finish()
    if what != "stage":
        cluster.restart(host)
    run.judge()
    report = run.assert_exact_usage()
    assert report.complete
    assert any(stage.repeated_rows for stage in report.stages), "no stream was replayed"
    record_property("longest gap in seconds", round(run.longest_gap(killed_at), 2))


@pytest.mark.parametrize("pause_s", [0.8, 1.5])
@pytest.mark.parametrize("host", ["h1", "h2"], ids=["head", "middle"])
def test_a_ring_that_wakes_after_an_early_replay_repeats_no_token_and_no_bill(
    cluster, start, host, pause_s
):
    """The pause is within the lease, so the ring goes on with the sessions that have left it."""
    plan = cluster.plan(EAST, WEST, stand_in=BRISK, limits={"lease_s": 10})
    run = start(plan, "--gateways", 2)
    run.load_up(60, LONG)
    left_early = "ringserve_gateway_rings_left_early_total"
    with cluster.paused(host):
        time.sleep(pause_s)
        # A head whose last report was idle is left after up to 0.9 s, by the gateways' ticks.
        wait_for(lambda: any(metric(url, left_early) for url in cluster.gateways), "a replay", 1)
    run.answers(40)
    run.traffic.finish()
    run.judge()
    report = run.assert_exact_usage()
    assert report.complete
    assert any(stage.repeated_rows for stage in report.stages), "no stream was replayed"


@pytest.mark.parametrize(("what", "host"), [("stage", "h2"), ("agent", "h1"), ("host", "h3")])
def test_on_one_ring_streams_resume_when_the_stage_is_back(cluster, start, what, host):
    run = start(cluster.plan(EAST, stand_in=BRISK | {"load_s": 3}))
    run.load_up(40, LONG)
    if what == "stage":
        run.kill_with_memory(run.stages(1, host)[0])
    killed_at = now() if what == "stage" else kill(run, what, host)
    wait_for(lambda: run.health() == 503, "/health to fail")
    if what != "stage":
        cluster.restart(host)
    run.answers()
    run.judge()
    assert len(run.across(killed_at + 2)) >= 5
    assert run.assert_exact_usage().complete


def test_with_no_ring_left_requests_end_in_an_error_within_the_stated_time(
    cluster, start, record_property
):
    run = start(cluster.plan(EAST, stand_in=BRISK, limits={"stall_s": 5, "queue_s": 5}))
    under_way = [run.send(completion(answer=5000, seed=n, stream=n > 0)) for n in range(5)]
    run.streams(4)
    killed_at = kill(run, "host", "h2")
    late = run.send(completion(seed=9))
    endings = [each.result() for each in [*under_way, late]]
    assert [e.outcome for e in endings] == [
        "refused",
        "error",
        "error",
        "error",
        "error",
        "refused",
    ]
    # Busy cores allow only a loose bound. `test_stated_waits.py` has the exact one.
    waited_s = max(e.ended_at for e in endings) - killed_at
    assert waited_s < 5 + Reload().place_s
    record_property("seconds (aim 5)", round(waited_s, 2))
    cluster.restart("h2")
    run.judge(may_fail=["stalled", "no_ring"])


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "stopped"])
def test_a_ring_with_a_dead_stage_is_not_healthy_on_paper(cluster, start, record_property, number):
    run = start(cluster.plan(EAST, WEST, stand_in=BRISK | {"load_s": 8}))
    run.traffic.start_clients(55, STREAMS)
    run.streams(50)
    (victim,) = run.stages(1, "h2")
    if number == signal.SIGKILL:
        run.kill_with_memory(victim)
    else:
        cluster.signal_stage(victim, number)
    struck_at = now()

    def named():
        status = cluster.json("status")
        unwell = [(s["ring"], s["index"]) for s in status["stages"] if s["state"] in BAD_STATES]
        return unwell == [("east", 2)]

    wait_for(named, "status to name the stage")
    record_property("seconds until named", round(now() - struck_at, 2))
    fresh = [run.send(completion(answer=3, seed=n)) for n in range(8)]
    for exchange in (each.result() for each in fresh[:3]):
        rings = {stage.ring for stage in usage(cluster, exchange.completion).stages if stage.rows}
        assert rings == {"west"}
    assert run.health() == 200
    if number == signal.SIGSTOP:
        cluster.signal_stage(victim, signal.SIGCONT)
    run.judge()


BAD_STATES = ("starting", "hung", "failed", "stopping")


def test_streamed_usage_agrees_with_unstreamed_even_across_a_replay(cluster, start):
    run = start(cluster.plan(EAST, stand_in=BRISK))
    running = {"stream_options": {"include_usage": True, "continuous_usage_stats": True}}
    bodies = [completion(3000, 80, stream=False), completion(3000, 80)]
    bodies.append(completion(3000, 80, **running))
    calm = [run.ask(body) for body in bodies]
    sent = [run.send(body) for body in bodies]
    run.streams(2)
    time.sleep(0.3)
    killed_at = kill(run, "stage", "h2")
    replayed = [each.result() for each in sent]
    assert all(each.ended_at > killed_at for each in replayed)
    assert {each.tokens[::2] for each in calm + replayed} == {(3000, 80)}
    for exchange in (calm[2], replayed[2]):
        assert all(chunk.tokens for chunk in exchange.chunks)
    run.judge()
