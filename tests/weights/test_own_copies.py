"""Nodes keep what the live and the previous weights need, whatever happens to the folder."""

import shutil
from dataclasses import replace

import pytest

from ringserve.backends.folder import WEIGHTS
from ringserve.backends.stand_in import write_model
from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from tests.backends.models import tiny_model
from tests.faults.scenario import BRISK, KEYLESS, http_status

EAST = ring("east", "h1 h2", 12, standby="h3")


def overwrite(folder):
    with (folder / WEIGHTS).open("r+b") as file:  # In place, as a link to it would show too.
        file.write(bytes((folder / WEIGHTS).stat().st_size))


@pytest.mark.parametrize("lose", [shutil.rmtree, overwrite])
def test_a_trainer_may_delete_or_overwrite_its_checkpoints(cluster, start, tmp_path, lose):
    def step(seed):
        write_model(folder := tmp_path / f"step-{seed}", 12, seed)
        return replace(cluster.plan(EAST, model=folder, stand_in=BRISK), model=cluster.model(seed))

    run = start(step(1))
    run.load_up(4, KEYLESS)
    wait_for(lambda: not cluster.problems(), "the standby to be ready")
    lose(tmp_path / "step-1")
    cluster.load(step(2))
    wait_for(lambda: not cluster.problems(), "the standby to be ready again")
    lose(tmp_path / "step-2")
    cluster.kill("h2")
    wait_for(lambda: "h3" in {stage.host for stage in cluster.stages()}, "the takeover")
    run.answers(generation=2)
    cluster.restart("h2")
    run.judge()
    assert cluster.json("rollback")["generation"] == 3


def test_a_gateway_restarts_after_its_tokenizer_was_deleted(cluster, tmp_path):
    def is_healthy():
        return http_status(f"{cluster.gateways[0]}/health") == 200

    cluster.up(cluster.plan(ring("east", "h1", 3), model=tiny_model(tmp_path / "step-1")))
    shutil.rmtree(tmp_path / "step-1")
    cluster.kill("h1")  # So that no peer has the files either.
    cluster.restart("gw1")
    cluster.restart("h1")
    wait_for(is_healthy, "the gateway to serve again")


def test_load_and_status_name_a_node_that_cannot_keep_a_copy(cluster):
    cluster.up(cluster.plan(EAST, stand_in=BRISK))
    shutil.rmtree(depot := cluster.node("h2").state_dir / "weights")
    depot.write_text("not a folder")
    warning = "host h2 has no copy of its own of generation 2"
    [note] = cluster.json("load", cluster.plan(EAST, model=cluster.model(2), stand_in=BRISK))[
        "notes"
    ]
    assert warning in note and warning in cluster.run("status").stdout
    depot.unlink()
    wait_for(lambda: not cluster.problems(), "h2 to make its copy")
    assert list(depot.rglob(WEIGHTS))


@pytest.mark.parametrize("restarted", [(), ("h2", "loader")], ids=["running", "restarted"])
def test_weights_that_were_replaced_before_a_node_had_room_are_copied_later(cluster, restarted):
    def warnings():
        problems = cluster.json("status")["problems"]
        return " ".join(each["text"] for each in problems if each["kind"] == "fetch_failing")

    def load(seed):
        cluster.load(cluster.plan(EAST, model=cluster.model(seed), stand_in=BRISK))

    cluster.up(cluster.plan(EAST, stand_in=BRISK))
    for host in "h2", "h3":  # So that no peer has a copy either.
        shutil.rmtree(depot := cluster.node(host).state_dir / "weights", ignore_errors=True)
        depot.write_text("not a folder")
    load(2)
    load(3)
    wait_for(lambda: {stage.generation for stage in cluster.stages()} == {3}, "the drain")
    for name in restarted:
        cluster.restart(name)
    for number in 3, 2:
        warning = f"host h2 has no copy of its own of generation {number}"
        wait_for(lambda text=warning: text in warnings(), warning)
    for host in "h2", "h3":
        (cluster.node(host).state_dir / "weights").unlink()
    wait_for(lambda: not cluster.problems(), "the copies")
    shutil.rmtree(cluster.model(2))
    assert cluster.json("rollback")["generation"] == 4
