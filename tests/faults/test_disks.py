"""Promises 3 and 5 when a node comes back with an old disk, or with none."""

import json
import shutil
import time

import pytest

from ringserve.proof.check.usage import rows_by_layer
from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from ringserve.proof.processes import alive
from ringserve.proof.watch import settle, usage
from ringserve.protocol.cluster import Cluster
from ringserve.protocol.state_file import StateFile
from ringserve.usage.gaps import LOST
from tests.faults.scenario import (
    BRISK,
    COUNTABLE,
    EAST,
    KEYLESS,
    WEST,
    completion,
)
from tests.postgres import Postgres

SYNCHRONOUS = "SELECT 1 FROM pg_stat_replication WHERE sync_state = 'sync'"


def reload(cluster, seed, *rings, **tables):
    plan = cluster.plan(*rings or [EAST], model=cluster.model(seed), stand_in=BRISK, **tables)
    return cluster.load(plan).generation


def accept_the_loss(cluster):
    """A recovery leaves one gap in the usage, which only an operator can end."""

    def accepted():
        gaps = [gap for gap in cluster.json("usage")["gap_details"] if gap["cause"] == LOST]
        return gaps and not cluster.run("usage", "--accept", gaps[0]["id"], check=False).returncode

    assert not usage(cluster).complete
    wait_for(accepted, "the gap to be accepted")


def generations_since(run, at):
    return {s.generation for each in run.process_lists() if each.at > at for s in each.stages}


@pytest.mark.parametrize("disk", ["empty", "old"])
@pytest.mark.parametrize("node", ["h1", "h2", "gw1"])
def test_a_node_with_a_bad_disk_catches_up_before_it_serves(cluster, start, node, disk):
    run = start(cluster.plan(EAST, stand_in=BRISK), "--gateways", 2)
    run.load_up(30, KEYLESS)
    old_disk = cluster.copy_disk(node) if disk == "old" else None
    reload(cluster, 2)
    run.answers(generation=2)
    wait_for(lambda: not run.stages(1), "the old stages to go")
    cluster.kill("loader")
    cluster.wipe(node, old_disk)
    cluster.restart(node)
    wiped_at = cluster.history[-1].at
    time.sleep(4)
    assert run.stages(host=node) == [] and run.health(0) == 503
    cluster.restart("loader")
    run.answers(generation=2)
    run.judge(may_fail=["broken", "no_ring"])
    assert generations_since(run, wiped_at) == {2}


@pytest.mark.parametrize("journal", ["old", "lost"])
def test_a_journal_that_forgot_reuses_and_revives_nothing(cluster, start, journal):
    run = start(cluster.plan(EAST, stand_in=BRISK), "--spare-hosts", "h9")
    run.load_up(30, KEYLESS)
    old_disk = cluster.copy_disk("loader") if journal == "old" else None
    reload(cluster, 2)
    moved = ring("east", "h1 h9 h3", 12)
    assert reload(cluster, 3, moved) == 3
    wait_for(lambda: len(cluster.stages()) == 3, "the old stages to go")
    stages = cluster.stages()
    cluster.wipe("loader", old_disk)
    cluster.restart("loader")
    forgot_at = cluster.history[-1].at
    if journal == "lost":
        wait_for(lambda: not alive(cluster.node("loader").process), "the loader to give up")
        refusal = cluster.run(*cluster.node("loader").argv[4:], check=False)
        assert refusal.returncode and "recover" in refusal.stderr
        cluster.kill("loader")
        cluster.make_journal()
        cluster.restart("loader")
    wait_for(lambda: cluster.problems() == ["halted"], "the loader to halt")
    run.answers(generation=3)
    assert cluster.recover()["generations"] == [3]
    settle(cluster)
    assert cluster.stages() == stages
    run.answers(generation=3)
    newest = reload(cluster, 4)
    assert newest > 3
    run.answers(generation=newest)
    run.judge()
    assert generations_since(run, forgot_at) == {3, newest}


def test_an_old_journal_does_not_revive_what_a_paused_host_still_holds(cluster, start):
    """The loader and one host agree on the past. The other hosts know better."""
    run = start(cluster.plan(EAST, stand_in=BRISK), "--spare-hosts", "h9")
    run.load_up(30, KEYLESS)
    old_disk = cluster.copy_disk("loader")
    cluster.pause("h2")
    time.sleep(4)
    reload(cluster, 2, ring("east", "h1 h9 h3", 12), reload={"drain_s": 1})
    cluster.wipe("loader", old_disk)
    for node in ("h1", "h3", "h9", "gw1"):
        cluster.pause(node)
    cluster.resume("h2")
    cluster.restart("loader")
    time.sleep(8)
    for node in ("h1", "h3", "h9", "gw1"):
        cluster.resume(node)
    cluster.recover()
    run.answers(generation=2)
    run.judge(may_fail=["generation_retired"])
    assert {stage.generation for stage in cluster.stages()} == {2}


