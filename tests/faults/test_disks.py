"""Promises 3 and 5 when a node comes back with an old disk, or with none."""

import shutil
import time

import pytest

from ringserve.proof.check.usage import rows_by_layer
from ringserve.proof.history import now
from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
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
    run.answers(generation=3)
    settle(cluster)
    assert cluster.stages() == stages
    run.answers(generation=3)
    newest = reload(cluster, 4)
    assert newest == 4
    assert [load["generation"] for load in cluster.json("history")["loads"]] == [1, 2, 3, 4]
    run.answers(generation=newest)
    run.judge()
    assert generations_since(run, forgot_at) == {3, newest}


@pytest.mark.parametrize("survivor", ["a backup", "nothing"])
def test_a_recovery_from_the_loss_of_every_copy_reuses_and_revives_nothing(
    cluster, start, survivor
):
    run = start(cluster.plan(EAST, stand_in=BRISK))
    run.load_up(30, KEYLESS)
    backup = cluster.backup() if survivor == "a backup" else None
    assert reload(cluster, 2) == 2
    wait_for(lambda: len(cluster.stages()) == 4, "the old stages to go")
    stages = cluster.stages()
    cluster.lose_log(backup)
    forgot_at = cluster.history[-1].at
    wait_for(lambda: cluster.problems() == ["awaiting_copies"], "the loader to wait")
    run.answers(generation=2)
    assert "nodes hold generation 2" in cluster.run("recover", "--yes", check=False).stderr
    assert cluster.stages() == stages and not run.failures()
    plan = cluster.plan(EAST, model=cluster.model(3), stand_in=BRISK)
    [newest] = cluster.recover("--plan", plan)["generations"]
    assert newest > 2 and cluster.load(plan).generation == newest
    run.answers(generation=newest)
    run.judge(may_fail=["generation_retired", "no_ring", "model_not_found"])
    assert generations_since(run, forgot_at) <= {2, newest}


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
    run.load_up(5, KEYLESS)
    run.answers(generation=2)
    run.judge(may_fail=["broken", "no_ring", "generation_retired"])


def test_a_move_since_the_backup_is_recovered_with_a_large_assignment_and_its_patch(cluster, start):
    run = start(cluster.plan(ring("east", "h1", 12)), "--spare-hosts", "h2")
    absent = (ring(f"r{n}", " ".join(f"absent-{n}-{i}" for i in range(12)), 12) for n in range(200))
    cluster.run("load", cluster.plan(*absent, name="large", reload={"place_s": 600}), "--no-wait")
    folder = cluster.node("gw1").state_dir
    stored = StateFile(folder, Cluster(cluster.folder).id)
    wait_for(lambda: len(stored.read().loads) == 2, "the gateway to store the large load")
    whole = (folder / "assignment.json").read_bytes()
    backup = cluster.backup()
    assert not cluster.replace("h1", "h2").error
    wait_for(lambda: stored.read().loads[0].load.placements, "the gateway to store the move")
    cluster.wipe("gw1", cluster.copy_disk("gw1"))  # So that it has no memo, as after a reboot.
    assert (folder / "assignment.json").read_bytes() == whole
    cluster.lose_log(backup)
    cluster.restart("gw1")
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


def test_a_ledger_that_forgot_catches_up_from_the_hosts(cluster, start):
    run = start(cluster.plan(EAST, stand_in=BRISK))
    backup = cluster.backup()
    run.load_up(30, COUNTABLE)
    run.answers(60)
    run.judge()
    cluster.lose_log(backup)
    cluster.recover()
    accept_the_loss(cluster)
    run.judge()
    assert run.assert_exact_usage().complete


@pytest.mark.parametrize("hosts", ["up", "paused"])
def test_a_ledger_that_missed_a_whole_generation_does_not_call_its_zero_complete(
    cluster, start, hosts
):
    run = start(cluster.plan(EAST, stand_in=BRISK))
    backup = cluster.backup()
    reload(cluster, 2)
    answer = run.ask(completion())
    cluster.unload(2)
    assert run.assert_exact_usage(2).complete
    paused = cluster.role("agent") if hosts == "paused" else []
    for node in paused:
        cluster.pause(node)
    cluster.lose_log(backup)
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
    backup = cluster.backup()
    first = run.ask(completion(200, 5))
    assert run.assert_exact_usage().complete
    cluster.lose_log(backup)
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
    for node in "loader", "h1", "gw1":
        cluster.restart(node)
    assert cluster.recover()["generations"] == []
    settle(cluster)
    newest = reload(cluster, 2, ring("east", "h1", 12))
    accept_the_loss(cluster)
    assert cluster.json("usage", "--generation", newest)["complete"]


def test_under_a_loader_with_no_log_a_restarted_agent_goes_on_and_a_rebooted_one_waits(
    cluster, start
):
    run = start(cluster.plan(EAST, WEST, stand_in=BRISK))
    cluster.lose_log(cluster.backup())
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


def test_unload_stops_a_generation_that_a_loader_with_no_log_never_knew(cluster, start):
    run = start(cluster.plan(EAST, stand_in=BRISK))
    assert run.ask(completion()).outcome == "complete"
    cluster.lose_log()
    unloaded = cluster.unload(1)
    assert (unloaded.error, unloaded.unconfirmed_hosts, cluster.stages()) == ("", (), [])
    assert run.health() == 503
    assert cluster.recover()["generations"] == []


