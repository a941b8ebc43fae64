"""Weights, KV caches and stages outlive the death of a stage's process, an agent or a keeper.

Most tests delete the weights' file first, so a stage that is ready again cannot have read it.
"""

import os
import signal

import pytest

from ringserve.host.stage.blocks import _seals_end
from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from ringserve.proof.processes import alive, send_signal, title
from ringserve.proof.sickness import noted, unkillable
from ringserve.proof.watch import settle
from ringserve.protocol.plan.schema import Limits
from ringserve.rows import cache_blocks
from tests.backends.plug_ins import OWN_MEMORY, install
from tests.faults.scenario import (
    BRISK,
    EAST,
    STREAMS,
    completion,
    in_background,
    kill_stage,
    memory_files,
    slow_to_start,
)
from tests.weights.sources import copies

LONG = 400
"""Tokens of a prompt whose replay would stand out from a rewind."""


def titled(cluster, host, word):
    return [each for each in cluster.node(host).family() if title(each).split()[1:2] == [word]]


def pids(run, host=None):
    return {stage.index: stage.pid for stage in run.stages(host=host)}


def kept(cluster, host, name):
    [keeper] = titled(cluster, host, "keeper")
    return {file.stat().st_ino for file in memory_files(keeper, name)}


def cached_tokens(run):
    exchange = run.ask(completion(LONG, 2, seed=77))
    assert exchange.outcome == "complete"
    return exchange.tokens[1]


@pytest.fixture
def run(cluster, start, request):
    """A ring under load, with one long prompt in its cache."""
    run = start(cluster.plan(EAST, stand_in=BRISK, limits=getattr(request, "param", {})))
    assert cached_tokens(run) == 0
    run.load_up(12, STREAMS)
    return run


@pytest.fixture
def no_disk(cluster, run):
    hidden = {
        each: each.rename(each.with_suffix(".hidden")) for each in copies(cluster, cluster.model())
    }
    return lambda: [away.replace(place) for place, away in hidden.items()]


def test_any_killed_stage_comes_back_on_a_parked_process_with_its_cache(cluster, run, no_disk):
    for index, stage in enumerate(EAST.stages):
        parked = {each.pid for each in titled(cluster, stage.host, "parked")}
        kill_stage(run, index)
        assert pids(run)[index] in parked
        assert cached_tokens(run) >= LONG - 16
    no_disk()
    run.judge()


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGUSR1])
def test_any_restarted_agent_adopts_its_stages_with_their_cache(cluster, run, no_disk, number):
    before = pids(run)
    for host in EAST.hosts:
        node = cluster.node(host)
        node.inherited = node.family()
        node.process.send_signal(number)
        wait_for(lambda host=host: not run.stages(host=host), "the stages to be orphans")
        assert len(titled(cluster, host, "orphan")) == sum(s.host == host for s in EAST.stages)
        cluster.restart(host)
        settle(cluster)
        assert pids(run) == before
        assert cached_tokens(run) >= LONG - 16
        assert len(titled(cluster, host, "keeper")) == 1

    kill_stage(run, 2)
    assert pids(run)[2] in {each.pid for each in cluster.node("h2").process.children(True)}
    assert cached_tokens(run) >= LONG - 16
    no_disk()
    run.judge()


def test_sigterm_leaves_no_process_even_of_an_earlier_agent(cluster, run):
    cluster.restart("h1")
    settle(cluster)
    processes = cluster.node("h1").family()
    cluster.node("h1").process.terminate()
    wait_for(lambda: not any(map(alive, processes)), "all of the host's processes to end", 30)


