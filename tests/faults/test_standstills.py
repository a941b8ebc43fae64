"""A connection, a disk or a helper process stands still, on real processes."""

import os
import shutil
import signal
import socket
import subprocess
import threading
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from types import SimpleNamespace

import httpx
import pytest

from ringserve.proof.local import HANG_S, wait_for
from ringserve.proof.plans import ring
from ringserve.proof.processes import send_signal, title
from ringserve.proof.relay import Relay
from ringserve.proof.sickness import unkillable
from tests.faults.hangs import hang
from tests.known.marks import given

PACE = {"batch_ms": 20}
STILL_S = 15
"""A stream with no token for so long has stopped. A stalled link is to be replaced in about 6 s."""


def answers(cluster):
    body = {"prompt": "Hello", "max_tokens": 1}
    return httpx.post(f"{cluster.gateways[0]}/v1/completions", json=body, timeout=HANG_S).is_success


@contextmanager
def begun_stream(cluster):
    """Yield a function that says whether the stream gets another hundred tokens."""
    body = {"prompt": "Hello", "max_tokens": 20_000, "ignore_eos": True, "stream": True}
    url, token = f"{cluster.gateways[0]}/v1/completions", threading.Event()

    def read():
        with suppress(httpx.HTTPError):
            for line in response.iter_lines():
                if '"choices"' in line:
                    token.set()

    def next_token(still_s):
        token.clear()
        return token.wait(still_s)

    wait_for(lambda: answers(cluster), "the ring to answer")
    with httpx.stream("POST", url, json=body, timeout=HANG_S) as response:
        threading.Thread(target=read, daemon=True).start()
        assert token.wait(HANG_S)
        yield lambda still_s=STILL_S: all(next_token(still_s) for _ in range(100))


class Tunnel(Relay):
    """Its open connections can stop for good, while new ones work."""

    stuck = frozenset()
    directions = "in out"

    def stick(self):
        self.stuck = frozenset(self._sockets)

    def _pump(self, source, sink, direction):
        with suppress(OSError):
            while data := source.recv(1 << 16):
                if source not in self.stuck or direction not in self.directions:
                    sink.sendall(data)
        if source not in self.stuck:
            with suppress(OSError):
                sink.shutdown(socket.SHUT_RDWR)


@pytest.mark.parametrize(
    ("hosts", "directions"),
    [("h1 h2", "in out"), ("h2 h2", "in out"), ("h1 h2", "in")],
    ids=["from a host", "from a gateway", "one way"],
)
def test_a_link_that_stalls_in_a_relay_is_dialled_again(cluster, hosts, directions):
    cluster.up(cluster.plan(ring("east", hosts, 2), stand_in=PACE))
    node = cluster.node("h2")
    tunnel = node.relay = Tunnel(node.address)
    tunnel.directions = directions
    node.argv += ["--advertise", tunnel.address]
    cluster.restart(node)
    wait_for(lambda: tunnel.address in str(cluster.json("status")["nodes"]), "the new address")
    wait_for(lambda: tunnel._sockets, "a link through the relay")
    with begun_stream(cluster) as goes_on:
        tunnel.stick()
        assert tunnel.stuck
        assert goes_on(STILL_S if "out" in directions else 3 * STILL_S)


def helpers(cluster, kind):
    def found():
        family = cluster.node("h1").family()
        return [each for each in family if title(each).startswith(f"ringserve {kind}")]

    return wait_for(found, f"a {kind} process")


@pytest.mark.parametrize("helper", ["parked", "keeper"])
def test_a_stopped_helper_process_holds_no_reload_up(cluster, helper):
    east = ring("east", "h1", 2)
    cluster.up(cluster.plan(east))
    new = cluster.plan(east, model=cluster.model(2, 2))
    send_signal(helpers(cluster, helper), signal.SIGSTOP)
    loaded = cluster.load(new, check=False, within_s=STILL_S + 5)
    assert not loaded.error


