"""`recover` and old copies of the store, on real processes."""

import json
import shutil
import sqlite3
import subprocess
from contextlib import closing

import pytest

from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from ringserve.protocol import credentials
from ringserve.protocol.cluster import Cluster
from ringserve.system.sql import BOOT_ID
from tests.cli.clients import ask, placed
from tests.known.marks import given, known

EAST = ring("east", "h1", 12)
NO_SOCKETS = shutil.ignore_patterns("*.sock")


def test_restored_halts_only_a_journal_that_a_loader_has_used(cluster, tmp_path):
    cluster.run("init")
    for options in (), ("--state-dir", tmp_path / "elsewhere"):
        refusal = cluster.run("recover", "--restored", *options, check=False)
        assert refusal.returncode == 1 and "--state-dir" in refusal.stderr
    assert not list(tmp_path.glob("elsewhere/*"))


def test_a_recovery_can_be_repeated_and_a_later_halt_asks_for_nothing_that_it_refuses(cluster):
    def restore():
        cluster.kill("loader")
        cluster.run("recover", "--restored")
        cluster.restart("loader")

    cluster.up(cluster.plan(EAST, ring("west", "h2", 12)))
    cluster.run("drain", "--ring", "west")
    restore()
    drained = cluster.plan(ring("west", "h2", 12))
    assert "drained" in cluster.run("recover", "--plan", drained, check=False).stderr
    plan = cluster.plan(EAST, model=cluster.model(2))
    generations = cluster.recover("--plan", plan)["generations"]
    assert cluster.json("recover", "--plan", plan)["generations"] == generations
    assert cluster.json("recover", "--yes")["generations"] == generations
    wait_for(lambda: "usage_gap" in cluster.problems(), "the gap")
    restore()
    # Once the ledger has answered, the loader has heard of its gap.
    wait_for(lambda: "gap" in cluster.run("usage", "--json", check=False).stdout, "the ledger")
    assert cluster.problems() == ["halted"]


def put_back_as_a_snapshot(copy, folder):
    """The lock keeps its inode and its blocks, so nothing shows."""
    [lock] = copy.glob("*/journal.lock")
    with (kept := folder / lock.relative_to(copy)).open("r+b") as file:
        file.write(lock.read_bytes())
    shutil.copystat(lock, kept)
    kept.replace(lock)


LEAVES_NO_TRACE = known("with no reboot, a snapshot of every folder looks like a restart")


@pytest.mark.parametrize("is_snapshot", [False, pytest.param(True, marks=LEAVES_NO_TRACE)])
def test_no_number_is_used_twice_after_every_folder_is_put_back(cluster, is_snapshot):
    cluster.up(plan := cluster.plan(EAST))
    cluster.down()
    shutil.copytree(cluster.folder, copy := cluster.root / "copy")
    cluster.up(plan)
    given(cluster.json("load", cluster.plan(EAST, model=cluster.model(2)))["generation"] == 2)
    cluster.down()
    if is_snapshot:
        put_back_as_a_snapshot(copy, cluster.folder)
    shutil.rmtree(cluster.folder)
    copy.rename(cluster.folder)
    cluster.up(plan)
    assert cluster.json("load", cluster.plan(EAST, model=cluster.model(3)))["generation"] > 2


def test_numbers_jump_after_a_reboot_though_the_loader_restarts_as_it_awaits_marks(cluster):
    cluster.up(cluster.plan(both := ring("east", "h1 h2", 12)))
    for name in "loader", "gw1", "h1", "h2":
        cluster.kill(name, whole_host=True)
    with closing(sqlite3.connect(cluster.node("loader").state_dir / "journal.sqlite")) as db, db:
        db.execute(
            "UPDATE whereabouts SET start = 'another' WHERE start = ?", [BOOT_ID.read_text()]
        )
    for name in "loader", "gw1":
        cluster.restart(name)

    def awaits_only_hosts():
        said = cluster.run("status", "--json", check=False).stdout
        return "not an old copy" in said and "gateway gw1" not in said

    wait_for(awaits_only_hosts, "the gateway to join")
    cluster.kill("loader")
    for name in "loader", "h1", "h2":
        cluster.restart(name)
    assert cluster.json("load", cluster.plan(both, model=cluster.model(2)))["generation"] > 2


def test_a_load_is_recovered_from_its_hosts_when_the_gateway_is_lost_with_the_store(cluster):
    cluster.up(cluster.plan(EAST, ring("west", "h2", 12)))
    stages, answer = placed(cluster), ask(cluster).json()["choices"]
    for name in "loader", "gw1":
        cluster.wipe(name)
    cluster.run("recover", "--state-dir", cluster.node("loader").state_dir)
    for name in "loader", "gw1":
        cluster.restart(name)
    wait_for(lambda: len(cluster.json("status")["nodes"]) == 3, "every node")
    assert cluster.recover()["generations"] == [1]
    wait_for(lambda: ask(cluster).is_success, "an answer")
    assert (placed(cluster), ask(cluster).json()["choices"]) == (stages, answer)