@pytest.mark.parametrize("victim", ["stage", "agent"])
@pytest.mark.parametrize("memory", ["cache", "weights"])
@pytest.mark.parametrize("run", [{"host_cache_rows": 0}], ids=["no tier"], indirect=True)
def test_damaged_memory_costs_a_replay_and_no_answer(cluster, run, victim, memory):
    [stage] = run.stages(host="h2")
    [keeper] = titled(cluster, "h2", "keeper")
    [file] = memory_files(keeper, f"ringserve-{memory}")
    cluster.signal_stage(stage, signal.SIGSTOP)
    with file.open("r+b", buffering=0) as opened:
        # The cache's seals are left alone, so only a checksum can tell.
        start = seals_end(opened) if memory == "cache" else 100
        old = os.pread(opened.fileno(), 4096, start)
        os.pwrite(opened.fileno(), bytes(byte ^ 1 for byte in old), start)
    if victim == "stage":
        kill_stage(run, stage.index)
    else:
        cluster.node("h2").process.suspend()
        cluster.kill("h2")
        cluster.signal_stage(stage, signal.SIGCONT)
        cluster.restart("h2")
    settle(cluster)
    assert cached_tokens(run) == 0
    run.judge()


@pytest.mark.parametrize("memory", ["cache", "weights"])
def test_memory_that_changes_under_a_running_stage_changes_no_answer(cluster, start, memory):
    run = start(cluster.plan(EAST, stand_in=BRISK))
    assert cached_tokens(run) == 0
    [keeper] = titled(cluster, "h2", "keeper")
    [file] = memory_files(keeper, f"ringserve-{memory}")
    with file.open("r+b", buffering=0) as opened:
        at, size = (seals_end(opened), 1 << 16) if memory == "cache" else (100, 1)
        old = os.pread(opened.fileno(), size, at)
        os.pwrite(opened.fileno(), bytes(byte ^ 1 for byte in old), at)
    with noted(cluster, "h2", "kill"):
        assert run.ask(completion(LONG, 2, seed=77)).outcome == "complete"
    assert not run.conclude().violations


def seals_end(cache):
    """Where the first written page after the seals starts."""
    end = _seals_end(cache_blocks(Limits().cache_rows))
    return os.lseek(cache.fileno(), end, os.SEEK_DATA)


def test_a_second_crash_during_recovery_gets_fresh_memory(cluster, start):
    run = start(cluster.plan(EAST, stand_in=BRISK | {"load_s": 1}))
    run.load_up(12, STREAMS)
    before = kept(cluster, "h2", "ringserve-cache")
    kill_stage(run, 2)
    kill_stage(run, 2)
    cluster.restart("h3")
    kill_stage(run, 0)
    cluster.restart("h1")
    settle(cluster)
    assert len(before) == 1 and not before & kept(cluster, "h2", "ringserve-cache")
    run.judge()


def test_crashes_during_a_reload_mix_no_generations(cluster, run):
    new = slow_to_start(cluster, EAST, 3)
    loading = in_background(cluster.load, new)
    run.catch_starting(4)
    kill_stage(run, 2, generation=1)
    kill_stage(run, 3, generation=2)
    cluster.restart("h1")
    loading.result()
    run.answers(generation=2)
    run.judge()
    assert [len(kept(cluster, host, "ringserve-weights")) for host in EAST.hosts] == [2, 1, 1]


@pytest.mark.parametrize("how", ["unload", "move", "wipe"])
def test_a_stale_orphan_is_killed_and_never_adopted(cluster, start, how):
    run = start(cluster.plan(EAST, stand_in=BRISK), "--spare-hosts", "h7")
    run.load_up(12, STREAMS)
    cluster.kill("h2")
    [orphan] = wait_for(lambda: titled(cluster, "h2", "orphan"), "the stage to be an orphan")
    if how == "unload":
        assert cluster.unload(1).unconfirmed_hosts == ("h2",)
    elif how == "move":
        assert not cluster.replace("h2", "h7").error
    else:
        (cluster.node("h2").state_dir / "keeper").unlink()
    assert alive(orphan)
    cluster.restart("h2")
    wait_for(lambda: not alive(orphan), "the orphan to be killed", 30)
    settle(cluster)
    if how == "unload":
        cluster.load(cluster.plan(EAST, stand_in=BRISK))
    run.judge(may_fail=["no_ring", "generation_retired"] if how == "unload" else [])


