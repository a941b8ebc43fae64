"""`recover` and old disks of the loader, on real processes."""

import json
import shutil
import sys
from contextlib import closing

import psycopg
import pytest

from ringserve.loader.journal import head_memo
from ringserve.log import holder
from ringserve.log.copy import Copy
from ringserve.log.restore import take_backup
from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from ringserve.proof.processes import alive
from ringserve.proof.watch import settle
from ringserve.protocol import credentials
from ringserve.protocol.cluster import Cluster
from tests.cli.clients import ask, placed
from tests.cli.losses import halt
from tests.postgres import postgres  # noqa: F401

EAST = ring("east", "h1", 12)
NO_SOCKETS = shutil.ignore_patterns("*.sock")


def test_a_recovery_can_be_repeated_and_a_later_halt_asks_for_nothing_that_it_refuses(cluster):
    cluster.up(cluster.plan(EAST, ring("west", "h2", 12)))
    cluster.run("drain", "--ring", "west")
    halt(cluster)
    drained = cluster.plan(ring("west", "h2", 12))
    assert "drained" in cluster.run("recover", "--plan", drained, check=False).stderr
    plan = cluster.plan(EAST, model=cluster.model(2))
    generations = cluster.recover("--plan", plan)["generations"]
    assert cluster.json("recover", "--plan", plan)["generations"] == generations
    assert cluster.json("recover", "--yes")["generations"] == generations
    wait_for(lambda: "usage_gap" in cluster.problems(), "the gap")
    halt(cluster)
    # Once the ledger has answered, the loader has heard of its gap.
    wait_for(lambda: "gap" in cluster.run("usage", "--json", check=False).stdout, "the ledger")
    assert cluster.problems() == ["halted"]


def test_no_number_is_used_twice_after_every_folder_is_put_back(cluster):
    cluster.up(plan := cluster.plan(EAST))
    cluster.down()
    shutil.copytree(cluster.folder, copy := cluster.root / "copy")
    cluster.up(plan)
    assert cluster.json("load", cluster.plan(EAST, model=cluster.model(2)))["generation"] == 2
    cluster.down()
    shutil.rmtree(cluster.folder)
    copy.rename(cluster.folder)
    cluster.up(plan)
    assert cluster.json("load", cluster.plan(EAST, model=cluster.model(3)))["generation"] > 2


def test_numbers_jump_after_a_reboot_though_the_loader_restarts_as_it_awaits_copies(cluster):
    cluster.up(cluster.plan(both := ring("east", "h1 h2", 12)))
    for name in "loader", "gw1", "h1", "h2":
        cluster.kill(name, whole_host=True)
    head_memo.path_of(Cluster(cluster.folder).id).unlink()
    for name in "loader", "gw1":
        cluster.restart(name)

    def awaits_only_hosts():
        said = cluster.run("status", "--json", check=False).stdout
        return "awaiting_copies" in said and "gateway gw1" not in said

    wait_for(awaits_only_hosts, "the gateway to join")
    cluster.kill("loader")
    for name in "loader", "h1", "h2":
        cluster.restart(name)
    assert cluster.json("load", cluster.plan(both, model=cluster.model(2)))["generation"] > 2


def test_a_load_comes_back_from_its_hosts_when_the_gateway_is_lost_with_the_loaders_disk(cluster):
    cluster.up(cluster.plan(EAST, ring("west", "h2", 12)))
    stages, answer = placed(cluster), ask(cluster).json()["choices"]
    for name in "loader", "gw1":
        cluster.wipe(name)
    for name in "loader", "gw1":
        cluster.restart(name)
    wait_for(cluster.all_joined, "every node")
    wait_for(lambda: ask(cluster).is_success, "an answer")
    assert (placed(cluster), ask(cluster).json()["choices"]) == (stages, answer)


def test_a_share_and_an_amendment_since_the_copy_come_back_from_the_holders(cluster):
    cluster.up(cluster.plan(EAST), "--spare-hosts", "h2")
    model = cluster.model(2)
    cluster.run("load", cluster.plan(EAST, model=model), "--hold", "50%")
    copy = cluster.copy_disk("loader")
    cluster.run("promote", "--share", "0%")
    cluster.run("load", cluster.plan(ring("west", "h2", 12), model=model), "--amend")
    cluster.kill("loader")
    cluster.wipe("gw1")
    cluster.wipe("loader", copy)
    for name in "loader", "gw1":
        cluster.restart(name)
    settle(cluster)
    assert cluster.json("status")["loads"][-1]["share"] == 0

    def rings():
        return {(each["generation"], each["ring"]) for each in cluster.json("status")["stages"]}

    wait_for(lambda: rings() == {(1, "east"), (2, "west")}, "the amended canary")


