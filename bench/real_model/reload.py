"""How long after `ringserve load` a real model's new weights answer, beside 16 streams.

Usage: python bench/real_model/reload.py [MODEL] [RELOADS]

Each new checkpoint differs in every tensor. It prints each reload's phases, and last their median.
"""

import json
import shutil
import statistics
import sys
import threading
import time
from pathlib import Path
from tempfile import TemporaryDirectory

import httpx
import ml_dtypes  # noqa: F401
from huggingface_hub import snapshot_download
from safetensors.numpy import load_file, save_file

from ringserve.proof.local import LocalCluster
from ringserve.proof.plans import ring

STREAMS = 16
CHAT = {"model": "m", "messages": [{"role": "user", "content": "Tell me about rivers."}]}


def checkpoint(source, folder, step):
    shutil.copytree(source, folder, ignore=shutil.ignore_patterns("*.safetensors", "onnx", "runs"))
    tensors = load_file(source / "model.safetensors")
    for tensor in tensors.values():
        tensor.view("u2").ravel()[:] ^= step
    save_file(tensors, folder / "model.safetensors")
    return folder


def ask(client, url, tokens):
    """Return the generation that answered. An answer that is cut raises."""
    body = CHAT | {"max_tokens": tokens, "stream": True}
    reply = client.post(f"{url}/v1/chat/completions", json=body).raise_for_status()
    assert reply.text.endswith("data: [DONE]\n\n"), reply.text[-300:]
    return int(reply.headers["Ringserve-Generation"])


def chat(url, stop, failures):
    with httpx.Client(timeout=120, trust_env=False) as client:
        while not stop.is_set():
            try:
                ask(client, url, 32)
            except (httpx.HTTPError, AssertionError) as error:
                failures.append(error)


def main(model="HuggingFaceTB/SmolLM2-135M-Instruct", reloads=5):
    source = Path(snapshot_download(model, allow_patterns=["*.json", "*.txt", "*.safetensors"]))
    layers = json.loads((source / "config.json").read_text())["num_hidden_layers"]
    with TemporaryDirectory() as root:
        cluster, stop, failures, times = LocalCluster(Path(root)), threading.Event(), [], []
        folders = [checkpoint(source, Path(root, f"step-{n}"), n) for n in range(int(reloads) + 1)]
        rings, threads = [ring("r", "h1 h2", layers)], {"threads": 2}
        first, *plans = (cluster.plan(*rings, model=each, llama=threads) for each in folders)
        try:
            cluster.up(first)
            url, probe = cluster.gateways[0], httpx.Client(timeout=120, trust_env=False)
            for _ in range(STREAMS):
                threading.Thread(target=chat, args=(url, stop, failures), daemon=True).start()
            for generation, plan in enumerate(plans, 2):
                time.sleep(3)
                began, unix_time = time.monotonic(), time.time()
                loading = cluster.spawn(cluster.argv("load", plan))
                while ask(probe, url, 1) < generation:
                    time.sleep(0.02)
                times.append(time.monotonic() - began)
                row = cluster.json("status")["loads"][-1]
                phases = (row["progress"] or {}).get("phases_s", {})
                shown = ", ".join(f"{name} {seconds:.2f}" for name, seconds in phases.items())
                saved_s = row["saved_at"] - unix_time
                print(f"answers after {times[-1]:.2f} s: saved {saved_s:.2f}, {shown}", flush=True)
                assert loading.wait() == 0, loading.stderr.read()
            stop.set()
            print(f"{len(failures)} failed; median {statistics.median(times):.2f} s")
        finally:
            stop.set()
            cluster.down()


if __name__ == "__main__":
    main(*sys.argv[1:])
