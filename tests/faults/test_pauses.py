"""Promise 2: a host that wakes from a pause does nothing with what it held."""

import signal
import time
from pathlib import Path

import pytest

from ringserve.proof.history import now
from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from ringserve.proof.sickness import noted
from ringserve.protocol.tcp import DEAD_PEER_S
from ringserve.usage.record import Mapping
from tests.faults.hangs import hang
from tests.faults.holders import keep_most_copies_off
from tests.faults.scenario import (
    BRISK,
    COUNTABLE,
    EAST,
    LEISURELY,
    ONCE,
    STREAMS,
    WEST,
    completion,
    http_status,
    in_background,
)
from tests.gateway.slowed import shorten_leases

PAUSE_S = 20
# An orthogonal array, in which each pair of choices appears together, and then the plainest case.
CASES = [
    ("inside", "head", 1, "overlap", "short"),
    ("inside", "head", 2, "swap", "long"),
    ("inside", "middle", 1, "swap", "short"),
    ("inside", "middle", 2, "overlap", "long"),
    ("outside", "head", 1, "overlap", "long"),
    ("outside", "head", 2, "swap", "short"),
    ("outside", "middle", 1, "swap", "long"),
    ("outside", "middle", 2, "overlap", "short"),
    ("outside", "middle", 1, "overlap", "short"),
]


class Records:
    """The files in which a host's stages note each batch, readable even after they are deleted."""

    def __init__(self, node):
        stages = [
            each
            for each in node.process.children(recursive=True)
            if " ".join(each.cmdline()).startswith("ringserve stage")
        ]
        files = [path for stage in stages for path in Path(f"/proc/{stage.pid}/fd").iterdir()]
        records = {path.readlink(): path for path in files if path.readlink().match("/dev/shm/#*")}
        assert len(records) == len(stages)
        self._mappings = [Mapping(path) for path in records.values()]
        assert self._mappings

    def marks(self):
        return [mapping.marks.tobytes() for mapping in self._mappings]

    def wait_until_still(self):
        def still():
            before = self.marks()
            time.sleep(0.25)
            return self.marks() == before

        wait_for(still, "the stages to run out of batches")


def pause_with_batches_waiting(run, victim):
    """Catch the host's stages between two batches, with the whole ring's work queued for them."""
    cluster, records = run.cluster, Records(run.cluster.node(victim))
    with cluster.paused("h3"):
        records.wait_until_still()
        stages = run.stages(1, victim)
        for stage in stages:
            cluster.signal_stage(stage, signal.SIGSTOP)
    time.sleep(0.4)
    cluster.pause(victim)
    return stages, records


@pytest.mark.parametrize(("new_plan", "host", "rings", "strategy", "drain"), CASES)
def test_a_host_paused_across_a_reload_starts_no_batch(
    cluster, start, record_property, new_plan, host, rings, strategy, drain
):
    victim = {"head": "h1", "middle": "h2"}[host]
    reload = {"strategy": strategy, "drain_s": {"short": 4, "long": 60}[drain]}
    tables = {"stand_in": LEISURELY, "reload": reload}
    run = start(cluster.plan(*(EAST, WEST)[:rings], **tables), "--spare-hosts", "h9")
    east = ring("east", "h1 h1 h2 h3".replace(victim, "h9"), 12) if new_plan == "outside" else EAST
    new = cluster.plan(*(east, WEST)[:rings], model=cluster.model(2), **tables)
    run.traffic.start_clients(440, STREAMS)
    run.streams(400)

    stages, records = pause_with_batches_waiting(run, victim)
    paused_at, marks = now(), records.marks()
    assert len(run.traffic.calls) >= 400
    loading = in_background(cluster.load, new, within_s=300)
    time.sleep(PAUSE_S)
    # With one ring and time to spare, the old answers are worth waiting for.
    if new_plan == "outside" and (drain == "short" or rings == 2):
        assert loading.result().complete
    live = {(r["generation"], r["ring"]) for r in cluster.json("status")["rings"]}
    retired = (1, "east") not in live
    assert retired or not loading.done()
    current = run.stages(2)

    for stage in stages:
        cluster.signal_stage(stage, signal.SIGCONT)
    time.sleep(1)
    assert records.marks() == marks, "a stage with no lease ran a batch"
    cluster.resume(victim)
    woke_at = now()
    if retired:
        wait_for(lambda: not run.stages(1, victim), "the old stages to stop")
        record_property("seconds to stop (aim 1)", round(now() - woke_at, 2))
        assert records.marks() == marks, "a retired stage ran a batch"

    assert loading.result().generation == 2
    run.answers(50, generation=2)
    one_ring_swaps = (rings, strategy) == (1, "swap")
    cut_short = ["generation_retired"] if drain == "short" else []
    run.judge(may_fail=cut_short + ["no_ring"] * one_ring_swaps)
    assert set(current) <= set(cluster.stages())
    assert len(run.across(paused_at)) >= 300