def test_a_restarted_gateway_remembers_what_an_old_journal_and_its_host_forgot(cluster, start):
    run = start(cluster.plan(ring("east", "h1", 12), stand_in=BRISK), "--spare-hosts", "h2")
    old_disk = cluster.copy_disk("loader")
    cluster.kill("h1", whole_host=True)
    reload(cluster, 2, ring("east", "h2", 12), reload={"drain_s": 1})
    assert run.ask(completion()).generation == 2
    cluster.pause("h2")
    cluster.kill("gw1")
    cluster.wipe("loader", old_disk)
    for node in ("loader", "h1", "gw1"):
        cluster.restart(node)
    time.sleep(10)
    assert run.ask(completion()).generation is None
    cluster.resume("h2")
    cluster.recover()
    run.load_up(5, KEYLESS)
    run.answers(generation=2)
    run.judge(may_fail=["broken", "no_ring", "generation_retired"])


def test_a_lost_journal_is_recovered_from_a_large_assignment_and_its_patch(cluster, start):
    run = start(cluster.plan(ring("east", "h1", 12)), "--spare-hosts", "h2")
    absent = (ring(f"r{n}", " ".join(f"absent-{n}-{i}" for i in range(12)), 12) for n in range(200))
    cluster.run("load", cluster.plan(*absent, name="large", reload={"place_s": 600}), "--no-wait")
    folder = cluster.node("gw1").state_dir
    stored = StateFile(folder, Cluster(cluster.folder).id)
    wait_for(lambda: len(stored.read().loads) == 2, "the gateway to store the large load")
    whole = (folder / "assignment.json").read_bytes()
    assert not cluster.replace("h1", "h2").error
    wait_for(lambda: stored.read().loads[0].load.placements, "the gateway to store the move")
    cluster.wipe("gw1", cluster.copy_disk("gw1"))  # So that it has no memo, as after a reboot.
    assert (folder / "assignment.json").read_bytes() == whole
    cluster.wipe("loader")
    cluster.make_journal()
    for node in "loader", "gw1":
        cluster.restart(node)
    wait_for(cluster.all_joined, "every node to join")
    assert 1 in cluster.recover()["generations"]
    wait_for(lambda: run.ask(completion()).generation == 1, "an answer")
    assert [stage.host for stage in run.stages(1)] == ["h2"]


def test_an_unload_survives_an_old_journal(cluster, start):
    run = start(cluster.plan(EAST, stand_in=BRISK))
    assert run.ask(completion()).outcome == "complete"
    old_disk = cluster.copy_disk("loader")
    unloaded_at = cluster.unload(1).ended_at
    cluster.wipe("loader", old_disk)
    cluster.restart("loader")
    assert cluster.recover()["generations"] == []
    run.judge()
    assert generations_since(run, unloaded_at) == set()
    assert reload(cluster, 1) > 1


LOST_HOSTS = {
    "head": ("h1", [EAST, WEST]),
    "middle": ("h2", [EAST, WEST]),
    "last": ("h3", [EAST, WEST]),
    "both-ends-of-two": ("h1", [ring("east", "h1 h2 h1", 12)]),
    "both-ends-of-three": ("h1", [ring("east", "h1 h2 h3 h1", 12)]),
}


@pytest.mark.parametrize(("host", "rings"), LOST_HOSTS.values(), ids=LOST_HOSTS)
def test_rows_that_a_lost_disk_had_passed_on_are_still_counted(cluster, start, host, rings):
    run = start(cluster.plan(*rings, stand_in=BRISK))
    cluster.kill("loader")  # So that the disk holds the only record of its rows.
    run.load_up(40, COUNTABLE)
    run.answers(60)
    cluster.wipe(host)
    cluster.restart("loader")
    cluster.restart(host)
    run.answers()
    run.judge()
    run.assert_exact_usage()
    gaps = cluster.json("usage")["gap_details"]
    assert all(host in gap["cause"] for gap in gaps)
    assert gaps, "it cannot know that it has every repeat"


