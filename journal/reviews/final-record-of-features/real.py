"""A real model in BF16 with flex work, faults and broken credentials: real.py FOLDER SEED MODEL"""

import json
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import safetensors.torch
from common import Rings, main

from tests.record import record
from tests.record.callers import TENANTS, new_leg, take
from tests.record.machines import strike

TABLES = "[llama]\nthreads = 1\n[limits]\ncache_rows = 16384\nspare_after_s = 5\n"


class Real(Rings):
    rings, standbys = 1, 1
    mixes = (("callers", {"experts": 0.8}),)  # That is the rig's name for a real model.

    def __init__(self, cluster, seed):
        tiers = {"big": "flex", "mid": "default", "small": "default"}
        lines = [f'{n} = {{ key = "{TENANTS[n]}", tier = "{t}" }}\n' for n, t in tiers.items()]
        Path("keys.toml").write_text("".join(lines))
        for n in (1, 2, 3):  # Each has other weights, so a mixed answer would show.
            shutil.copytree(sys.argv[3], f"experts{n}")
            tensors = safetensors.torch.load_file(path := f"experts{n}/model.safetensors")
            for layer in (0, 29):
                tensors[f"model.layers.{layer}.mlp.down_proj.weight"] *= 1 + (n - 1) / 16
            safetensors.torch.save_file(tensors, path, {"format": "pt"})
        self.begin(cluster, seed, "experts", 30, TABLES)

    def play(self, pool):
        cluster, rng = self.cluster, self.rng

        def kill_stage():
            time.sleep(rng.uniform(8, 14))
            (*_, host, pid), began = rng.choice(cluster.titled("stage")), time.time()
            strike([pid], signal.SIGKILL)
            cluster.note("fault", how="kill stage", nodes=[host], began=began)

        kill_stage()
        loading = pool.submit(self.owner.load, "load")
        kill_stage()
        cluster.expect("the reload ended", "error" not in loading.result())
        kill_stage()
        # While its file is short, each node must make new connections with its old credential.
        files = [path for name in ("h1", "h2", "gw1") for path in Path().glob(f"{name}-*/*/*.pem")]
        whole = {file: file.read_bytes() for file in files}
        for own, trusted in ((0, 1), (0.5, 1), (0.97, 1), (1, 0), (0.5, 0.5)):
            for file, data in whole.items():
                file.write_bytes(
                    data[: int((trusted if file.stem == "trusted" else own) * len(data))]
                )
            with cluster.failing("kill", cluster.nodes["l1"]):
                time.sleep(3)
            time.sleep(10)
            status = cluster.run("status")
            cluster.note("truncated", shares=[own, trusted], problems=status.get("problems"))
            cluster.expect("all nodes rejoin", all(n["connected"] for n in status["nodes"]))
        cluster.expect("a reload ends meanwhile", "error" not in self.owner.load("load"))
        for file, data in whole.items():
            file.write_bytes(data)
        time.sleep(5)


def refer(program, definitions, model, api, bodies):
    """The rig's own asks for float32."""
    given = "\n".join(map(json.dumps, bodies)).encode()
    lines = subprocess.check_output([program, "reference", model, "--api", api], input=given)
    for line, leg in zip(lines.splitlines(), legs := [new_leg("") for _ in bodies], strict=True):
        take(leg, json.loads(line))
    return legs


def more(r):
    """The rig's bound on the distance from `transformers` is for float32."""
    distances = [case[0] for case in r.broken.pop("1: not as transformers", [])]
    r.counts[f"farthest score from float32 in transformers: {max(distances, default=0):.3f}"] = 1
    r.counts["whole: flex"] = sum(c["tenant"] == "big" and bool(c["done"]) for c in r.calls)


record.refer = refer
main(Real, more)
