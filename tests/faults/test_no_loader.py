"""Promises 3 to 5 when nodes fail while no loader leads."""

import shutil
import signal
import time
from concurrent.futures import wait

import pytest

from ringserve.proof.bench import control_plane, faults
from ringserve.proof.history import now
from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from ringserve.proof.processes import alive
from ringserve.proof.watch import usage
from ringserve.protocol.control import SILENT_S
from tests.faults.scenario import BRISK, COUNTABLE, completion, listens
from tests.postgres import need_replicated_store

PATIENT = {"stall_s": 600, "queue_s": 100}
"""So that a starved machine ends no request."""
TWO = ring("east", "h1 h2", 12)
ASKS_FOR_LONG = """
from ringserve.protocol import memo
memo.ASK_FIRST_S = 600
import ringserve.__main__
"""


def long_stream(run, seed):
    """It must be the only one."""
    stream = run.send(completion(answer=150, seed=seed))
    run.streams(1)
    return stream


def test_agents_that_restart_with_no_loader_lose_no_stream_stage_or_row(cluster, start):
    run = start(cluster.plan(TWO, stand_in=BRISK, limits=PATIENT))
    stages = cluster.stages()
    cluster.kill("loader")
    for seed, host in enumerate(["h2", "h1", "h2"]):
        stream = long_stream(run, seed)
        cluster.restart(host)
        assert stream.result().outcome == "complete"
    assert run.ask(completion(seed=9)).outcome == "complete" and cluster.stages() == stages
    cluster.restart("loader")
    run.judge()
    assert run.assert_exact_usage().complete


@pytest.mark.parametrize("ending", [signal.SIGKILL, signal.SIGTERM], ids=["killed", "stopped"])
def test_a_gateway_that_restarts_with_no_loader_serves_and_its_bills_are_awaited(
    cluster, start, ending
):
    run = start(cluster.plan(TWO, stand_in=BRISK, limits=PATIENT))
    gateway = cluster.node("gw1")
    cluster.kill("loader")
    answers = [run.ask(completion(seed=1))]
    gateway.process.send_signal(ending)
    wait_for(lambda: not alive(gateway.process), "the gateway to end")
    cluster.restart(gateway)
    wait_for(lambda: run.health() == 200, "the gateway to serve")
    answers.append(run.ask(completion(seed=2)))
    with cluster.paused(gateway):
        cluster.restart("loader")
        assert not usage(cluster).complete
    run.judge()
    bill = cluster.json("usage", "--by", "request")
    billed = {line["id"]: line["completion_tokens"] for line in bill["requests"]}
    assert bill["complete"] and billed == {each.completion: 20 for each in answers}


def test_a_gateway_that_is_stopped_and_started_while_the_loader_hangs_serves(cluster, start):
    run = start(cluster.plan(TWO, stand_in=BRISK, limits=PATIENT))
    gateway = cluster.node("gw1")
    with cluster.paused("loader"):
        time.sleep(SILENT_S)
        gateway.process.terminate()
        wait_for(lambda: not alive(gateway.process), "the gateway to end")
        cluster.restart(gateway)
        wait_for(lambda: run.health() == 200, "the gateway to serve")
        assert run.ask(completion()).outcome == "complete"
    run.judge()
    assert run.assert_exact_usage().complete


def test_a_restarted_gateway_does_not_deny_a_model_that_was_loaded_meanwhile(cluster, start):
    run = start(cluster.plan(TWO, limits=PATIENT), "--gateways", 2, "--spare-hosts", "h3")
    gateway = cluster.node("gw1")
    cluster.kill(gateway)
    other = cluster.plan(ring("west", "h3", 12), name="n", stand_in=BRISK, limits=PATIENT)
    cluster.load(other, "--beside")
    gateway.argv[1 : gateway.argv.index("gateway")] = ["-c", ASKS_FOR_LONG]
    with cluster.paused("loader"):
        cluster.restart(gateway)
        wait_for(lambda: listens(int(gateway.address.split(":")[-1])), "the gateway's port")
        asked = run.send(completion(model="n"))
        wait([asked], 2)  # A gateway that trusts its memo refuses it meanwhile.
    assert asked.result().status == 200


def test_no_stream_is_lost_with_a_host_the_leading_loader_and_etcds_leader(
    cluster, start, record_property
):
    need_replicated_store()
    with_standby = ring("east", "h1 h2", 12, standby="h3")
    run = start(cluster.plan(with_standby, stand_in=BRISK, limits=PATIENT), "--replicated")
    try:
        victims = [*control_plane.leaders(cluster), "h2"]
        stream = long_stream(run, 0)
        run.traffic.start_clients(6, COUNTABLE)
        faults.lose(cluster, victims[::-1])
        lost_at = now()
        assert stream.result().outcome == "complete"
        record_property("longest gap in seconds (aim 15)", round(run.longest_gap(lost_at), 1))
        run.answers(6)
        assert {stage.host for stage in cluster.stages()} == {"h1", "h3"}
        cluster.restart("h2")
        run.judge()
        run.assert_exact_usage()
    finally:
        cluster.down()
        for data in cluster.folder.glob("*/data"):  # Each has 128 MB, which pytest would keep.
            shutil.rmtree(data)