def test_usage_outlives_a_loader_outage_and_the_deaths_within_it(cluster, start):
    run = start(cluster.plan(EAST, WEST, stand_in=BRISK))
    run.load_up(40, COUNTABLE)
    usage(cluster)
    cluster.kill("loader")
    run.answers(40)
    cluster.signal_stage(run.stages(1, "h1")[1])
    cluster.kill("h3", whole_host=True)
    run.answers(40)
    cluster.restart("h3")
    cluster.restart("loader")
    run.answers()
    run.judge()
    assert run.assert_exact_usage().complete


def test_repeated_and_reordered_reports_change_no_count(cluster, start):
    """An old disk reports closed sessions again, and open ones as they were long before."""
    run = start(cluster.plan(EAST, stand_in=BRISK))
    cluster.kill("loader")
    run.load_up(40, COUNTABLE)
    run.answers(40)
    disks = {host: cluster.copy_disk(host) for host in ("h1", "h2", "h3")}
    cluster.restart("loader")
    run.answers(40)
    run.judge()
    before = run.assert_exact_usage()
    for host, disk in disks.items():
        cluster.wipe(host, disk)
        cluster.restart(host)
    run.judge()
    assert usage(cluster).stages == before.stages


def test_a_late_report_is_booked_to_its_retired_generation(cluster, start):
    run = start(cluster.plan(EAST, stand_in=BRISK), "--spare-hosts", "h9")
    cluster.kill("loader")
    run.load_up(30, COUNTABLE)
    run.answers(60)
    run.traffic.finish()
    cluster.kill("h2", whole_host=True)
    cluster.restart("loader")
    newer = reload(cluster, 2, ring("east", "h1 h9", 12))
    run.load_up(30, COUNTABLE)
    run.answers(generation=newer)
    assert not usage(cluster).complete, "h2 has not reported"
    cluster.restart("h2")
    run.judge()
    report = run.assert_exact_usage(1)
    assert report.complete and rows_by_layer(report, 1)[6] > 0
    run.assert_exact_usage(newer)


@pytest.mark.parametrize("ledger", ["old", "lost"])
def test_a_ledger_that_forgot_catches_up_from_the_hosts(cluster, start, ledger):
    run = start(cluster.plan(EAST, stand_in=BRISK))
    old_disk = cluster.copy_disk("loader")
    if ledger == "lost":
        for path in old_disk.glob("ledger*"):
            path.unlink()
    run.load_up(30, COUNTABLE)
    run.answers(60)
    run.judge()
    cluster.wipe("loader", old_disk)
    cluster.restart("loader")
    cluster.recover()
    accept_the_loss(cluster)
    run.judge()
    assert run.assert_exact_usage().complete


@pytest.mark.parametrize("hosts", ["up", "paused"])
def test_a_ledger_that_missed_a_whole_generation_does_not_call_its_zero_complete(
    cluster, start, hosts
):
    run = start(cluster.plan(EAST, stand_in=BRISK))
    old_disk = cluster.copy_disk("loader")
    reload(cluster, 2)
    answer = run.ask(completion())
    cluster.unload(2)
    assert run.assert_exact_usage(2).complete
    paused = cluster.role("agent") if hosts == "paused" else []
    for node in paused:
        cluster.pause(node)
    cluster.wipe("loader", old_disk)
    cluster.restart("loader")
    cluster.recover()
    assert not usage(cluster, answer.completion).complete
    for node in paused:
        cluster.resume(node)
    settle(cluster)
    accept_the_loss(cluster)
    run.judge()
    assert run.assert_exact_usage(2).complete


def test_a_resend_adds_no_rows_after_the_ledger_forgot_the_first_attempt(cluster, start):
    run = start(cluster.plan(EAST, stand_in=BRISK))
    old_disk = cluster.copy_disk("loader")
    first = run.ask(completion(200, 5))
    assert run.assert_exact_usage().complete
    cluster.wipe("loader", old_disk)
    cluster.restart("loader")
    cluster.recover()
    settle(cluster)
    accept_the_loss(cluster)
    assert run.ask(first.body, key=first.completion).tokens == first.tokens
    assert (report := run.assert_exact_usage()).complete
    # Its prompt is cached now, so it runs only the last few rows again.
    assert 0 < report.stages[0].repeated_rows < 100
    run.judge()


def test_usage_is_not_complete_after_the_ledger_and_all_its_witnesses_forgot(cluster, start):
    run = start(cluster.plan(ring("east", "h1", 12), stand_in=BRISK))
    assert run.ask(completion()).generation == 1 and usage(cluster).complete
    for node in "loader", "h1", "gw1":
        cluster.wipe(node)
    cluster.make_journal()
    for node in "loader", "h1", "gw1":
        cluster.restart(node)
    assert cluster.recover()["generations"] == []
    settle(cluster)
    newest = reload(cluster, 2, ring("east", "h1", 12))
    accept_the_loss(cluster)
    assert cluster.json("usage", "--generation", newest)["complete"]