def test_a_canary_that_was_promoted_since_the_copy_comes_back_as_promoted(cluster):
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
    settle(cluster)
    assert cluster.json("history")["loads"][1]["state"] == "serving"
    wait_for(lambda: ask(cluster).is_success, "an answer")
    assert ask(cluster).json()["choices"] == answer


@pytest.mark.parametrize("rotations", [0, 2])
def test_a_snapshot_undoes_no_unload_that_the_hosts_have_missed(cluster, rotations):
    cluster.up(cluster.plan(ring("east", "h1 h2", 12)), "--spare-hosts", "h3,h4,h5")
    snapshot = cluster.copy_disk("loader")
    for name in "h1", "h2":
        cluster.kill(name, whole_host=True)
        wait_for(lambda: f"agent {name}" not in cluster.json("status")["holders"], "a new holder")  # noqa: B023
    assert cluster.json("unload", 1)["has_copy"]
    running = [node for node in cluster.nodes if node.name not in ("h1", "h2")]
    for node in running:
        cluster.kill(node, whole_host=True)
    for _ in range(3 * rotations):
        credentials.rotate(Cluster(cluster.folder))
    cluster.wipe("loader", snapshot)
    for name in "h1", "h2", "loader":
        cluster.restart(name)
    wait_for(lambda: cluster.problems(), "the loader to answer")
    for node in running:
        if node.role != "loader":
            cluster.restart(node)
    settle(cluster)
    assert "halted" not in cluster.problems() and cluster.stages() == []
    assert [load["state"] for load in cluster.json("history")["loads"]] == ["retired"]


@pytest.mark.parametrize("rotations", [0, 1, 2])
def test_an_unload_with_no_copy_outlasts_a_snapshot_and_any_rotations(cluster, rotations):
    """Only the gateway has heard of it."""
    cluster.up(cluster.plan(ring("east", "h1 h2", 12)))
    snapshot = cluster.copy_disk("loader")
    for name in "loader", "h1", "h2":
        cluster.kill(name, whole_host=True)
    cluster.restart("loader")
    assert not cluster.json("unload", 1)["has_copy"]
    memory = cluster.node("gw1").state_dir / "assignment.json"
    wait_for(lambda: json.loads(memory.read_text())["known"]["notices"], "the gateway to store it")
    for name in "loader", "gw1":
        cluster.kill(name)
    for _ in range(3 * rotations):
        credentials.rotate(Cluster(cluster.folder))
    cluster.wipe("loader", snapshot)
    for name in "gw1", "loader", "h1", "h2":
        cluster.restart(name)
    wait_for(lambda: cluster.problems() == ["nothing_loaded"], "every node to join")
    assert cluster.stages() == []
    assert [load["state"] for load in cluster.json("history")["loads"]] == ["retired"]


def test_a_repeated_recovery_does_not_undo_an_unload_against_its_condition(cluster):
    cluster.up(cluster.plan(EAST))
    halt(cluster)
    options = "--plan", cluster.plan(EAST, model=cluster.model(2)), "--if-generation", "1"
    [generation] = cluster.recover(*options)["generations"]
    cluster.run("unload", str(generation))
    refusal = cluster.run("recover", *options, check=False)
    assert refusal.returncode == 1 and "halted" in refusal.stderr


def test_a_load_awaits_the_former_machine_of_a_gateway_that_the_operator_names(cluster):
    cluster.up(cluster.plan(EAST))
    for node in cluster.nodes:
        cluster.wipe(node)
    for node in cluster.nodes:
        cluster.restart(node)
    wait_for(cluster.all_joined, "the nodes")
    cluster.recover("--yes", "--gateways", "gw1")
    plan = cluster.plan(EAST, reload={"place_s": 5})
    assert "gw1 (its former machine)" in cluster.run("load", plan, check=False).stderr


def test_a_recovery_with_other_options_is_not_taken_for_a_repeat(cluster):
    cluster.up(cluster.plan(EAST))
    halt(cluster)
    cluster.recover("--yes")
    for options in ("--if-generation", "77"), ("--gateways", "another"):
        assert cluster.run("recover", "--yes", *options, check=False).returncode == 1


