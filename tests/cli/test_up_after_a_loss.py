"""`up` on a folder whose store is halted or lost says what to run, and `recover` as a command."""

import json
import os
import pty
import re
import shlex
import shutil
import subprocess

import psutil
import pytest

from ringserve.log import holder
from ringserve.proof.local import HANG_S, wait_for
from ringserve.proof.plans import ring
from ringserve.proof.watch import settle
from tests.cli.losses import halt
from tests.postgres import postgres  # noqa: F401

EAST = ring("east", "h1 h2", 12)


def stop(cluster):
    cluster.launcher.terminate()
    cluster.launcher.wait(HANG_S)


def advice(text):
    """The words of the command that the text ends in, after `ringserve`."""
    found = re.findall(r": ringserve (.*)$", text, re.MULTILINE)
    return found and shlex.split(found[-1])


def start_up(cluster, plan, *options):
    """Start `up`, and return the command for which it waits."""
    log = cluster.root / "again.log"
    with log.open("wb") as file:
        cluster.launcher = cluster.spawn(cluster.argv("up", plan, "--port", 0, *options), file)
    return wait_for(lambda: advice(log.read_text()), "`up` to say what to run")


def served(cluster):
    wait_for((cluster.folder / "nodes.json").exists, "`up` to go on")
    cluster.adopt()
    return {(row["generation"], row["healthy"]) for row in cluster.json("status")["rings"]}


@pytest.mark.parametrize("loss", ["backup", "lost", "lost database"])
def test_up_resumes_the_load_that_the_copy_holders_have(cluster, request, loss):
    server = request.getfixturevalue("postgres") if loss == "lost database" else None
    url = server and server.database()
    cluster.up(plan := cluster.plan(EAST), *(["--store", url] if url else []))
    state_dir = cluster.node("loader").state_dir
    if loss == "backup":
        cluster.run("backup", cluster.root / "backup")
        assert not (cluster.root / "backup" / "log.sqlite").stat().st_mode & 0o077
    cluster.load(cluster.plan(EAST, model=cluster.model(2)))
    stop(cluster)
    for path in state_dir.glob("*.sqlite*"):
        path.unlink()
    if server:
        for verb in "DROP", "CREATE":
            server.execute(f"{verb} DATABASE {url.rpartition('/')[2]}")
    if loss == "backup":
        shutil.copytree(cluster.root / "backup", state_dir, dirs_exist_ok=True)
    cluster.up(plan)
    assert served(cluster) == {(2, True)}


@pytest.mark.parametrize("survivor", ["a backup", "nothing"])
def test_up_says_what_to_run_if_every_copy_is_lost(cluster, survivor):
    cluster.up(plan := cluster.plan(EAST))
    backup, state_dir = cluster.backup(), cluster.node("loader").state_dir
    stop(cluster)
    for path in cluster.folder.rglob("log.sqlite*"):
        path.unlink()
    for node in cluster.nodes:
        shutil.rmtree(node.state_dir / holder.NAME, ignore_errors=True)
    if survivor == "a backup":
        shutil.copytree(backup, state_dir, dirs_exist_ok=True)
    words = start_up(cluster, plan)
    assert cluster.stages() == []
    assert words[0] == "recover"
    result = cluster.json("recover", *(["--yes"] if survivor == "a backup" else ["--plan", plan]))
    [generation] = result["generations"]
    assert (generation == 1, result["absent"]) == (survivor == "a backup", [])
    assert served(cluster) == {(generation, True)}


def test_up_with_most_of_its_nodes_left_out_says_to_forget_them(cluster):
    cluster.up(plan := cluster.plan(ring("east", "h1", 12)), "--gateways", 3)
    cluster.kill("gw1")
    holders = ["agent h1", "gateway gw2", "gateway gw3"]
    wait_for(lambda: cluster.json("status")["holders"] == holders, "the others to hold the log")
    for gateway in "gw2", "gw3":  # One that is stopped in good order leaves by itself.
        cluster.kill(gateway)
    stop(cluster)
    verb, _, _, *options = start_up(cluster, plan, "--gateways", 1)
    for gateway in "gw2", "gw3":
        cluster.run(verb, "gateway", gateway, *options)
    assert served(cluster) == {(1, True)}


def answered(cluster, answer):
    """Run `recover` at a terminal."""
    keyboard, terminal = pty.openpty()
    try:
        os.write(keyboard, answer)
        argv = [str(word) for word in cluster.argv("recover")]
        return subprocess.run(argv, stdin=terminal, capture_output=True, text=True, timeout=HANG_S)
    finally:
        os.close(keyboard)
        os.close(terminal)


def test_recover_changes_nothing_until_the_operator_confirms_or_names_a_plan(cluster):
    cluster.up(cluster.plan(EAST))
    assert "not halted" in cluster.run("recover", "--yes", check=False).stderr
    halt(cluster)
    unasked = cluster.run("recover", "--json", check=False)
    assert unasked.returncode == 2 and "pass --yes" in unasked.stderr
    assert json.loads(unasked.stdout)["generations"] == [1]
    declined = answered(cluster, b"n\n")
    assert declined.returncode == 1 and "ring east on h1, h2" in declined.stderr
    assert cluster.run("recover", "--plan", "missing.toml", check=False).returncode
    typo = cluster.plan(ring("east", "h1 h9", 12))
    mistyped = cluster.run("recover", "--plan", typo, check=False)
    assert "nothing was changed" in mistyped.stderr and "h9" in mistyped.stderr
    assert cluster.problems() == ["halted"]
    stages = cluster.stages()
    assert answered(cluster, b"y\n").returncode == 0
    settle(cluster)
    assert cluster.stages() == stages
    halt(cluster)
    [generation] = cluster.recover("--plan", cluster.plan(EAST, model=cluster.model(2)))[
        "generations"
    ]
    settle(cluster)
    assert generation > 1 and {stage.generation for stage in cluster.stages()} == {generation}


def test_recover_stops_nothing_for_a_plan_that_a_host_cannot_run(cluster):
    cluster.up(cluster.plan(EAST))
    stages = cluster.stages()
    halt(cluster)
    plan = cluster.plan(EAST, model=cluster.model(2))
    with cluster.paused("loader"):
        command = cluster.spawn(cluster.argv("recover", "--plan", plan))
        # It dials only once it has pinned the weights, so the hosts will find other bytes.
        wait_for(psutil.Process(command.pid).net_connections, "the command to dial")
        shutil.copytree(cluster.model(1), plan.model, dirs_exist_ok=True)
    refusal = command.communicate(timeout=HANG_S)[1]
    assert "nothing was changed" in refusal and "cannot fetch the model" in refusal
    assert "halted" in cluster.problems() and cluster.stages() == stages


def test_a_loader_removes_what_it_left_when_it_was_killed_in_a_backup(cluster):
    cluster.up(cluster.plan(EAST))
    cluster.kill("loader")
    shutil.copytree(cluster.model(2), left := cluster.node("loader").state_dir / "backing-up")
    cluster.restart("loader")
    cluster.run("status", check=False)
    assert not left.exists()
