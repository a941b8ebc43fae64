"""A file of 10,000 prompts on the Tessaly ring, through a killed command and gateway and a reload.

Usage: python journal/experiments/batch_10000.py
"""

import json
import random
import time
from collections import Counter
from pathlib import Path
from tempfile import TemporaryDirectory

import psutil

from ringserve.proof.local import LocalCluster, wait_for
from ringserve.proof.oracle import Oracle
from ringserve.proof.plans import ring

LINES = 10_000


def body(chance):
    words = " ".join(f"w{chance.randrange(9999)}" for _ in range(chance.randint(20, 100)))
    messages = [{"role": "user", "content": words}]
    return {"messages": messages, "max_tokens": chance.randint(16, 48), "ignore_eos": True}


def run(cluster):
    chance, source, output = random.Random(), cluster.root / "in", cluster.root / "out"
    bodies = {f"q{n}": body(chance) | {"seed": n} for n in range(LINES)}
    lines = ({"custom_id": k, "url": "/v1/chat/completions", "body": v} for k, v in bodies.items())
    source.write_text("\r\n".join(map(json.dumps, lines)), "utf-8-sig")
    east = ring("east", "h1 h1 h2 h2 h3 h3 h4 h4 h5 h5 h6 h6", 96)
    tessaly = {"batch_ms": 1.0, "row_us": 5.0, "load_s": 10}
    old, new = (cluster.plan(east, model=cluster.model(n, 96), stand_in=tessaly) for n in (1, 2))
    cluster.up(old, "--gateways", 2)
    began, log = time.monotonic(), (cluster.root / "log").open("ab")

    def at(count, what):
        wait_for(lambda: output.exists() and output.read_bytes().count(b"\n") >= count, what, 600)
        used = psutil.Process(command.pid)
        memory, cpu_s = used.memory_info().rss >> 20, sum(used.cpu_times()[:2])
        print(f"{time.monotonic() - began:.0f} s: {what}; {memory} MiB, {cpu_s:.0f} s of CPU")

    command = cluster.spawn(cluster.argv("batch", source, output), log)
    at(1500, "the command is killed")
    command.kill()
    command.wait()
    command = cluster.spawn(cluster.argv("batch", source, output), log)
    at(3000, "the reload begins")
    loading = cluster.spawn(cluster.argv("load", new))
    at(4500, "a gateway is killed")
    cluster.kill("gw1")
    at(5500, "the gateway restarts")
    cluster.restart("gw1")
    at(9500, "nearly done")
    assert command.wait() == loading.wait() == 0
    print((cluster.root / "log").read_text(), f"{time.monotonic() - began:.0f} s in all")

    results = [json.loads(line) for line in output.read_bytes().splitlines()]
    assert sorted(each["custom_id"] for each in results) == sorted(bodies)
    oracle, ends, tokens = Oracle(), Counter(), Counter()
    for result in results:
        answer = result["response"]["body"]
        ends[end := answer.get("system_fingerprint") or result["error"]["code"]] += 1
        if not result["error"]:
            model = str(cluster.model(int(end.removeprefix("generation-")), 96))
            expected = oracle.answer(model, bodies[result["custom_id"]], 9999).text
            assert answer["choices"][0]["message"]["content"] == expected
            tokens.update({k: answer["usage"][k] for k in ("prompt_tokens", "completion_tokens")})
    print(ends, tokens, cluster.json("usage", "--by", "tenant", "--tenant", "default"))


with TemporaryDirectory() as root:
    local = LocalCluster(Path(root))
    try:
        run(local)
    finally:
        local.down()
