"""Promises 4 and 5 when every process lives, but the links into one host do not work."""

import time
from pathlib import Path

import pytest

from ringserve.proof.history import now
from ringserve.proof.local import wait_for
from ringserve.proof.watch import settle
from tests.faults.hangs import hang
from tests.faults.scenario import BRISK, EAST, ONCE, WEST

CUT_S = 5


@pytest.mark.parametrize("rings", [1, 2])
@pytest.mark.parametrize("host", ["h1", "h2"], ids=["head", "middle"])
def test_links_that_stall_or_break_lose_no_stream_and_no_row(
    cluster, start, record_property, host, rings
):
    run = start(cluster.plan(*(EAST, WEST)[:rings], stand_in=BRISK))
    relay = cluster.relay(host)
    settle(cluster)
    stages = cluster.stages()
    run.load_up(30, ONCE)
    gaps, returns = [], []
    for directions, reset in [(["in"], False), (["out"], False), (["in", "out"], True), ([], True)]:
        healed_at = now()
        time.sleep(1)  # Status is up to this old.
        wait_for(lambda: cluster.json("status")["rings"][0]["running"] >= 5, "work on the ring")
        returns.append(round(now() - healed_at, 1))
        with cluster.cut(host, *directions):
            gaps.append(now())
            time.sleep(CUT_S if directions else 0)
            assert not reset or relay.reset()
        run.answers()
    run.judge()
    assert cluster.stages() == stages
    report = run.assert_exact_usage()
    assert report.complete and any(stage.repeated_rows for stage in report.stages)
    record_property("longest gaps in seconds", [round(run.longest_gap(at), 1) for at in gaps])
    record_property("seconds until work returned", returns[1:])


@pytest.mark.parametrize("fault", ["agent dies", "agent pauses", "thread hangs"])
def test_a_links_sender_that_fails_costs_no_stream(cluster, start, fault):
    def senders():
        threads = Path(f"/proc/{cluster.node('h2').process.pid}/task").glob("*/comm")
        return {int(each.parent.name) for each in threads if each.read_text() == "row sender\n"}

    run = start(cluster.plan(EAST, stand_in=BRISK), "--encrypt-rows")
    stages = cluster.stages()
    run.load_up(20, ONCE)
    [sender] = senders()
    hung = {sender} if fault == "thread hangs" else set()
    if fault == "agent dies":
        cluster.restart("h2")
    elif fault == "agent pauses":
        with cluster.paused("h2"):
            time.sleep(CUT_S)
    else:
        hang(sender)
        wait_for(lambda: senders() - {sender}, "another sender")
    run.answers()
    run.judge()
    assert cluster.stages() == stages and len(senders() - hung) == 1
    assert run.assert_exact_usage().complete
