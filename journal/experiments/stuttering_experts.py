"""A host with experts runs for 50 ms and stops for 50. Use `pytest -s -p tests.conftest`."""

import signal
import threading
import time
from contextlib import suppress

import httpx

from ringserve.proof.plans import ring
from ringserve.proof.processes import send_signal
from tests.backends.models import QWEN3_MOE, tiny_model


def test_stutter(cluster):
    shape = QWEN3_MOE | {"mlp_only_layers": [], "moe_intermediate_size": 2048, "hidden_size": 192}
    model = tiny_model(cluster.root / "moe", **shape)
    cluster.up(cluster.plan(ring("r", "h1 h2 h3", 3, "h7"), model=model))
    over = threading.Event()

    def ask():
        body = {"prompt": "Hi", "max_tokens": 200, "ignore_eos": True}
        while not over.is_set():
            with suppress(httpx.HTTPError):
                httpx.post(f"{cluster.gateways[0]}/v1/completions", json=body, timeout=60)

    def moves():
        log = (cluster.root / "cluster/loader-loader/node.log").read_text()
        return [line for line in log.splitlines() if "moved ring" in line]

    for _ in range(12):
        threading.Thread(target=ask, daemon=True).start()
    time.sleep(12)
    assert not moves()
    family, began = cluster.node("h2").family(), time.monotonic()
    while time.monotonic() < began + 70 and not moves():
        for number in signal.SIGSTOP, signal.SIGCONT:
            send_signal(family, number)
            time.sleep(0.05)
    over.set()
    print("RESULT", round(time.monotonic() - began), moves(), cluster.problems())