def test_under_a_halted_loader_a_restarted_agent_goes_on_and_a_rebooted_one_waits(cluster, start):
    run = start(cluster.plan(EAST, WEST, stand_in=BRISK))
    cluster.wipe("loader")
    cluster.make_journal()
    cluster.restart("loader")
    pids = {stage.pid for stage in run.stages(host="h2")}
    cluster.kill("h4", whole_host=True)
    for host in "h2", "h4":
        cluster.restart(host)
    wait_for(cluster.all_joined, "every node to join")
    wait_for(lambda: run.stages(host="h2") and run.health() == 200, "east to answer again")
    assert run.ask(completion()).outcome == "complete" and not run.stages(host="h4")
    cluster.recover()
    run.judge()
    assert {stage.pid for stage in run.stages(host="h2")} == pids


def test_unload_stops_a_generation_that_a_halted_loader_never_knew(cluster, start):
    run = start(cluster.plan(EAST, stand_in=BRISK))
    assert run.ask(completion()).outcome == "complete"
    cluster.wipe("loader")
    cluster.make_journal()
    cluster.restart("loader")
    unloaded = cluster.unload(1)
    assert (unloaded.error, unloaded.unconfirmed_hosts, cluster.stages()) == ("", (), [])
    assert run.health() == 503
    assert cluster.recover()["generations"] == []


@pytest.mark.parametrize("part", ["keys", "ledger"])
def test_a_part_that_is_deleted_while_every_node_is_off_halts_the_loader(cluster, start, part):
    """Only the marks on the nodes' disks know of it."""
    run = start(cluster.plan(ring("east", "h1", 12), stand_in=BRISK))
    stored = cluster.node("h1").state_dir / "mark.json"

    def count():
        return json.loads(stored.read_bytes())[part] if stored.exists() else 0

    before = count()
    assert run.ask(completion(), key="k").outcome == "complete" and usage(cluster).complete
    wait_for(lambda: count() > before, "the host to store a later mark")
    for node in cluster.nodes:
        cluster.kill(node, whole_host=True)
    for path in cluster.node("loader").state_dir.glob(f"{part}.sqlite*"):
        path.unlink()
    for node in cluster.nodes:
        cluster.restart(node)
    assert cluster.recover()["generations"] == [1]
    settle(cluster)
    assert run.ask(completion(seed=1), key="other").generation == 1


@pytest.mark.parametrize("how", ["files replaced", "lagging replica promoted"])
def test_a_store_that_goes_back_under_a_running_loader_halts_it_and_no_stream_notices(
    cluster, start, request, how
):
    options = []
    if how == "lagging replica promoted":
        request.addfinalizer((primary := Postgres()).close)
        database = primary.database().rpartition("/")[2]
        primary.execute("ALTER SYSTEM SET synchronous_standby_names = '*'")
        request.addfinalizer((replica := Postgres(replica_of=primary)).close)
        primary.execute("SELECT pg_reload_conf()")
        wait_for(lambda: primary.execute(SYNCHRONOUS), "the replica to confirm commits")
        options = ["--store", primary.url(database, replica)]
    run = start(cluster.plan(EAST, stand_in=BRISK), *options)
    run.load_up(10, KEYLESS)
    if options:  # Another replica confirms the reload, and is lost with the primary.
        request.addfinalizer((other := Postgres(replica_of=primary)).close)
        replica.stop()
    else:
        old_disk = cluster.copy_disk("loader")
    reload(cluster, 2)
    wait_for(lambda: not run.stages(1), "the old stages to go")
    stages = cluster.stages()
    if options:
        primary.crash()
        other.crash()
        replica.start()
        replica.execute("SELECT pg_promote()")
        request.addfinalizer(Postgres(replica_of=replica).close)
    else:
        with cluster.paused("loader"):
            for path in cluster.node("loader").state_dir.glob("*.sqlite*"):
                path.unlink()
            for path in old_disk.glob("*.sqlite*"):
                shutil.copy(path, cluster.node("loader").state_dir)
    wait_for(lambda: "halted" in cluster.problems(), "the loader to halt")
    run.answers(generation=2)
    assert cluster.recover()["generations"] == [2]
    run.judge()
    assert cluster.stages() == stages
