"""Operators, who change a model, and who export the bills."""

import json
import random
import time
from contextlib import contextmanager, suppress

import psutil

from tests.record import source
from tests.record.cluster import until

SHORT_DRAIN_S = 20
CHANGES = ["load", "load", "replace", "canary", "hidden", "rollback", "rollback to", "regret"]
ROUGH_CHANGES = [*CHANGES, "swap", "fail", "amend", "amend", "unload", "old hosts"]


class Operator:
    """Changes one model, one command at a time. Its weights are the folders MODEL1 to MODEL3."""

    patience_s = 400

    def __init__(self, cluster, model, seed, rings, standby, layers, tables):
        self.cluster, self.model, self.rng = cluster, model, random.Random(f"{seed}/{model}")
        self.rings, self.standby, self.layers, self.tables = rings, standby, layers, tables
        self.done, self.weights, self.plans, self.fetching = [], 1, 0, False

    def cuts(self, count):
        return [index * self.layers // count for index in range(count + 1)]

    def settings(self, kind):
        return self.tables

    def plan(self, weights, kind=""):
        root = source.URL if self.fetching and weights == 3 else self.cluster.folder
        text = f'name = "{self.model}"\nmodel = "{root}/{self.model}{weights}"\n'
        text += self.settings(kind)
        for name, placed in self.rings.items():
            text += f'[[rings]]\nname = "{name}"\nstandby = {json.dumps(self.standby)}\n'
            cuts = self.cuts(len(placed))
            for index, host in enumerate([*placed[:-1], "ghost"] if kind == "fail" else placed):
                layers = f"{cuts[index]}-{cuts[index + 1] - 1}"
                text += f'[[rings.stages]]\nhost = "{host}"\nlayers = "{layers}"\n'
        self.plans += 1
        self.path = self.cluster.folder / f"{self.model}-{self.plans}.toml"
        self.path.write_text(text)
        return self.path

    def run(self, *words, timeout=None, **facts):
        timeout = timeout or self.patience_s
        return self.cluster.run(*words, "--timeout", timeout, model=self.model, **facts)

    def load(self, kind, *options, **facts):
        self.weights = self.weights % 3 + 1
        words = ["load", self.plan(self.weights, kind), "--beside", "--force", *options]
        return self.run(*words, weights=self.weights, kind=kind, **facts)

    def wait(self):
        """For the last plan to be complete."""
        return self.run("load", self.path, "--beside", kind="load")

    def stages(self):
        status = self.cluster.run("status")
        own = {each["generation"] for each in status.get("loads", []) if each["name"] == self.model}
        return [each for each in status.get("stages", []) if each["generation"] in own]

    def _replace(self):
        used = {each["host"] for each in self.stages()}
        named = {*self.standby, *(host for ring in self.rings.values() for host in ring)}
        if used and (free := sorted(named - used)):
            old, new = self.rng.choice(sorted(used)), self.rng.choice(free)
            self.run("replace", old, "--with", new, kind="replace")

    def _hide(self):
        held = self.load("hidden", "--hold")
        (self.cluster.folder / f"canary-{self.model}").write_text(str(held.get("generation", 1)))
        time.sleep(self.rng.uniform(8, 20) * self.patience_s / Operator.patience_s)
        self.run("abort", "--model", self.model, kind="abort")

    def _try_canary(self):
        held = self.load("canary", "--hold", "40%")
        time.sleep(self.rng.uniform(1, 6))
        if "error" in held or self.rng.random() < 0.5:
            self.run("abort", "--model", self.model, kind="abort")
            return {}
        return self.run("promote", "--force", "--model", self.model, kind="promote")

    def unload(self, *more):
        for generation in sorted({*more, *(each["generation"] for each in self.stages())}):
            self.run("unload", generation, kind="unload")

    def change(self, kind):
        result = {}
        if kind == "replace":
            self._replace()
        elif kind == "hidden":
            self._hide()
        elif kind == "canary":
            result = self._try_canary()
        elif kind == "amend":
            self.run("load", self.plan(self.weights), "--amend", "--beside", kind=kind)
        elif kind in ("rollback", "regret"):
            if kind == "regret":
                self.load("save", "--no-wait")
                time.sleep(self.rng.uniform(2, 15) * self.patience_s / Operator.patience_s)
            result = self.run("rollback", "--model", self.model, kind="rollback")
        elif kind in ("rollback to", "old hosts"):
            generation, weights = self.rng.choice(self.done[-5:])
            words = ["rollback", generation, *["--old-hosts"] * (kind == "old hosts")]
            result = self.run(*words, weights=weights, kind="rollback to")
        else:
            if kind == "unload":
                self.unload()
            result = self.load("load" if kind == "unload" else kind)
        for row in self.cluster.run("history").get("loads", []):
            if row["generation"] == result.get("generation") and "error" not in result:
                self.weights = int(row["model"][-1])
                self.done.append((row["generation"], self.weights))

    def work(self, stop, kinds, gap_s):
        while not stop.wait(self.rng.uniform(1, gap_s)):
            self.change(self.rng.choice(kinds))

    @contextmanager
    def draining(self, host):
        run = self.cluster.run
        assert until(lambda: "error" not in run("drain", "--host", host), 90)
        began, before = time.time(), run("usage")
        yield
        since = run("usage", "--since", f"{began:.3f}")
        self.cluster.note("drained", host=host, before=before, after=run("usage"), since=since)
        assert until(lambda: "error" not in run("undrain", "--host", host), 90)


class Restless(Operator):
    """Draws new rings and splits for each plan."""

    patience_s = 150

    def __init__(self, cluster, model, seed, hosts):
        super().__init__(cluster, model, seed, {}, [], 12, "")
        self.hosts, self.cache_rows = hosts, self.rng.choice([30_000, 1_500_000])

    def cuts(self, count):
        return [0, *sorted(self.rng.sample(range(1, self.layers), count - 1)), self.layers]

    def settings(self, kind):
        text = "[stand_in]\nbatch_ms = 1.0\nrow_us = 5.0\nload_s = 1\n"
        text += f'[reload]\nstrategy = "{"swap" if kind == "swap" else "overlap"}"\n'
        text += f"drain_s = {SHORT_DRAIN_S}\nplace_s = {8 if kind == 'fail' else 90}\n"
        return text + f"[limits]\ncache_rows = {self.cache_rows}\n"

    def plan(self, weights, kind=""):
        rng, hosts = self.rng, self.rng.sample(self.hosts, len(self.hosts))
        count = 1 if kind == "fail" or len(hosts) < 4 else rng.randint(1, 2)
        self.standby, self.rings = hosts[2 * count :][:1], {}
        for index, name in enumerate(rng.sample(["east", "west", "north"], count)):
            self.rings[name] = (hosts[2 * index : 2 * index + 2] * 3)[: rng.randint(2, 3)]
        return super().plan(weights, kind)


def accept_gaps(cluster, report, *causes):
    for gap in report.get("gap_details", []):
        if not gap["accepted"] and any(cause in gap["cause"] for cause in causes):
            cluster.run("usage", "--accept", gap["id"], "--reason", "it is gone", kind="accept")


def export(cluster, stop, every_s, seed):
    """Consecutive periods, each closed as soon as it is complete, and random ones between them."""
    since, rng = int(time.time()) - 3600, random.Random(seed)
    while True:
        last, end = stop.wait(every_s), int(time.time()) - 2
        words = ["usage", "--by", "tenant,model,generation", "--since", since]
        if last:
            return cluster.run(*words, kind="rest")
        if (report := cluster.run(*words, "--until", end, kind="export")).get("complete"):
            since = end
        by = rng.choice(["request", "request", "request", "stage", "day,tier"])
        period = "--since", end - rng.choice([2, 10, 60]), "--until", end + rng.random()
        cluster.run("usage", *period, "--by", by, kind="random export")
        accept_gaps(cluster, report, "lost power")
        cluster.run("status")


def watch(cluster, stop):
    """Records the stages' processes, and all nodes' memory."""
    last, measure_at = None, 0
    while not stop.wait(0.25):
        if (stages := cluster.titled("stage")) != last:
            cluster.note("stages", stages=(last := stages))
        if time.time() > measure_at:
            measure_at, size, shared = time.time() + 5, 0, 0
            for pid in {pid for node in list(cluster.nodes.values()) for pid in node.family()}:
                with suppress(psutil.Error):
                    memory = psutil.Process(pid).memory_info()
                    size, shared = size + memory.rss, shared + memory.shared
            cluster.note("memory", bytes=size, private=size - shared)


def settle(cluster, planned=None):
    """`planned` has each ring's hosts, if nothing can have moved them."""

    def calm():
        status = cluster.run("status")
        return {each["state"] for each in status.get("stages", [{"state": ""}])} <= {"ready"}

    until(calm, 60)
    time.sleep(4)
    status = cluster.run("status")
    if cluster.role("agent")[0].namespace:
        cluster.note("settled", status=status, stages=cluster.titled("stage"), planned=planned)
