"""`up` starts what the plan says, and whatever ends it, leaves nothing behind."""

import errno
import json
import re
import shlex
import shutil
import signal
import socket
from argparse import Namespace
from contextlib import ExitStack, suppress
from pathlib import Path

import httpx
import psutil
import pytest
from msgspec.structs import replace

from ringserve.backends.interface import Pin
from ringserve.cli import up
from ringserve.cli.local.ports import reserve
from ringserve.cli.local.processes import MAX_LOG_BYTES
from ringserve.cli.local.start import _digests
from ringserve.proof.local import HANG_S, wait_for
from ringserve.proof.plans import ring
from ringserve.proof.processes import alive
from ringserve.protocol.plan.schema import Limits, Plan, Reload
from ringserve.system.errors import RingserveError
from tests.cli.clients import answered_by, ask, placed

EAST = ring("east", "h1 h2", 12)


def listing(cluster):
    return json.loads((cluster.folder / "nodes.json").read_text())


def addresses(cluster):
    return {node["name"]: node["address"] for node in listing(cluster)["nodes"]}


def stop(cluster, number=signal.SIGINT):
    cluster.launcher.send_signal(number)
    return cluster.launcher.wait(HANG_S)


def test_with_no_plan_it_runs_tessaly_and_ends_with_a_curl_line_that_works(cluster):
    up = cluster.spawn(cluster.argv("up", "--port", 0))
    curl = next((line for line in up.stdout if line.startswith("curl ")), None)
    assert curl, up.stderr.read()
    words = shlex.split(curl)
    answer = httpx.post(words[1], json=json.loads(words[-1]), timeout=HANG_S, trust_env=False)
    assert answer.json()["choices"][0]["message"]["content"]
    roles = [node["role"] for node in listing(cluster)["nodes"]]
    assert roles == ["loader", *["agent"] * 6, "gateway"]
    assert [stage[:3] for stage in placed(cluster)] == [(1, "east", index) for index in range(12)]


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_nothing_is_left_not_even_of_a_stopped_host(cluster, number):
    cluster.up(cluster.plan(EAST))
    processes = psutil.Process(cluster.launcher.pid).children(recursive=True)
    shared = {m.path for p in processes for m in p.memory_maps() if m.path.startswith("/dev/shm")}
    cluster.pause("h2")
    if number == signal.SIGKILL:
        stop(cluster, number)
        wait_for(lambda: not any(map(alive, processes)), "the kernel to end every process")
    else:
        assert stop(cluster, number) == 0
        assert not any(process.is_running() for process in processes)
        assert not (cluster.folder / "nodes.json").exists()
    assert not any(Path(path).exists() for path in shared)
    assert not cluster.family.members(thorough=True)


def test_ctrl_c_while_stages_load_leaves_nothing(cluster):
    plan = cluster.plan(EAST, stand_in={"load_s": 600})
    cluster.launcher = cluster.spawn(cluster.argv("up", plan, "--port", 0))
    wait_for(lambda: len(cluster.stages()) == 2, "the stages to start")
    assert stop(cluster) == 0
    assert not cluster.family.members(thorough=True)


def test_it_outlives_and_reaps_a_dead_node_whose_argv_then_restarts_it(cluster):
    cluster.up(cluster.plan(EAST), "--gateways", 2, "--spare-hosts", "h8, h9")
    assert list(addresses(cluster)) == ["loader", "h1", "h2", "h8", "h9", "gw1", "gw2"]
    for name in ("h2", "gw1", "loader"):
        doomed = cluster.node(name).family()
        cluster.kill(name)
        wait_for(lambda d=doomed: not any(each.is_running() for each in d), "it to be reaped")
    assert len(psutil.Process(cluster.launcher.pid).children()) == 4
    for name in ("h2", "gw1", "loader"):
        cluster.restart(name)
    wait_for(lambda: healthy(cluster), "the ring to heal")
    assert answered_by(cluster) == 1
    assert "agent h2 was ended by signal 9" in cluster.logs()
    stop(cluster)
    wait_for(lambda: not cluster.family.members(thorough=True), "the restarted nodes to end too")