def test_a_share_and_an_amendment_since_the_copy_are_recovered_from_hosts(cluster):
    cluster.up(cluster.plan(EAST), "--spare-hosts", "h2")
    model = cluster.model(2)
    cluster.run("load", cluster.plan(EAST, model=model), "--hold", "50%")
    copy = cluster.copy_disk("loader")
    cluster.run("promote", "--share", "0%")
    cluster.run("load", cluster.plan(ring("west", "h2", 12), model=model), "--amend")
    cluster.kill("loader")
    cluster.wipe("gw1")
    cluster.wipe("loader", copy)
    cluster.run("recover", "--restored", "--state-dir", cluster.node("loader").state_dir)
    for name in "loader", "gw1":
        cluster.restart(name)
    wait_for(cluster.all_joined, "every node")
    cluster.recover()
    assert cluster.json("status")["loads"][-1]["share"] == 0

    def rings():
        return {(each["generation"], each["ring"]) for each in cluster.json("status")["stages"]}

    wait_for(lambda: rings() == {(1, "east"), (2, "west")}, "the amended canary")


def test_a_canary_that_was_promoted_since_the_copy_is_recovered_as_promoted(cluster):
    cluster.up(cluster.plan(EAST))
    cluster.run("load", cluster.plan(EAST, model=cluster.model(2)), "--hold", "0%")
    store = cluster.node("loader").state_dir
    cluster.kill("loader")
    copy = shutil.copytree(store, cluster.root / "copy", ignore=NO_SOCKETS)
    cluster.restart("loader")
    cluster.run("promote")
    cluster.run("load", cluster.plan(EAST, model=cluster.model(3)), "--hold", "0%")
    answer = ask(cluster).json()["choices"]
    for name in "loader", "gw1":
        cluster.wipe(name)
    shutil.copytree(copy, store, dirs_exist_ok=True)
    for name in "loader", "gw1":
        cluster.restart(name)
    wait_for(lambda: cluster.problems() == ["halted"], "every node")
    assert cluster.recover()["generations"] == [2, 3]
    assert cluster.json("history")["loads"][1]["state"] == "serving"
    wait_for(lambda: ask(cluster).is_success, "an answer")
    assert ask(cluster).json()["choices"] == answer


def test_a_witness_that_missed_two_rotations_keeps_a_snapshot_from_undoing_an_unload(cluster):
    cluster.up(cluster.plan(ring("east", "h1 h2", 12)))
    store = cluster.node("loader").state_dir
    for name in "loader", "h1", "h2":
        cluster.kill(name, whole_host=True)
    copy = shutil.copytree(store, cluster.root / "copy" / store.name, ignore=NO_SOCKETS)
    cluster.restart("loader")
    cluster.run("unload", 1)
    memo = cluster.node("gw1").state_dir / "assignment.json"
    wait_for(lambda: json.loads(memo.read_text())["known"]["notices"], "the witness to store it")
    for name in "loader", "gw1":
        cluster.kill(name)
    for _ in range(6):
        credentials.rotate(Cluster(cluster.folder))
    put_back_as_a_snapshot(copy.parent, cluster.folder)
    shutil.rmtree(store)
    copy.rename(store)
    for name in "gw1", "loader":
        cluster.restart(name)
    wait_for(lambda: "unsigned_news" in cluster.problems(), "the witness")
    assert "halted" in cluster.problems()
    for name in "h1", "h2":
        cluster.restart(name)
    assert "generation 1 was retired" in cluster.run("recover", "--yes", check=False).stderr
    assert cluster.stages() == []


def halt(cluster):
    cluster.up(cluster.plan(EAST))
    cluster.kill("loader")
    cluster.run("recover", "--restored")
    cluster.restart("loader")


def test_a_repeated_recovery_does_not_undo_an_unload_against_its_condition(cluster):
    halt(cluster)
    options = "--plan", cluster.plan(EAST, model=cluster.model(2)), "--if-generation", "1"
    [generation] = cluster.recover(*options)["generations"]
    cluster.run("unload", str(generation))
    refusal = cluster.run("recover", *options, check=False)
    assert refusal.returncode == 1 and "halted" in refusal.stderr


def test_a_recovery_with_other_options_is_not_taken_for_a_repeat(cluster):
    halt(cluster)
    cluster.recover("--yes")
    for options in ("--if-generation", "77"), ("--gateways", "another"):
        assert cluster.run("recover", "--yes", *options, check=False).returncode == 1


def test_a_recovery_with_the_same_options_is_taken_for_a_repeat(cluster):
    halt(cluster)
    options = "--yes", "--if-generation", "1", "--gateways", "gw1", "--agents", "h1"
    cluster.recover(*options)
    cluster.run("load", cluster.plan(EAST, model=cluster.model(2)))
    assert cluster.json("recover", *options)["recovered"]


def test_a_chmod_does_not_make_the_store_a_copy(cluster):
    """A copy's numbers jump, and it waits for every node, even a dead host that has a standby."""
    cluster.up(cluster.plan(EAST))
    subprocess.run(["chmod", "-R", "u+r", cluster.folder], check=False)  # Files come and go.
    cluster.kill("loader")
    cluster.restart("loader")
    assert cluster.json("load", cluster.plan(EAST, model=cluster.model(2)))["generation"] == 2