@pytest.mark.parametrize("files", ["*.sqlite*", "log.sqlite*", "usage.sqlite*"])
def test_files_that_are_deleted_while_every_node_is_off_cost_nothing(cluster, start, files):
    run = start(cluster.plan(ring("east", "h1", 12), stand_in=BRISK))
    first, report = run.ask(completion(), key="k"), usage(cluster)
    assert first.outcome == "complete" and report.complete
    for node in cluster.nodes:
        cluster.kill(node, whole_host=True)
    for path in cluster.node("loader").state_dir.glob(files):
        path.unlink()
    for node in cluster.nodes:
        cluster.restart(node)
    settle(cluster)
    assert usage(cluster).stages == report.stages
    assert run.ask(completion(), key="k").completion == first.completion


@pytest.mark.parametrize("how", ["files replaced", "lagging replica promoted"])
def test_a_store_that_goes_back_under_a_running_loader_catches_up_and_no_stream_notices(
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
    run.answers(generation=2)
    assert not cluster.unload(7).error  # It needs a commit, so the loader has noticed by now.
    assert [load["generation"] for load in cluster.json("history")["loads"]] == [1, 2]
    assert "halted" not in cluster.problems()
    run.judge()
    assert cluster.stages() == stages


def holders(cluster):
    """Their names, once three nodes hold the log."""

    def named():
        found = cluster.json("status")["holders"]
        return len(found) == 3 and "loader" not in found and [name.split()[1] for name in found]

    return wait_for(named, "three copy holders")


@pytest.mark.parametrize("loader", ["runs on", "restarts"])
def test_unload_succeeds_with_most_holders_away_and_outlives_the_loaders_disk(
    cluster, start, loader
):
    start(cluster.plan(EAST, stand_in=BRISK), "--spare-hosts", "h9")
    away, old_disk = holders(cluster)[:2], cluster.copy_disk("loader")
    for name in away:
        cluster.pause(name)
    if loader == "restarts":
        cluster.restart("loader")
    result = cluster.run("unload", 1)
    assert "has no copy yet" in result.stdout
    assert {stage.host for stage in cluster.stages()} <= set(away)
    kind = "copies_away" if loader == "runs on" else "awaiting_copies"
    [text] = (each["text"] for each in cluster.json("status")["problems"] if each["kind"] == kind)
    assert all(name in text for name in away)
    cluster.wipe("loader", old_disk)
    cluster.restart("loader")
    for name in away:
        cluster.resume(name)
    wait_for(lambda: not cluster.stages(), "the holders' stages to stop")
    assert reload(cluster, 2) == 2
    assert [load["state"] for load in cluster.json("history")["loads"]] == ["retired", "serving"]


def test_an_unload_that_no_node_has_heard_is_committed_once_the_log_starts(cluster, start):
    start(cluster.plan(EAST, stand_in=BRISK))
    holders(cluster)
    for node in cluster.nodes:
        cluster.kill(node, whole_host=True)
    cluster.restart("loader")
    assert cluster.json("unload", 1, "--reason", "a recall")["has_copy"] is False
    for node in cluster.nodes:
        cluster.restart(node)
    pending = cluster.node("loader").state_dir / "pending.json"
    wait_for(lambda: not pending.exists(), "the unload to be confirmed")
    wait_for(cluster.all_joined, "every node to join")
    assert cluster.stages() == [] and "a recall" in cluster.run("history").stdout
    assert cluster.json("unload", 1)["has_copy"] is True


@pytest.mark.parametrize("loader", ["runs on", "restarts"])
def test_forgetting_most_holders_goes_on_from_the_log_that_survives(cluster, start, loader):
    run = start(cluster.plan(ring("east", "h1", 12), stand_in=BRISK), "--spare-hosts", "h2,h3,h4")
    first = run.ask(completion(), key="k")
    lost = [name for name in holders(cluster) if name != "gw1"][-2:]
    [host, *_] = (name for name in ("h1", "h2", "h3", "h4") if name not in lost)
    for name in lost:
        cluster.pause(name)
    for name in lost:
        cluster.wipe(name)
    if loader == "restarts":
        cluster.restart("loader")
    wait_for(lambda: {"copies_away", "awaiting_copies"} & {*cluster.problems()}, "the problem")
    for name in lost:
        cluster.run("forget", "agent", name)
    assert reload(cluster, 2, ring("east", host, 12), reload={"drain_s": 1}) == 2
    again = run.ask(completion(), key="k")
    assert again.status == 410 or again.completion == first.completion
    assert not set(holders(cluster)) & set(lost)


def test_a_takeover_waits_for_no_holder_that_was_lost_with_the_host(
    cluster, start, record_property
):
    run = start(cluster.plan(ring("east", "h1 h2 h3 h4", 12, "h7 h8 h9"), stand_in=BRISK))
    run.load_up(10, KEYLESS)
    lost = {"h2", *[name for name in holders(cluster) if name != "gw1"][:2]}
    for name in lost:
        cluster.pause(name)
    lost_at = now()
    wait_for(lambda: {stage.host for stage in cluster.stages()} & {"h7", "h8", "h9"}, "a takeover")
    run.answers(20)
    record_property("longest gap in seconds", round(run.longest_gap(lost_at), 1))
    assert "copies_away" in cluster.problems()
    for name in lost:
        cluster.resume(name)
    run.judge()