def test_a_node_that_outlived_a_killed_up_is_not_doubled(cluster):
    plan = cluster.plan(EAST)
    cluster.up(plan)
    cluster.restart("h1")
    stop(cluster, signal.SIGKILL)
    assert "agent h1 is still running" in cluster.run("up", plan, "--port", 0, check=False).stderr


def healthy(cluster):
    with suppress(httpx.TransportError):
        return httpx.get(f"{cluster.gateways[0]}/health", trust_env=False).is_success


def test_a_used_folder_resumes_from_the_journal_on_the_same_ports(cluster):
    first = cluster.plan(EAST)
    cluster.up(first, "--spare-hosts", "h3")
    cluster.load(cluster.plan(ring("west", "h3", 12), model=cluster.model(seed=2)))
    before = addresses(cluster)
    stop(cluster)

    cluster.up(first)
    assert (answered_by(cluster), placed(cluster)) == (2, [(2, "west", 0, "h3")])
    assert addresses(cluster) == before
    stop(cluster)

    cluster.up(cluster.plan(EAST, model=cluster.model(seed=3)))
    assert answered_by(cluster) == 3


def test_encrypt_rows_links_agents_between_different_addresses(cluster):
    cluster.up(cluster.plan(EAST), "--encrypt-rows")
    assert answered_by(cluster) == 1
    own = addresses(cluster)["h2"]
    links = [each for each in cluster.node("h2").process.net_connections() if each.raddr]
    incoming = [each for each in links if "{}:{}".format(*each.laddr) == own]
    assert incoming
    assert all(each.laddr.ip != each.raddr.ip for each in incoming)


def test_a_second_up_on_the_folder_is_refused_and_disturbs_nothing(cluster):
    plan = cluster.plan(EAST)
    cluster.up(plan)
    before = listing(cluster)
    second = cluster.run("up", plan, "--port", 0, check=False)
    assert second.returncode
    assert "another `ringserve up` is running" in second.stderr
    assert listing(cluster) == before
    assert ask(cluster).is_success


def test_a_bad_plan_a_taken_port_and_bad_keys_fail_by_name(cluster):
    def refusal(*words):
        done = cluster.run("up", *words, check=False)
        assert done.returncode
        assert "Traceback" not in done.stderr
        assert not cluster.family.members(thorough=True)
        assert not (cluster.folder / "nodes.json").exists()
        return done.stderr

    plan = cluster.plan(EAST)
    assert "the model has 13 layers" in refusal(cluster.plan(EAST, model=cluster.model(layers=13)))
    assert not list(cluster.folder.iterdir())
    (cluster.folder / "nodes.json").write_text("stale")
    with socket.create_server(("127.0.0.1", 0)) as taken:
        port = taken.getsockname()[1]
        assert f"cannot use port {port}" in refusal(plan, "--port", port)
    assert "--store" in refusal(plan, "--port", 0, "--loaders", 2)
    assert "nowhere.toml" in refusal(plan, "--port", 0, "--api-keys", "nowhere.toml")
    cluster.up(plan)
    assert ask(cluster).is_success


def test_it_leaves_the_folder_of_a_real_deployment_alone(cluster):
    cluster.run("init", "--loaders", "loader.invalid:7400")
    before = (cluster.folder / "cluster.json").read_bytes()
    done = cluster.run("up", "--port", 0, check=False)
    assert "belongs to a cluster whose loader is at loader.invalid:7400" in done.stderr
    assert (cluster.folder / "cluster.json").read_bytes() == before


def test_a_reserved_port_goes_to_its_node_and_to_nobody_else():
    with ExitStack() as stack:
        ports = [stack.enter_context(reserve(0)).getsockname()[1] for _ in range(400)]
        listeners = [
            stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(400)
        ]
        assert len({*ports, *(listener.getsockname()[1] for listener in listeners)}) == 800
        for _ in range(2):
            socket.create_server(("127.0.0.1", ports[0])).close()


