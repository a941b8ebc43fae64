"""Keeps the logs that a release writes for a keyed request of 3 tokens, and for its resend.

Usage: python -m tests.usage.write_logs RELEASE ITS_PROGRAM
"""

import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

import httpx

from ringserve.proof.local import LocalCluster
from ringserve.proof.plans import ring
from ringserve.usage.log import _split

BODY = {"model": "m", "prompt": [1] * 40, "max_tokens": 3, "ignore_eos": True}

if __name__ == "__main__":
    release, program = sys.argv[1:]
    kept = Path(__file__).with_name("released-logs") / release
    kept.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory() as root, ExitStack() as stack:
        cluster = LocalCluster(Path(root), [program])
        stack.callback(cluster.down)
        cluster.up(cluster.plan(ring("east", "h1", 12)))
        url = f"{cluster.gateways[0]}/v1/completions"
        for _ in range(2):
            httpx.post(url, json=BODY, headers={"Idempotency-Key": "order"}, trust_env=False)
        assert cluster.json("usage")["complete"]
        for node in map(cluster.node, ("h1", "gw1")):
            (data,) = (each.read_bytes() for each in node.state_dir.rglob("*.segment"))
            (kept / node.role).write_bytes(data[: _split(data)[1]])
