"""Promise 3 against the process list: nothing is missing, doubled or left behind."""

import os
import signal
import time
from pathlib import Path

import openai
import pytest

from ringserve.proof.local import wait_for
from ringserve.proof.processes import alive, title
from ringserve.proof.watch import settle
from tests.faults.scenario import BRISK, EAST, TWELVE, in_background, listens, slow_to_start


def shared_memory(processes):
    """The shared memory that these processes have mapped: files in /dev/shm, and unnamed ones."""
    lines = (
        line for p in processes for line in Path(f"/proc/{p.pid}/maps").read_text().split("\n")
    )
    names = {line.split()[5] for line in lines if "/dev/shm/" in line or "/memfd:" in line}
    return names - {"/memfd:ringserve-flags"}  # An agent has one, of a fixed size, for its life.


def ports(processes):
    return {c.laddr.port for p in processes for c in p.net_connections() if c.status == "LISTEN"}


def test_the_stock_client_streams_from_12_stages_and_ctrl_c_leaves_nothing(cluster, start):
    run = start(cluster.plan(TWELVE, stand_in=BRISK))
    client = openai.OpenAI(base_url=f"{cluster.gateways[0]}/v1", api_key="none")
    chunks = list(
        client.chat.completions.create(
            model="m", messages=[{"role": "user", "content": "Hello"}], max_tokens=9, stream=True
        )
    )
    assert {chunk.system_fingerprint for chunk in chunks} == {"generation-1"}
    assert chunks[-1].choices[0].finish_reason
    processes = cluster.family.members()
    assert sum("ringserve agent" in title(each) for each in processes) == 6
    assert [s.host for s in cluster.stages()] == [stage.host for stage in TWELVE.stages]

    run.load_up()
    memory, listening = shared_memory(processes), ports(processes)
    assert memory and len(listening) >= 8
    os.killpg(cluster.launcher.pid, signal.SIGINT)
    assert cluster.launcher.wait(120) == 0
    assert cluster.family.members(thorough=True) == []
    assert not any(map(listens, listening))
    assert not any(Path(name).exists() for name in memory)


@pytest.mark.parametrize("moment", ["loading", "serving"])
def test_a_killed_agent_leaves_nothing_unowned_and_doubles_no_stage(cluster, start, moment):
    run = start(cluster.plan(EAST, stand_in=BRISK))
    run.load_up()
    new = slow_to_start(cluster, EAST, 3)
    loading = in_background(cluster.load, new)
    if moment == "loading":
        run.catch_starting(2, "h1")
    else:
        loading.result()
    for pause_first in (False, True):
        orphans = cluster.node("h1").family()
        if pause_first:  # Stopped stages cannot notice their agent's death for themselves.
            cluster.pause("h1")
        cluster.restart("h1")

        def adopted_or_dead(orphans=orphans, pause_first=pause_first):
            left = {each.pid for each in orphans if alive(each)}
            return left <= (set() if pause_first else {stage.pid for stage in run.stages(2, "h1")})

        wait_for(adopted_or_dead, "the orphans to be adopted, or to die")
        wait_for(lambda: len(run.stages(2, "h1")) == 2, "the stages to start again")
    loading.result()
    run.answers(generation=2)
    run.judge()

    agents = [each for node in cluster.role("agent") for each in node.family()]
    assert shared_memory(agents)
    cluster.unload(2)
    assert cluster.stages() == []
    agents = [each for each in agents if alive(each)]
    assert len(ports(agents)) == 3
    wait_for(lambda: not shared_memory(agents), "the agents to let go of shared memory")


def test_a_stage_that_crashes_at_every_start_fails_its_load_and_leaves_nothing(cluster, start):
    run = start(cluster.plan(TWELVE, stand_in=BRISK))
    run.load_up()
    serving, crashed = cluster.stages(), set()
    new = slow_to_start(cluster, TWELVE, 2)
    loading = in_background(cluster.load, new, check=False)
    while not loading.done():
        for stage in run.stages(2):
            if stage.index == 5 and stage not in crashed:
                crashed.add(stage)
                cluster.signal_stage(stage, signal.SIGKILL)
        time.sleep(0.05)
    error = loading.result().error
    assert "stage 5" in error and any(word in error for word in ("signal", "SIGKILL")), error
    assert 2 <= len(crashed) <= 20, "it is tried again, with a back-off"
    assert run.state(2) == "failed"
    run.answers(generation=1)
    run.judge()
    assert cluster.stages() == serving


@pytest.mark.parametrize("phase", ["staging", "placing"])
def test_the_whole_cluster_killed_in_mid_reload_resumes_from_the_journal(cluster, start, phase):
    run = start(cluster.plan(EAST, stand_in=BRISK))
    run.load_up()
    new = slow_to_start(cluster, EAST, 2)
    assert cluster.load(new, "--no-wait").generation == 2
    if phase == "placing":
        run.catch_starting(1)
    for node in cluster.nodes:
        cluster.kill(node, whole_host=True)
    for node in reversed(cluster.nodes):
        cluster.restart(node)
    settle(cluster)
    run.answers(generation=2)
    run.judge(may_fail=["broken", "no_ring", "generation_retired"])
    assert [stage.generation for stage in cluster.stages()] == [2] * 4