def test_a_long_log_is_moved_aside_and_the_node_logs_on(cluster):
    cluster.up(cluster.plan(EAST))
    log = cluster.node("loader").state_dir / "node.log"
    with log.open("ab") as file:
        file.write(bytes(MAX_LOG_BYTES))
    wait_for(lambda: log.stat().st_size < MAX_LOG_BYTES, "the log to be trimmed")
    assert b"the load is complete" in log.with_name("node.log.1").read_bytes()
    cluster.load(cluster.plan(EAST), "--force")
    wait_for(lambda: "the load is complete" in log.read_text(), "the next line")
    assert log.read_text().startswith("{")


def test_it_leaves_a_folder_that_init_made_on_this_machine_alone(cluster):
    cluster.run("init", "--state-dir", cluster.root / "journal")
    before = (cluster.folder / "cluster.json").read_bytes()
    assert "that `up` did not make" in cluster.run("up", "--port", 0, check=False).stderr
    assert (cluster.folder / "cluster.json").read_bytes() == before


def test_the_plan_of_an_interrupted_up_is_not_resumed_in_place_of_the_one_given(cluster):
    right = cluster.plan(EAST)
    cluster.up(right)
    stop(cluster)
    wrong = cluster.plan(EAST, model=cluster.model(seed=2), stand_in={"load_s": 600})
    cluster.launcher = cluster.spawn(cluster.argv("up", wrong, "--port", 0))
    assert any("generation 2 is saved" in line for line in cluster.launcher.stderr)
    stop(cluster)
    cluster.up(right)
    newest = cluster.json("status")["loads"][-1]
    assert (newest["model"], answered_by(cluster)) == (str(right.model), newest["generation"])


def test_with_up_json_deleted_it_resumes_and_does_not_load_the_example(cluster):
    cluster.up(cluster.plan(ring("west", "far", 12)))
    stop(cluster)
    (cluster.folder / "up.json").unlink()
    up = cluster.spawn(cluster.argv("up", "--port", 0))
    assert any(line.startswith("curl ") for line in up.stdout)
    cluster.adopt()
    assert (answered_by(cluster), placed(cluster)) == (1, [(1, "west", 0, "far")])


def test_the_example_serves_again_once_its_folder_has_moved(cluster):
    def start():
        """The example is a small one here, as if it had been edited."""
        cluster.launcher = cluster.spawn(cluster.argv("up", "--port", 0))
        said = next(line for line in cluster.launcher.stderr if "generation" in line)
        assert "is saved" in said
        assert any(line.startswith("curl ") for line in cluster.launcher.stdout)
        cluster.adopt()

    small = cluster.plan(EAST)
    example = cluster.folder / "example"
    shutil.copytree(small.model, example / "weights")
    text = small.path.read_text()
    (example / "tessaly.toml").write_text(re.sub(r"(?m)^model = .*", 'model = "weights"', text))
    start()
    stop(cluster)
    cluster.folder = cluster.folder.rename(cluster.root / "renamed")
    start()
    assert answered_by(cluster) > 1


@pytest.mark.parametrize(
    ("settings", "stored"),
    [
        ({}, "d4e36934b562de2aeefe3558a93cb19d551893c537003905b32938f7c3d05ab0"),
        (
            {"limits": Limits(lost_s=5), "reload": Reload(drain_s=9)},
            "c0f5bf1560af2c88eac47ab42c5782dc7dea29e1c72b369b9da6675ac2068433",
        ),
    ],
)
def test_a_plan_is_known_by_the_digest_that_0_5_0_stored_for_it(settings, stored):
    plan, pin = Plan("m", "/models/v7", (EAST,), **settings), Pin("fake", "1", 12, 8, {})
    assert stored in _digests(plan, pin)
    assert stored not in _digests(replace(plan, model="/models/v8"), pin)


def test_up_names_the_folder_that_is_full(tmp_path, monkeypatch):
    def no_space(folder):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr("ringserve.cli.local.start.lock_folder", no_space)
    with pytest.raises(RingserveError, match=f"cannot write in {tmp_path}: No space"):
        up.run(Namespace(cluster=tmp_path))
