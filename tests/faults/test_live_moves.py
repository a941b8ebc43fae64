"""A host is replaced under load. If it is alive, the old placement drains beside the new one."""

import pytest

from ringserve.proof.history import now
from ringserve.proof.local import wait_for
from tests.faults.scenario import BRISK, EAST, ONCE, completion, in_background


def serving(cluster, start):
    run = start(cluster.plan(EAST, stand_in=BRISK), "--spare-hosts", "h9")
    run.load_up(40, ONCE)
    return run


@pytest.mark.parametrize("victim", ["h1", "h2", "h3"], ids=["head", "middle", "last"])
def test_a_live_host_is_replaced_and_no_row_runs_twice(cluster, start, victim):
    run = serving(cluster, start)
    staying = {stage for stage in cluster.stages() if stage.host != victim}
    long_answer = run.send(completion(answer=200))
    assert not cluster.replace(victim, "h9").error
    wait_for(lambda: not run.stages(host=victim), "the replaced host's stages to stop")
    assert long_answer.result().outcome == "complete"
    run.answers(50)
    run.judge()
    assert {stage for stage in cluster.stages() if stage.host != "h9"} == staying
    assert not any(stage.repeated_rows for stage in run.assert_exact_usage().stages)


@pytest.mark.parametrize("fault", ["old host", "new host", "shared stage"])
def test_a_loss_while_both_placements_serve_costs_no_answer(cluster, start, fault):
    run = serving(cluster, start)
    long_answer = run.send(completion(answer=500))
    replacing = in_background(cluster.replace, "h2", "h9")
    wait_for(lambda: run.stages(host="h9"), "the new host's stage")
    began_at = now()
    run.answers(100)
    assert run.stages(host="h2"), "the old placement has drained too soon for this test"
    if fault == "old host":
        cluster.restart("h2")
    elif fault == "new host":
        cluster.restart("h9")
    else:
        cluster.signal_stage(run.stages(host="h3")[0])
    replacing.result()
    assert long_answer.result().outcome == "complete"
    run.answers(50)
    run.judge()
    assert run.across(began_at)
    run.assert_exact_usage()


def test_a_replaced_head_that_wakes_stops_its_stages_with_no_loader(cluster, start):
    victim = "h1"
    run = serving(cluster, start)
    cluster.pause(victim)
    assert not cluster.replace(victim, "h9").error
    run.answers(20)
    current = [stage for stage in cluster.stages() if stage.host != victim]
    cluster.kill("loader")
    cluster.resume(victim)
    wait_for(lambda: not run.stages(host=victim), "the replaced host's stages to stop")
    run.answers(20)
    cluster.restart("loader")
    run.judge()
    assert cluster.stages() == current
    run.assert_exact_usage()