@pytest.mark.parametrize("victim", ["h1", "h2"], ids=["head", "middle"])
def test_on_one_ring_a_pause_costs_only_its_own_length(cluster, start, record_property, victim):
    run = start(cluster.plan(EAST, stand_in=BRISK))
    run.load_up(40, ONCE)
    stages = cluster.stages()
    with cluster.paused(victim):
        paused_at = now()
        time.sleep(PAUSE_S)
        assert run.health() == 503
    woke_at = now()
    run.answers()
    run.judge()
    assert cluster.stages() == stages
    assert not any(stage.repeated_rows for stage in run.assert_exact_usage().stages)
    resumed = [next(c.at for c in e.chunks if c.at > woke_at) for e in run.across(paused_at + 5)]
    record_property("seconds until every stream ran again", round(max(resumed) - woke_at, 2))


def test_a_pause_of_over_a_minute_costs_no_replay_either(cluster, start):
    run = start(cluster.plan(EAST, stand_in=BRISK, limits={"stall_s": 200}))
    run.load_up(40, ONCE)
    with cluster.paused("h1"):
        time.sleep(DEAD_PEER_S + PAUSE_S)
    run.answers()
    run.judge()
    assert not any(stage.repeated_rows for stage in run.assert_exact_usage().stages)


def test_with_no_loader_a_woken_host_learns_of_retirement_from_its_peers(
    cluster, start, record_property
):
    tables = {"stand_in": BRISK, "reload": {"drain_s": 1}}
    run = start(cluster.plan(EAST, **tables), "--spare-hosts", "h9")
    run.load_up(30, COUNTABLE)
    cluster.pause("h2")
    time.sleep(5)  # The loader gives the link up, so no news waits in it.
    cluster.load(cluster.plan(ring("east", "h1 h1 h9 h3", 12), model=cluster.model(2), **tables))
    cluster.kill("loader")
    assert len(run.stages(1, "h2")) == 1
    cluster.resume("h2")
    woke_at = now()
    wait_for(lambda: not run.stages(1), "the old stage to stop")
    record_property("seconds to stop (aim 1)", round(now() - woke_at, 2))
    run.answers(generation=2)
    cluster.restart("loader")
    run.judge(may_fail=["generation_retired"])


def test_a_hung_stage_is_restarted_and_its_streams_resume(cluster, start):
    run = start(cluster.plan(EAST, stand_in=BRISK, limits={"hung_s": 3}))
    run.load_up(30, COUNTABLE)
    (hung,) = run.stages(1, "h2")
    with noted(cluster, "h2", "pause"):
        hang(hung.pid)
        hung_at = now()
        wait_for(lambda: hung not in cluster.stages(), "the hung stage to be killed")
        run.answers()
    run.judge()
    assert run.across(hung_at + 1)
    run.assert_exact_usage()


def test_a_stage_that_is_stopped_for_hung_s_is_continued_and_not_restarted(cluster, start):
    run = start(cluster.plan(EAST, stand_in=BRISK, limits={"hung_s": 3}))
    run.load_up(30, COUNTABLE)
    stages = cluster.stages()
    (stopped,) = run.stages(1, "h2")
    cluster.signal_stage(stopped, signal.SIGSTOP)
    stopped_at = now()
    run.answers()
    assert cluster.stages() == stages
    run.judge()
    assert run.across(stopped_at + 1)
    run.assert_exact_usage()