def test_a_stopped_orphan_is_replaced_on_its_memory(cluster, run, no_disk):
    cluster.kill("h2")
    [orphan] = wait_for(lambda: titled(cluster, "h2", "orphan"), "the stage to be an orphan")
    orphan.suspend()
    cluster.restart("h2")
    wait_for(lambda: not alive(orphan), "the orphan to be killed", 30)
    assert cached_tokens(run) >= LONG - 16
    no_disk()
    run.judge()


def test_a_killed_keeper_is_replaced_and_loses_nothing(cluster, run, no_disk):
    before = pids(run)
    node = cluster.node("h1")
    node.inherited = node.family()
    send_signal(titled(cluster, "h1", "keeper"), signal.SIGKILL)
    wait_for(lambda: [k for k in titled(cluster, "h1", "keeper") if k not in node.inherited], "one")
    assert pids(run) == before
    kill_stage(run, 1)
    assert cached_tokens(run) >= LONG - 16
    before = pids(run)
    cluster.restart("h1")
    settle(cluster)
    assert pids(run) == before
    no_disk()
    run.judge()


def test_orphans_die_with_their_keeper_and_start_afresh(cluster, run):
    cluster.kill("h2")
    left = cluster.node("h2").family()
    send_signal(titled(cluster, "h2", "keeper"), signal.SIGKILL)
    wait_for(lambda: not any(map(alive, left)), "the orphans to die", 30)
    cluster.restart("h2")
    assert cached_tokens(run) == 0
    run.judge()


def test_a_stage_that_cannot_die_blocks_neither_its_neighbour_nor_its_agent(cluster, run):
    stuck, neighbour = run.stages(host="h1")
    with unkillable(cluster, stuck):
        cluster.signal_stage(stuck)
        kill_stage(run, neighbour.index)
        agent = cluster.node("h1").process
        agent.terminate()
        wait_for(lambda: not alive(agent), "the agent to end", 30)
    cluster.restart("h1")
    run.judge()


def test_a_standby_takes_over_from_staged_weights_even_after_its_agent_restarted(cluster, start):
    run = start(cluster.plan(ring("east", "h1 h2 h2 h3", 12, standby="h7"), stand_in=BRISK))
    run.load_up(12, STREAMS)
    wait_for(lambda: len(kept(cluster, "h7", "ringserve-weights")) == 4, "the standby to stage")
    staged = kept(cluster, "h7", "ringserve-weights")
    cluster.restart("h7")
    settle(cluster)
    wait_for(lambda: len(titled(cluster, "h7", "parked")) == 2, "the standby to park processes")
    parked = {each.pid for each in titled(cluster, "h7", "parked")}
    cluster.kill("h2", whole_host=True)
    wait_for(lambda: len(run.stages(host="h7")) == 2, "the standby to take over")
    assert run.ask(completion()).outcome == "complete"
    assert set(pids(run, "h7").values()) == parked
    for stage in titled(cluster, "h7", "stage"):
        assert {file.stat().st_ino for file in memory_files(stage, "ringserve-weights")} < staged
    cluster.restart("h2")
    run.judge()


def test_a_plug_in_with_memory_of_its_own_keeps_no_cache(cluster, start, tmp_path, monkeypatch):
    (folder := tmp_path / "plug-in").mkdir()
    install(folder, OWN_MEMORY)
    monkeypatch.setenv("PYTHONPATH", str(folder), prepend=os.pathsep)
    monkeypatch.syspath_prepend(folder)
    run = start(cluster.plan(ring("east", "h1 h2", 3), model=folder / "model"))
    assert cached_tokens(run) == 0
    assert cached_tokens(run) >= LONG - 16
    kill_stage(run, 1)
    assert cached_tokens(run) == 0
    run.judge()