@pytest.mark.parametrize("helper", ["parked", "keeper"])
def test_a_hung_helper_process_fails_no_reload(cluster, helper):
    east = ring("east", "h1", 2)
    cluster.up(cluster.plan(east))
    new = cluster.plan(east, model=cluster.model(2, 2))
    for each in helpers(cluster, helper):
        hang(each.pid)
    assert not cluster.load(new, check=False).error
    assert answers(cluster)


def test_a_crashed_stage_keeps_its_memory_though_its_parked_process_hangs(cluster):
    cluster.up(cluster.plan(ring("east", "h1", 1)))
    (stage,) = cluster.stages()
    for each in helpers(cluster, "parked"):
        hang(each.pid)
    log = cluster.node("h1").state_dir / "node.log"
    cluster.signal_stage(stage)
    wait_for(lambda: log.read_text().count("a stage is ready after") > 1, "the stage to return")
    assert "has hung; killing it" in log.read_text()
    assert "its memory was kept" in log.read_text()
    wait_for(lambda: answers(cluster), "the ring to answer")


JUMP_TO_ITSELF = {"x86_64": b"\xeb\xfe", "aarch64": b"\0\0\0\x14"}


def spin(helper):
    """Overwrite the system call in which it waits, and have it begin that again."""

    def next_instruction():
        words = Path(f"/proc/{helper.pid}/syscall").read_text().split()
        return helper.status() == "sleeping" and len(words) > 3 and int(words[-1], 16)

    jump = JUMP_TO_ITSELF[os.uname().machine]
    with open(f"/proc/{helper.pid}/mem", "r+b", buffering=0) as memory:
        memory.seek(wait_for(next_instruction, "the helper to wait") - len(jump))
        memory.write(jump)
    helper.suspend()
    wait_for(lambda: helper.status() == "stopped", "the helper to stop")
    helper.resume()


@pytest.mark.parametrize("helper", ["parked", "keeper"])
@pytest.mark.parametrize("fault", ["spins", "cannot be killed"])
def test_a_helper_process_that_spins_or_cannot_die_fails_no_reload(cluster, helper, fault):
    east = ring("east", "h1", 2)
    cluster.up(cluster.plan(east))
    new = cluster.plan(east, model=cluster.model(2, 2))
    with ExitStack() as faults:
        for each in helpers(cluster, helper):
            if fault == "spins":
                spin(each)
            else:
                faults.enter_context(unkillable(cluster, SimpleNamespace(host="h1", pid=each.pid)))
        assert not cluster.load(new, check=False).error
        assert answers(cluster)
    assert "has hung; killing it" in (cluster.node("h1").state_dir / "node.log").read_text()


ON_ITS_OWN_DISK = 'mkfs.ext4 -q "$0.img" 512M && mount -o loop "$0.img" "$0" && exec "$@"'
FROZEN = 'cd "$0" && mountpoint -q . && fsfreeze -f . && { echo; read _; fsfreeze -u .; }'
"""It thaws once its input closes, as that does however the test ends."""


def on_its_own_disk(folder):
    return ["unshare", "--mount", "sh", "-c", ON_ITS_OWN_DISK, str(folder)]


@contextmanager
def frozen_disk(node):
    folder = f"/proc/{node.process.pid}/root{node.state_dir}"
    assert os.stat(folder).st_dev != node.state_dir.stat().st_dev
    argv = ["nsenter", "-m", "-t", str(node.process.pid), "sh", "-c", FROZEN, node.state_dir]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(argv, start_new_session=True, **pipes) as freezer:
        assert freezer.stdout.readline()
        yield


@pytest.fixture
def can_freeze(tmp_path):
    (trial := tmp_path / "trial").mkdir()
    mount = [*on_its_own_disk(trial), "true"]
    if not shutil.which("fsfreeze") or subprocess.run(mount, check=False).returncode:
        pytest.skip("it needs to mount and freeze an ext4 file system")