def test_a_recovery_with_the_same_options_is_taken_for_a_repeat(cluster):
    cluster.up(cluster.plan(EAST))
    halt(cluster)
    options = "--yes", "--if-generation", "1", "--gateways", "gw1", "--agents", "h1"
    cluster.recover(*options)
    cluster.run("load", cluster.plan(EAST, model=cluster.model(2)))
    assert cluster.json("recover", *options)["recovered"]


def test_recover_offers_the_log_of_the_only_holder_that_survives(cluster):
    cluster.up(cluster.plan(ring("east", "h1 h2", 12)))
    wait_for(lambda: "the loader" not in cluster.json("status")["holders"], "three holders")
    stages = placed(cluster)
    cluster.kill("loader")
    for name in "gw1", "h1":
        shutil.rmtree(cluster.node(name).state_dir / holder.NAME)
    cluster.wipe("loader")
    cluster.restart("loader")
    wait_for(lambda: cluster.problems() and cluster.all_joined(), "every node")
    wait_for(lambda: cluster.json("history")["loads"], "the holder's journal")
    assert cluster.recover()["generations"] == [1]
    wait_for(lambda: placed(cluster) == stages, "the same stages")


DIES_AS_A_NEW_ERA_BEGINS = """
import os
from ringserve.loader.shell import LoaderNode
real = LoaderNode._lead
LoaderNode._lead = lambda node, log, *more: os._exit(9) if log.lost else real(node, log, *more)
import ringserve.__main__
"""


@pytest.mark.parametrize("has_the_backup", [True, False])
def test_a_loader_that_dies_as_it_gives_up_the_lost_copies_still_halts(cluster, has_the_backup):
    """No node's mark is left, so only the log itself can show that commits were given up.

    A successor on another machine has the log, but not the backup's file.
    """
    cluster.up(cluster.plan(ring("east", "h1 h2", 12)))
    wait_for(lambda: "the loader" not in cluster.json("status")["holders"], "three holders")
    backup, loader = cluster.backup(), cluster.node("loader")
    for name in "loader", "gw1", "h1", "h2":
        cluster.wipe(name)
    head_memo.path_of(Cluster(cluster.folder).id).unlink()
    shutil.copytree(backup, loader.state_dir, dirs_exist_ok=True)
    argv = loader.argv
    loader.argv = [sys.executable, "-c", DIES_AS_A_NEW_ERA_BEGINS, *argv[argv.index("loader") :]]
    for name in "loader", "gw1", "h1", "h2":
        cluster.restart(name)
    wait_for(lambda: cluster.problems() and cluster.all_joined(), "every node")
    command = cluster.spawn([*cluster.command, "recover", "--yes", "--cluster", cluster.folder])
    wait_for(lambda: not alive(loader.process), "the loader to die")
    command.kill()
    loader.argv = argv
    if not has_the_backup:
        (loader.state_dir / "backup.json").unlink()
    cluster.restart("loader")
    cluster.recover()
    wait_for(lambda: {"keys_awaited", "usage_gap"} <= {*cluster.problems()}, "the doubts")


def test_a_backup_on_the_other_loader_is_not_resumed_by_forgetting_the_holders(cluster, postgres):  # noqa: F811
    cluster.up(cluster.plan(ring("east", "h1 h2", 12)), "--store", url := postgres.database())
    wait_for(lambda: "the loader" not in cluster.json("status")["holders"], "three holders")
    backup = cluster.backup()
    cluster.kill("loader")
    with psycopg.connect(url) as database:
        database.execute("DROP SCHEMA public CASCADE; CREATE SCHEMA public")
    with closing(Copy(url, Cluster(cluster.folder).id)) as copy:
        take_backup(backup, copy)  # As another loader does.
    nodes = {"gw1": "gateway", "h1": "agent", "h2": "agent"}
    for name in nodes:
        cluster.wipe(name)
    head_memo.path_of(Cluster(cluster.folder).id).unlink()
    for name in "loader", *nodes:
        cluster.restart(name)
    wait_for(lambda: "awaiting_copies" in cluster.problems() and cluster.all_joined(), "the nodes")
    for name, role in nodes.items():
        cluster.run("forget", role, name, check=False)
    assert "has a backup" in cluster.run("status", check=False).stdout
    assert cluster.recover()["generations"] == [1]
    wait_for(lambda: {"keys_awaited", "usage_gap"} <= {*cluster.problems()}, "the doubts")
