"""Records what clients and operators send and get back while nodes fail. README.md has the runs."""

import argparse
import json
import os
import random
import resource
import shutil
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from tests.record import source
from tests.record.cluster import LOADERS, Cluster, until
from tests.record.faults import FAULTS, Faults
from tests.record.loads import MEASURED
from tests.record.operators import (
    CHANGES,
    ROUGH_CHANGES,
    Operator,
    Restless,
    accept_gaps,
    export,
    settle,
    watch,
)
from tests.record.scenes import BRIEF, SCENES
from tests.record.stores import CASES, Case, draw_case

# Two sets of 12 layers leave a device 69,000 rows, so that even light traffic fills what is lent.
TIGHT = """[stand_in]
batch_ms = 1.0
row_us = 2.0
read_ns = 0.95
attend_ns = 0.04
load_s = 1
device_gb = 73
[limits]
context_tokens = 16384
cache_rows = 100000
spare_after_s = 5
"""
# Only float32 can be held to the scores of `transformers`.
EXPERTS = """[llama]
threads = 1
precision = "float32"
[limits]
cache_rows = 6144
spare_after_s = 5
"""
TESSALY = "[stand_in]\nbatch_ms = 1.0\nrow_us = 5.0\nload_s = 10\ndevice_gb = 73\n"
LIGHT = "[stand_in]\nbatch_ms = 1.0\nload_s = 1\n[reload]\nplace_s = 120\n"
FEATURES = ("calm", "gateways", "serial", "storm")


def hosts(*numbers):
    return [f"h{number}" for number in numbers]


def module(name, *words):
    env = os.environ | {"PYTHONPATH": str(Path(__file__).parents[2]), "HF_HUB_OFFLINE": "1"}
    argv = [sys.executable, "-m", f"tests.record.{name}", *map(str, words)]
    return subprocess.Popen(argv, env=env)


