"""The last fixes of 0.11.0's log and weights, combined with other faults on running clusters.

Copy this file to `tests/cli`, and run it with pytest.
"""

import shutil
import time

import numpy as np
import pytest
import safetensors.numpy

from ringserve.loader.journal import head_memo, stored
from ringserve.proof.bench.control_plane import leaders
from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from ringserve.protocol.cluster import Cluster
from tests.backends.models import tiny_model
from tests.cli.clients import answered_by, ask, more_answers, unharmed_traffic


def led(cluster):
    wait_for(lambda: not cluster.run("history", check=False).returncode, "a leader")


def test_a_rotation_and_each_machine_s_restart_keep_numbers_consecutive(cluster):
    cluster.up(plan := cluster.plan(ring("east", "h1 h2", 12)), "--replicated")
    with unharmed_traffic(cluster):
        cluster.run("credentials", "rotate", "--all")
        time.sleep(15)
        for number, member in enumerate(cluster.role("etcd"), 2):
            wait_for(lambda: not cluster.problems(), "a whole store")
            cluster.restart(leaders(cluster)[0])
            cluster.restart(member)
            led(cluster)
            assert cluster.load(plan, "--force").generation == number


def test_a_standby_hands_over_an_unload_after_rotations_and_a_change_of_leader(cluster):
    cluster.up(plan := cluster.plan(ring("east", "h1", 12)), "--replicated")
    for node in cluster.nodes:
        cluster.kill(node, whole_host=True)
    first, witness = cluster.role("loader")[0], cluster.role("gateway")[0]
    for node in first, witness:
        cluster.restart(node)
    wait_for(cluster.problems, "a loader to answer with no quorum")
    assert cluster.json("unload", 1)["has_copy"] is False
    cluster.kill(first)
    cluster.wipe(witness)
    for _ in range(6):
        cluster.run("credentials", "rotate")
    for node in cluster.nodes:
        if node is not first:
            cluster.restart(node)
    wait_for(cluster.stages, "another leader, which knows of no unload")
    cluster.pause(leader := leaders(cluster)[0])
    cluster.restart(first)
    wait_for(lambda: not stored.read_pending(first.state_dir), "the handover")
    cluster.resume(leader)
    wait_for(lambda: not cluster.stages(), "the stages to stop")
    cluster.wipe(first)
    led(cluster)
    assert [row["state"] for row in cluster.json("history")["loads"]] == ["retired"]
    assert cluster.load(plan).generation == answered_by(cluster) > 1


def test_a_late_copy_outlasts_a_rotation_the_loader_s_disk_and_the_folder(cluster):
    east = ring("east", "h1 h2", 12, standby="h3")
    cluster.up(cluster.plan(east))
    with unharmed_traffic(cluster) as traffic:
        for host in "h2", "h3":
            shutil.rmtree(depot := cluster.node(host).state_dir / "weights", ignore_errors=True)
            depot.write_text("not a folder")
        for seed in 2, 3:
            cluster.load(cluster.plan(east, model=cluster.model(seed)))
        cluster.run("credentials", "rotate", "--all")
        cluster.wipe("loader")
        cluster.restart("loader")
        wait_for(lambda: "of generation 2" in cluster.run("status", check=False).stdout, "warning")
        for host in "h2", "h3":
            (cluster.node(host).state_dir / "weights").unlink()
        wait_for(lambda: not cluster.problems(), "the copies")
        away = (folder := cluster.model(2)).rename(cluster.root / "away")
        assert cluster.json("rollback")["generation"] == 4
        cluster.kill("h2", whole_host=True)
        more_answers(traffic)
        away.rename(folder)


@pytest.mark.parametrize("file", ["value_head.safetensors", "head/model.safetensors"])
def test_a_head_is_refused_while_a_real_model_serves(cluster, tmp_path, file):
    east = ring("east", "h1", 3)
    good, bad = tiny_model(tmp_path / "good"), tiny_model(tmp_path / "bad", seed=1)
    (bad / file).parent.mkdir(exist_ok=True)
    safetensors.numpy.save_file({"v_head.weight": np.ones((1, 96), np.float32)}, bad / file)
    cluster.up(cluster.plan(east, model=good))
    for command in "check", "load":
        said = cluster.run(command, cluster.plan(east, model=bad), check=False)
        assert said.returncode and f"{file} holds v_head.weight" in said.stderr
    assert answered_by(cluster) == 1


def test_no_number_is_reused_if_every_copy_goes_back_under_running_nodes(cluster):
    east = ring("east", "h1 h2", 12)
    cluster.up(cluster.plan(east))
    time.sleep(3)
    copies = {name: cluster.copy_disk(name) for name in ("loader", "gw1", "h1", "h2")}
    assert cluster.load(cluster.plan(east, model=cluster.model(2))).generation == 2
    cluster.wipe("loader", copies.pop("loader"))
    for name, copy in copies.items():
        shutil.rmtree(folder := cluster.node(name).state_dir / "log-copy")
        (copy / "log-copy").rename(folder)
    head_memo.path_of(Cluster(cluster.folder).id).unlink()
    (cluster.folder / "highest-generation").unlink()
    cluster.restart("loader")
    wait_for(lambda: "halted" in cluster.problems(), "a halt")
    assert ask(cluster).is_success
    assert min(cluster.recover("--plan", cluster.plan(east))["generations"]) > 2