def test_a_standby_with_a_stalled_disk_gives_way_to_the_next(cluster, can_freeze):
    cluster.up(cluster.plan(ring("east", "h1 h2", 2, "h3 h4"), stand_in=PACE))
    node = cluster.node("h3")
    cluster.wipe(node)
    wait_for(lambda: "standby_unfit" in cluster.problems(), "the standby to be missed")
    node.argv[:0] = on_its_own_disk(node.state_dir)
    cluster.restart(node)
    both = {"h3": [2, 2], "h4": [2, 2]}
    wait_for(lambda: cluster.json("status")["rings"][0]["staged"] == both, "staged weights")
    with begun_stream(cluster) as goes_on, frozen_disk(node):
        cluster.kill("h2", whole_host=True)
        assert goes_on(4 * STILL_S)


@pytest.fixture
def node(cluster, can_freeze):
    """A host with its own disk, in a ring with no standby."""
    cluster.up(cluster.plan(ring("east", "h1 h2", 2), stand_in=PACE))
    node = cluster.node("h2")
    cluster.wipe(node)
    node.argv[:0] = on_its_own_disk(node.state_dir)
    cluster.restart(node)
    return node


def test_a_host_s_stalled_disk_stops_no_stream(cluster, node):
    with begun_stream(cluster) as goes_on, frozen_disk(node):
        assert goes_on()


def test_a_gateway_s_stalled_disk_stops_no_stream_and_loses_no_bill(cluster, can_freeze):
    cluster.up(cluster.plan(ring("east", "h1 h2", 2), stand_in=PACE))
    [node] = cluster.role("gateway")
    cluster.wipe(node)
    node.argv[:0] = on_its_own_disk(node.state_dir)
    cluster.restart(node)
    wait_for(cluster.all_joined, "the gateway to join")
    body = {"prompt": "Hello", "max_tokens": 7, "ignore_eos": True}
    with begun_stream(cluster) as goes_on, frozen_disk(node):
        assert goes_on()
        answer = httpx.post(f"{cluster.gateways[0]}/v1/completions", json=body, timeout=HANG_S)
        assert answer.is_success and goes_on()

    def billed():
        lines = cluster.json("usage", "--by", "request")["requests"]
        return [line["completion_tokens"] for line in lines if line["id"] == answer.json()["id"]]

    wait_for(lambda: billed() == [7], "the bill")


def test_a_stage_that_is_killed_while_its_disk_is_frozen_returns_and_loses_no_count(cluster, node):
    """The host has one gap already, for the disk that its own has replaced."""
    wait_for(lambda: answers(cluster), "the ring to answer")
    gaps = cluster.json("usage")["gaps"]
    with begun_stream(cluster) as goes_on, frozen_disk(node):
        assert goes_on()
        (stage,) = (each for each in cluster.stages() if each.host == "h2")
        node.process.suspend()
        cluster.signal_stage(stage)
        node.process.resume()
        assert goes_on()
    wait_for(lambda: rows_agree(cluster.json("usage")), "the stages' rows to agree")
    assert cluster.json("usage")["gaps"] == gaps


def rows_agree(usage):
    first, last = (stage["rows"] for stage in usage["stages"])
    return first == last > 200


def test_a_load_goes_round_a_frozen_disk_if_there_is_a_standby(cluster, can_freeze):
    east = ring("east", "h1 h2", 2, "h3")
    cluster.up(cluster.plan(ring("east", "h1 h2 h3", 3), stand_in=PACE))
    cluster.wipe(node := cluster.node("h2"))
    node.argv[:0] = on_its_own_disk(node.state_dir)
    cluster.restart(node)
    cluster.run("load", cluster.plan(east, stand_in=PACE).path)
    new = cluster.plan(east, stand_in={"batch_ms": 10})
    with begun_stream(cluster) as goes_on, frozen_disk(node):
        given(goes_on(4 * STILL_S))
        done = cluster.run("load", new.path, "--keep-hosts", "--timeout", "35", check=False)
        given("generation 3 is saved" in done.stderr)
        body = {"prompt": "Hello", "max_tokens": 1}
        answer = httpx.post(f"{cluster.gateways[0]}/v1/completions", json=body, timeout=HANG_S)
        assert answer.headers.get("ringserve-generation") == "3"