def test_a_stage_that_stalls_in_mid_batch_for_longer_than_a_lease_just_carries_on(cluster, start):
    """Its agent withholds laps while it is overdue, and without a lease it holds its output."""
    run = start(cluster.plan(ring("east", "h1 h2 h3", [1, 94, 1]), stand_in={"batch_ms": 1}))
    stream = run.send(completion(answer=60))
    run.streams(1)
    stages = cluster.stages()
    for _ in range(2):  # It is in mid-batch for 98% of the time.
        time.sleep(0.25)
        cluster.signal_stage(stages[1], signal.SIGSTOP)
        wait_for(lambda: cluster.json("status")["stages"][1]["state"] == "hung", "it to be named")
        time.sleep(3)
        cluster.signal_stage(stages[1], signal.SIGCONT)
        wait_for(lambda: run.health() == 200, "the ring to answer again")
        assert cluster.stages() == stages
    assert stream.result().outcome == "complete"
    run.judge()


def test_a_stale_gateway_and_a_stale_head_that_agree_answer_nothing(cluster, start):
    tables = {"stand_in": BRISK, "reload": {"drain_s": 1}}
    run = start(cluster.plan(EAST, **tables), "--gateways", 2, "--spare-hosts", "h9")
    keep_most_copies_off(cluster, "gw2", "h1", "h2")
    for node in ("gw2", "h1", "h2"):
        cluster.pause(node)
    time.sleep(5)  # The loader gives their links up, so no news waits in them.
    cluster.load(cluster.plan(ring("east", "h9", 12), model=cluster.model(2), **tables))
    cluster.kill("loader")
    sent = [run.send(completion(seed=n), gateway=n % 2) for n in range(10)]
    for node in ("gw2", "h1", "h2"):
        cluster.resume(node)
    wait_for(lambda: not run.stages(1), "the news to spread from the one host that has it")
    assert {each.result().generation for each in sent} == {2, None}
    cluster.restart("loader")
    run.judge(may_fail=["no_ring", "model_not_found"])


def test_a_forgotten_gateway_that_wakes_beside_its_old_ring_admits_no_request(cluster, start):
    tables = {"stand_in": BRISK, "reload": {"drain_s": 1}, "limits": {"stall_s": 2, "queue_s": 1}}
    run = start(
        cluster.plan(ring("east", "h1", 12), **tables), "--gateways", 2, "--spare-hosts", "h7,h8,h9"
    )
    shorten_leases(cluster, 10)
    health = f"{cluster.gateways[1]}/health"
    wait_for(lambda: http_status(health) == 200, "a lease")
    keep_most_copies_off(cluster, "gw2", "h1")
    with cluster.paused("gw2"), cluster.paused("h1"):
        wait_for(lambda: "gateway_silent" in cluster.problems(), "the silence")
        cluster.run("forget", "gateway", "gw2")
        new = cluster.load(cluster.plan(ring("east", "h9", 12), model=cluster.model(2), **tables))
        cluster.kill("loader")
    refused = run.ask(completion(), gateway=1)
    assert refused.error == "no_ring" and http_status(health) == 503
    cluster.restart("loader")
    wait_for(lambda: http_status(health) == 200, "a new lease")
    assert run.ask(completion(), gateway=1).generation == new.generation
    run.judge(may_fail=["no_ring"])


def test_a_load_is_not_complete_while_a_ring_and_a_gateway_have_both_missed_it(cluster, start):
    tables = {"stand_in": BRISK, "reload": {"drain_s": 1, "place_s": 10}}
    run = start(
        cluster.plan(ring("east", "h1", 12), **tables), "--gateways", 2, "--spare-hosts", "h9"
    )
    new = cluster.plan(ring("east", "h9", 12), model=cluster.model(2), **tables)
    keep_most_copies_off(cluster, "gw2", "h1")
    with cluster.paused("gw2"), cluster.paused("h1"):
        time.sleep(5)
        error = cluster.load(new, check=False).error
        assert "gw2" in error and "h1" in error
    generation = cluster.load(new).generation
    assert [run.ask(completion(), gateway=n).generation for n in (0, 1)] == [generation] * 2
    run.judge()
