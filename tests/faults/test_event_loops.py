"""No node's event loop waits for anything outside its process, and nor does its exit."""

import json
import os
import signal
import socket
import sys
from contextlib import ExitStack, suppress
from pathlib import Path

import httpx

from ringserve.cli.local.ports import reserve
from ringserve.proof.local import HANG_S, RINGSERVE, wait_for
from ringserve.proof.plans import ring
from tests.backends.models import tiny_model
from tests.certificates import certificate
from tests.cli.clients import answered_by, more_answers, unharmed_traffic

GUARD = Path(__file__).parents[1] / "loop_guard.py"
HOSTS = ("h1", "h2", "h3", "spare")


def test_no_loop_makes_a_call_that_could_block(cluster, tmp_path):
    """Takes a cluster through all that its nodes do, and `loop_guard.py` watches their loops."""
    issued, pem = certificate(), tmp_path / "site.pem"
    pem.write_text(issued.key + issued.chain)
    keys = cluster.write_api_keys({"ann": "k"})
    (findings := tmp_path / "findings").mkdir()
    with ExitStack() as stack:

        def start(role, name, address=None, *options):
            cluster.command = (sys.executable, str(GUARD), str(findings))
            cluster.start(role, name, address or free(), *options)
            cluster.command = RINGSERVE

        def free():
            return f"127.0.0.1:{stack.enter_context(reserve(0)).getsockname()[1]}"

        loader, monitor, plain, secure = (free() for _ in range(4))
        by_name = loader.replace("127.0.0.1", "localhost")
        cluster.run("init", "--loaders", by_name, "--state-dir", cluster.folder / "loader-loader")
        start("loader", "loader", loader, "--monitor", monitor)
        for host in HOSTS:
            start("agent", host)
        start("gateway", "gw1", plain)
        start("gateway", "gw2", secure, "--api-keys", keys, "--tls-cert", pem)
        cluster.gateways = [f"http://{plain}"] * 2  # The traffic has no certificate or key.
        wait_for(cluster.all_joined, "every node to join")

        east = ring("east", "h1 h2 h3", 12, standby="spare")
        plan = cluster.plan(east, stand_in={"batch_ms": 1})
        cluster.run("check", plan, "--hosts")
        cluster.load(plan)
        with httpx.Client(verify=issued.trust, headers={"Authorization": "Bearer k"}) as client:
            for path in ("health", "metrics", "v1/models"):
                client.get(f"https://{secure}/{path}", timeout=HANG_S).raise_for_status()
            for path in ("", "metrics", "status"):
                client.get(f"http://{monitor}/{path}", timeout=HANG_S)
        assert answered_by(cluster, {"Idempotency-Key": "a key"}) == 1
        with unharmed_traffic(cluster) as traffic:
            cluster.run("credentials", "rotate")
            cluster.load(cluster.plan(east, model=cluster.model(2), stand_in={"batch_ms": 1}))
            cluster.signal_stage(cluster.stages()[-1])
            more_answers(traffic)
            for name in ("h2", "h1", "loader"):
                cluster.restart(name)
                more_answers(traffic)
            cluster.replace("h3", "spare")
        cluster.run("usage")
        cluster.run("backup", tmp_path / "backup")
        cluster.unload(2)
        cluster.load(cluster.plan(ring("east", "h1 h2", 3), model=tiny_model(tmp_path / "llama")))
        chat = {"messages": [{"role": "user", "content": "hello"}], "max_tokens": 4}
        for extra in {"logprobs": True}, {"response_format": {"type": "json_object"}}:
            url = f"http://{plain}/v1/chat/completions"
            httpx.post(url, json=chat | extra, timeout=HANG_S).raise_for_status()
        assert cluster.down() == []
    found = {path.name: sorted(set(path.read_text().splitlines())) for path in findings.iterdir()}
    clean = {role: ["watched"] for role in ("loader", "agent", "gateway")}
    assert found == clean, json.dumps(found, indent=2)


def test_a_gateway_serves_and_exits_with_its_log_and_its_files_blocked(cluster, tmp_path):
    cluster.up(cluster.plan(ring("east", "h1", 12), limits={"queue_s": 3}))
    keys = cluster.write_api_keys({"ann": "k"})
    unread, log = os.pipe()
    with reserve(0) as port, open(unread, "rb"), open(log, "wb", buffering=0) as full:
        os.set_blocking(log, False)
        while full.write(bytes(4096)):
            pass
        os.set_blocking(log, True)
        address = f"127.0.0.1:{port.getsockname()[1]}"
        state = tmp_path / "state"
        argv = cluster.argv("gateway", "--name", "sick", "--listen", address, "--api-keys", keys)
        gateway = cluster.spawn([*argv, "--state-dir", state], full)

        def listens():
            with socket.socket() as sock:
                return not sock.connect_ex(port.getsockname())

        wait_for(listens, "the gateway to listen")
        cluster.gateways = [f"http://{address}"]
        assert answered_by(cluster, {"Authorization": "Bearer k"}) == 1

        def is_read():
            with suppress(OSError):  # ENXIO, until the gateway has opened the other end.
                return os.open(keys, os.O_WRONLY | os.O_NONBLOCK)

        # Reading a named pipe whose writer is silent hangs, as on a mount that has stopped.
        os.mkfifo(hung := tmp_path / "hung")
        hung.rename(keys)
        with open(wait_for(is_read, "the gateway to read its keys"), "wb"):
            body = {"prompt": "hello", "max_tokens": 4}
            headers = {"Authorization": "Bearer k", "Idempotency-Key": "a key"}
            keyed = httpx.post(
                f"http://{address}/v1/completions", json=body, headers=headers, timeout=HANG_S
            )
            assert keyed.status_code == 200
            assert answered_by(cluster, {"Authorization": "Bearer k"}) == 1
            gateway.send_signal(signal.SIGTERM)
            assert gateway.wait(HANG_S) == 0