class Run:
    def __init__(self, cluster, args):
        self.cluster, self.args, self.rng = cluster, args, random.Random(args.seed)
        self.first, self.clients = args.scenes[0], []
        self.changes, self.gap_s = (CHANGES, 40) if self.first in FEATURES else (ROUGH_CHANGES, 8)
        if self.first in FEATURES:
            self._set_features()
        elif self.first in BRIEF:
            self._set_brief()
        else:
            self._set_light()
        # In these, every fault has a standby or ends in time, so none may cost a stream.
        cluster.note("run", lossless=self.first in (*FEATURES, *BRIEF, "rotation"))

    def _write_weights(self, model, layers, *options):
        for n in (1, 2, 3):
            seed = self.rng.randrange(10**6)
            self.cluster.must(
                "stand-in", f"{model}{n}", "--layers", layers, "--seed", seed, *options
            )
            self.cluster.note("weights", folder=f"{model}{n}", seed=seed, layers=layers)

    def _operator(self, model, placed, *rest):
        return Operator(self.cluster, model, self.args.seed, {model: placed}, *rest)

    def _deploy_fetching(self, count):
        os.environ["SSL_CERT_FILE"] = str(self.cluster.folder / "source.pem")
        self.cluster.deploy(self.args.store, hosts(*range(1, count + 1)), fetching=True)
        source.serve(self.cluster.folder, self.args.seed)
        argv = [self.cluster.program, "plan", "manifest", self.operators[0].plan(3)]
        Path("large3/ringserve-manifest.json").write_bytes(subprocess.check_output(argv))
        self.operators[0].fetching = True

    def _set_features(self):
        args, layers = self.args, 4
        self._write_weights("large", 36, "--layer-mb", 1)
        if args.real:
            layers = json.loads((args.real / "config.json").read_text())["num_hidden_layers"]
            for n in (1, 2, 3):
                shutil.copytree(args.real, f"experts{n}", copy_function=os.symlink)
        else:
            assert not module("experts", args.seed).wait()
        large = self._operator("large", hosts(1, 2, 3), hosts(4, 5), 36, TIGHT)
        experts = self._operator("experts", hosts(6, 7), hosts(8), layers, EXPERTS)
        if args.two_rings:
            large.standby, large.rings["west"] = [], hosts(4, 5, 5)
        self.operators = self.restless = [large, experts]
        self.mixes = [
            ("callers", {"large": args.rate, "experts": args.rate / 2, "agents": args.agents}),
            ("stock", {"large": args.rate / 2, "experts": args.rate / 6}),
        ]
        self._deploy_fetching(8)

    def _set_brief(self):
        self._write_weights("large", 96, "--layer-mb", 0)
        placed, sessions = sorted(hosts(*range(1, 7)) * 2), self.args.sessions
        self.operators, self.restless = [self._operator("large", placed, [], 96, TESSALY)], []
        self.mixes = [("callers", {"sessions": sessions // 2, "flood": sessions / 60})] * 2
        self._deploy_fetching(7)

    def _set_light(self):
        """One model that the scenes change, and beside it one whose operator never rests."""
        args, cluster = self.args, self.cluster
        names = hosts(*range(1, 1 + (2 if args.up else args.hosts)))
        self._write_weights("large", 12)
        self.operators = [self._operator("large", (names * 2)[:2], names[2:], 12, LIGHT)]
        self.restless, mix = [], {"large": args.rate, "keys": 2}
        if (
            self.first not in ("amendments", "upgrade", "takeover", "rotation", "total-loss")
            and "losses" not in self.first
        ):
            self._write_weights("second", 12)
            self.restless = [Restless(cluster, "second", args.seed, names)]
            self.operators += self.restless
            mix["second"] = args.rate
        self.mixes = [("callers", mix)] * bool(args.gateways)
        if args.up:
            self.operators[0].standby = []
            cluster.options = [self.operators[0].plan(1), "--port", "8000"]
            more = ["--replicated"] * (args.store == "etcd")
            assert cluster.up(*cluster.options, *more, "--gateways=2", "--api-keys=keys.toml")
        else:
            cluster.deploy(args.store, names, args.gateways)

    def _call(self, name, mix):
        gateways = ",".join(node.address for node in self.cluster.role("gateway"))
        seed = f"{self.args.seed}-{len(self.clients)}"
        self.clients.append(module(name, self.cluster.folder, seed, json.dumps(mix), gateways))

    def _play(self, scene, pool):
        """Returns whether the cluster is fit for the next scene."""
        cluster, operator, end = self.cluster, self.operators[0], time.time() + self.args.seconds
        if groups := FAULTS.get(scene):
            gap_s = 5 * len(groups) if scene in FEATURES else 4
            faults = [Faults(cluster, self.rng.random()) for _ in groups]
            list(pool.map(lambda each, kinds: each.work(kinds, gap_s, end), faults, groups))
        elif scene in SCENES:
            SCENES[scene](cluster, operator, self.rng)
            settle(cluster, operator.rings)
        elif scene == "disks":
            while time.time() < end:
                if not Case(cluster, operator, draw_case(cluster, self.rng)).play():
                    return False
        else:
            return all(Case(cluster, operator, text).play() for text in CASES.get(scene, [scene]))
        return True

    def _conclude(self):
        """With the faults over, each model gets a last load, and each key a last resend."""
        cluster = self.cluster
        for operator in self.operators if self.first not in BRIEF else []:
            operator.load("last")
        settle(cluster)
        until(lambda: not cluster.run("status").get("problems", True), 10)
        cluster.run("status", kind="calm")
        self.cluster.expect("the clients ran to their end", not any(c.wait() for c in self.clients))
        if self.mixes:
            self._call("callers", {"last": True})
            self.clients[-1].wait()

        def has_recovered():
            status = cluster.run("status")
            return "error" not in status and MEASURED.isdisjoint(
                problem["kind"] for problem in status["problems"]
            )

        cluster.expect("measured problems pass with the traffic", until(has_recovered, 15))
        time.sleep(3)
        for operator in self.operators:
            operator.unload()
        settle(cluster, {})
        accept_gaps(cluster, cluster.run("usage"), "lost power")

    def _collect(self):
        cluster = self.cluster
        cluster.run("history")
        for by in ("tenant,model", "stage"):
            cluster.run("usage", "--by", by)
        lines = cluster.run("usage", "--by", "request").get("requests", [])
        for line in self.rng.sample(lines, min(10, len(lines))):
            cluster.run("usage", "--request", line["id"], kind="sample")
        later = cluster.run("usage", "--since", int(time.time()) - 1)
        cluster.expect("a report of a later time is complete", later.get("complete"), report=later)
        for event in map(json.loads, (cluster.folder / "events.jsonl").read_text().splitlines()):
            if "export" in event.get("kind", "") and event["result"].get("complete"):
                cluster.run(*event["words"], kind=event["kind"])

    def record(self):
        cluster, calm, stop = self.cluster, threading.Event(), threading.Event()
        for operator in self.operators:
            assert until(lambda o=operator: o.change("load") or o.done, 100)
        for name, mix in self.mixes:
            self._call(name, mix)
        with ThreadPoolExecutor(12) as pool:
            watchers = [pool.submit(export, cluster, stop, 10, self.args.seed)]
            watchers += [] if self.args.up else [pool.submit(watch, cluster, stop)]
            try:
                time.sleep(25 if self.first in (*FEATURES, *BRIEF) else 3)
                jobs = [pool.submit(o.work, calm, self.changes, self.gap_s) for o in self.restless]
                if not all(self._play(scene, pool) for scene in self.args.scenes):
                    cluster.close()
                    os._exit(1)
                calm.set()
                for job in jobs:
                    job.result()
                (cluster.folder / "stop").touch()
                self._conclude()
            finally:
                (cluster.folder / "stop").touch()
                calm.set()
                stop.set()
        for job in watchers:
            job.result()
        self._collect()


if __name__ == "__main__":
    installed = str(Path(sys.executable).with_name("ringserve"))
    parser = argparse.ArgumentParser()
    parser.add_argument("folder", type=Path)
    parser.add_argument("seed", type=int)
    parser.add_argument("scenes", nargs="+", help="scenes, or cases as stores.py defines them")
    parser.add_argument("--store", choices=LOADERS, default="default")
    parser.add_argument("--up", action="store_true", help="on one machine, under `ringserve up`")
    parser.add_argument("--hosts", type=int, default=4)
    parser.add_argument("--gateways", type=int, default=2)
    parser.add_argument("--seconds", type=float, default=240, help="of random faults")
    parser.add_argument("--rate", type=float, default=1, help="conversations a second")
    parser.add_argument("--two-rings", action="store_true")
    parser.add_argument("--agents", type=int, default=20, help="clients with long contexts")
    parser.add_argument(
        "--real",
        type=lambda text: Path(text).resolve(),
        help="a model's folder, in place of the experts",
    )
    parser.add_argument("--sessions", type=int, default=800)
    parser.add_argument("--program", default=installed)
    parser.add_argument("--old", help="the program that `upgrade` begins with")
    parser.add_argument("--ordinary-user", action="store_true")
    args = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    folder, program = args.folder.resolve(), args.old or args.program
    with closing(Cluster(folder, program, not args.ordinary_user)) as cluster:
        cluster.new_program = args.program
        if args.old:  # Releases before 0.13.0 refuse the setting, and let any key name a canary.
            cluster.write_keys(())
        signal.signal(signal.SIGTERM, lambda *_: cluster.close() or os._exit(1))
        Run(cluster, args).record()
