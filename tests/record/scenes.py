"""Records all features at once under faults, or the brief's scenarios. README.md has the runs."""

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
from contextlib import closing, suppress
from pathlib import Path

import psutil

from tests.outside.node import descendants, strike
from tests.record import source
from tests.record.cluster import Cluster, namespace, until
from tests.record.run import Operator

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
EXPERTS = "[llama]\nthreads = 1\n[limits]\ncache_rows = 6144\nspare_after_s = 5\n"
TESSALY = "[stand_in]\nbatch_ms = 1.0\nrow_us = 5.0\nload_s = 10\ndevice_gb = 73\n"
CHANGES = ["load", "load", "replace", "canary", "hidden", "rollback", "rollback to", "regret"]


def hosts(*numbers):
    return [f"h{number}" for number in numbers]


class Owner(Operator):
    """Keeps a model on a ring, with a stage for each entry of `placed`."""

    def __init__(self, cluster, model, seed, placed, standby, layers, tables):
        super().__init__(cluster, model, seed, placed)
        self.standby, self.layers, self.tables, self.more_rings = standby, layers, tables, {}

    def plan(self, weights, *_):
        root = source.URL if weights == 3 else self.cluster.folder
        text = f'name = "{self.model}"\nmodel = "{root}/v{weights}"\n{self.tables}'
        for name, placed in {self.model: self.hosts, **self.more_rings}.items():
            text += f'[[rings]]\nname = "{name}"\nstandby = {json.dumps(self.standby)}\n'
            for index, host in enumerate(placed):
                layers = f"{index * self.layers}-{(index + 1) * self.layers - 1}"
                text += f'[[rings.stages]]\nhost = "{host}"\nlayers = "{layers}"\n'
        self.plans += 1
        (path := self.cluster.folder / f"{self.model}{self.plans}.toml").write_text(text)
        return path

    def run(self, *words, **facts):
        return self.cluster.run(*words, "--timeout", 400, model=self.model, **facts)

    def load(self, kind, *options):
        self.weights += 1 if self.weights % 3 else -2
        return self.run("load", self.plan(self.weights), *options, weights=self.weights, kind=kind)

    def change(self, kind):
        if kind == "hidden":
            held = self.load(kind, "--force", "--hold")
            (self.cluster.folder / f"canary-{self.model}").write_text(
                str(held.get("generation", 1))
            )
            time.sleep(self.rng.uniform(8, 20))
            self.run("abort", "--model", self.model, kind="abort")
        elif kind == "replace":
            used = {each[3] for each in titled(self.cluster, "stage") if each[1] == self.model}
            if used and (free := sorted({*self.hosts, *self.standby} - used)):
                old, new = self.rng.choice(sorted(used)), self.rng.choice(free)
                self.run("replace", old, "--with", new, kind=kind)
        elif kind == "regret":
            self.load("save", "--force", "--no-wait")
            time.sleep(self.rng.uniform(2, 15))
            super().change("rollback")
        else:
            super().change(kind)


def titled(cluster, word):
    """Each such process as its title's other words, its host and its id."""
    names, found = {node.namespace: node.name for node in cluster.role("agent")}, []
    for pid in descendants(os.getpid()):
        with suppress(OSError):
            title = Path(f"/proc/{pid}/cmdline").read_text().replace("\0", " ")
            if f"ringserve {word} " in title and (machine := namespace(pid)):
                found.append([*title.partition(word)[2].split(), names.get(machine, ""), pid])
    return sorted(found)


def watch(cluster, stop):
    last, measure_at = None, 0
    while not stop.wait(0.25):
        if (stages := titled(cluster, "stage")) != last:
            cluster.note("stages", stages=(last := stages))
        if time.time() > measure_at:
            measure_at, size = time.time() + 5, 0
            for pid in [pid for node in list(cluster.nodes.values()) for pid in node.family()]:
                with suppress(psutil.Error):
                    size += psutil.Process(pid).memory_info().rss
            cluster.note("memory", bytes=size)


def export(cluster, stop):
    """Consecutive periods, each closed as soon as it is complete."""
    since = int(time.time()) - 3600
    while True:
        last, end = stop.wait(15), int(time.time()) - 2
        words = ["usage", "--by", "tenant,model,generation", "--since", since]
        if last:
            return cluster.run(*words, kind="rest")
        if cluster.run(*words, "--until", end, kind="export").get("complete"):
            since = end
        cluster.run("status")


class Faults:
    """Every fault ends well within the times that a request may wait, so none may cost a stream."""

    def __init__(self, cluster, seed):
        self.cluster, self.rng = cluster, random.Random(seed)

    def wait(self, *choices):
        time.sleep(self.rng.choice(choices or [0.5, 2, 5, 10, 20]))

    def working(self, count=1):
        ring = "large" if count > 1 else self.rng.choice(["large", "large", "experts"])
        names = sorted({each[3] for each in titled(self.cluster, "stage") if each[1] == ring})
        names = self.rng.sample(names if len(names) >= count else hosts(1, 2, 3), count)
        return [self.cluster.nodes[name] for name in names]

    def how(self):
        return self.rng.choice(["kill", "kill", "pause", "cut"])

    def host(self):
        with self.cluster.failing(self.how(), *self.working()):
            self.wait()

    def agent(self):
        with self.cluster.failing(self.rng.choice(["kill alone", "SIGUSR1"]), *self.working()):
            self.wait(0.2, 1, 6)

    def rack(self, apart_s=0):
        (one, other), how = self.working(2), self.rng.choice(["kill", "pause"])
        with self.cluster.failing(self.rng.choice([how, "cut"]), one):
            time.sleep(apart_s)
            with self.cluster.failing(how, other):
                self.wait(10, 20)

    def second_host(self):
        self.rack(self.rng.uniform(2, 10))

    def process(self, word="stage"):
        if found := titled(self.cluster, word):
            (*_, host, pid), began = self.rng.choice(found), time.time()
            if (how := self.rng.choice(["kill", "kill", "pause"])) == "pause":
                strike([pid], signal.SIGSTOP)
                self.wait(1, 4, 12)
            strike([pid], signal.SIGKILL if how == "kill" else signal.SIGCONT)
            self.cluster.note("fault", how=f"{how} {word}", nodes=[host or word], began=began)

    def helpers(self):
        for word in self.rng.sample(["keeper", "mirror", "sender", "weights", "reader"], 3):
            self.process(word)

    def ledger(self):
        self.process("ledger")

    def weights(self):
        """A host comes back with its fetched weights gone or damaged."""
        [node], how = self.working(), self.rng.choice(["lost", "damaged"])
        with self.cluster.failing("kill", node):
            root = self.cluster.folder / f"{node.name}-models/ringserve-weights"
            if how == "lost":
                shutil.rmtree(root, ignore_errors=True)
            for path in root.rglob("*.safetensors"):
                with path.open("r+b") as file:
                    for offset in range(12_000, path.stat().st_size, 50_000):
                        os.pwrite(file.fileno(), b"?", offset)
        self.cluster.note("fault", how=f"{how} weights", nodes=[node.name], began=time.time())

    def gateway(self):
        how = self.rng.choice(["kill", "kill", "pause", "cut", "SIGTERM"])
        with self.cluster.failing(how, self.rng.choice(self.cluster.role("gateway"))):
            self.wait()

    def control(self):
        leader = self.cluster.nodes.get(self.cluster.run("status").get("loader"))
        members = self.cluster.store_leaders()
        node = self.rng.choice([leader or self.cluster.nodes["loader1"], *members])
        nodes = [each for each in self.cluster.nodes.values() if each.machine == node.machine]
        with self.cluster.failing(self.how(), *self.rng.choice([nodes, [node]])):
            self.wait()
        until(lambda: not members or self.cluster.is_whole(), 60)

    def no_loader(self):
        with self.cluster.failing("kill", *self.cluster.role("loader")):
            self.wait(0.2, 3)
            self.agent()
            with self.cluster.failing("kill", self.rng.choice(self.cluster.role("gateway"))):
                self.wait(0.2, 2)
            self.wait(8, 15)

    def work(self, kinds, gap_s, end):
        while kinds:
            for kind in self.rng.sample(kinds, len(kinds)):
                time.sleep(self.rng.uniform(0.2, 1.8) * gap_s)
                if time.time() > end:
                    return
                getattr(self, kind)()
        time.sleep(end - time.time())


OF_HOSTS = ["host", "agent", "rack", "second_host", "process", "helpers", "weights", "no_loader"]
FAULTS = {
    "calm": [[]],
    "gateways": [["gateway"], ["ledger"]],
    "serial": [[*OF_HOSTS, "gateway", "gateway", "control", "ledger"]],
    "storm": [OF_HOSTS, ["gateway"], ["control", "ledger"]],
}


def paused(cluster, owner, rng):
    """A host sleeps for 20 s while both generations run. No stream may be lost."""
    new = str(owner.load("save", "--no-wait")["generation"])
    until(lambda: sum(each[0] == new for each in titled(cluster, "stage")) == 12, 120)
    time.sleep(rng.uniform(0, 12))
    with cluster.failing("pause", cluster.nodes[rng.choice(owner.hosts)]):
        time.sleep(20)
    owner.run("load", owner.plan(owner.weights), kind="load")


def stale(cluster, owner, rng):
    """The new plan leaves the sleeping host out, and it wakes once its generation is retired."""
    old, victim = titled(cluster, "stage")[0][0], rng.choice(owner.hosts)
    [spare] = set(hosts(*range(1, 8))) - set(owner.hosts)
    owner.hosts = [spare if host == victim else host for host in owner.hosts]
    new = owner.load("save", "--no-wait")["generation"]

    def serving():
        loads = cluster.run("status")["loads"]
        return any((each["generation"], each["state"]) == (new, "serving") for each in loads)

    with cluster.failing("pause", cluster.nodes[victim]):
        time.sleep(20)
        until(serving, 30)
        owner.run("unload", old, kind="unload")
    cluster.note("woke", generation=old)
    owner.run("load", owner.plan(owner.weights), kind="load")


def slow(cluster, owner, rng):
    words = ["slow", "--ring", "large", "--stage", rng.randrange(12), "--factor"]
    assert "error" not in cluster.run(*words, 5)
    (flood := cluster.folder / "flood").touch()
    began = time.time()
    time.sleep(120)
    flood.unlink()
    cluster.note("fault", how="slow", nodes=["h"], began=began)
    cluster.run(*words, 1)


def crash(cluster, owner, rng):
    """The loader dies once the load is saved, at its first stage, and then with a host."""
    new = str(owner.load("save", "--no-wait")["generation"])

    def placed():
        return sum(each[0] == new for each in titled(cluster, "stage"))

    for count, others in [(0, []), (1, []), (7, [cluster.nodes[rng.choice(owner.hosts)]])]:
        end = time.time() + 120
        while placed() < count and time.time() < end:
            time.sleep(0.005)
        with cluster.failing("kill", *cluster.role("loader"), *others):
            cluster.note("crash", placed=placed())
            time.sleep(rng.uniform(0.5, 3))
        time.sleep(2 * bool(count))
    owner.run("load", owner.plan(owner.weights), kind="load")


def settle(cluster, planned=None):
    def calm():
        status = cluster.run("status")
        return {each["state"] for each in status.get("stages", [{"state": ""}])} <= {"ready"}

    until(calm, 60)
    time.sleep(4)
    cluster.note(
        "settled", status=cluster.run("status"), stages=titled(cluster, "stage"), planned=planned
    )


def main(cluster, args):
    def module(name, *words):
        env = os.environ | {"PYTHONPATH": str(Path(__file__).parents[2]), "HF_HUB_OFFLINE": "1"}
        argv = [sys.executable, "-m", f"tests.record.{name}", *map(str, words)]
        return subprocess.Popen(argv, env=env)

    rng, mixed = random.Random(args.seed), args.scenes[0] in FAULTS
    cluster.note("weights", seed=args.seed, layers=(layers := 36 if mixed else 96))
    for n in (1, 2, 3):
        words = f"stand-in v{n} --layers {layers} --seed {args.seed + n} --layer-mb {int(mixed)}"
        subprocess.run([cluster.program, *words.split()], check=True, capture_output=True)
    if mixed:
        assert not module("experts", args.seed).wait()
        owners = [
            Owner(cluster, "large", args.seed, hosts(1, 2, 3), hosts(4, 5), 12, TIGHT),
            Owner(cluster, "experts", args.seed, hosts(6, 7), hosts(8), 2, EXPERTS),
        ]
        if args.two_rings:
            owners[0].standby, owners[0].more_rings = [], {"west": hosts(4, 5, 5)}
        mix = {"chats": args.rate, "experts": args.rate / 2, "agents": args.agents}
        mixes = [("callers", mix), ("stock", {"chats": args.rate / 2, "experts": args.rate / 6})]
    else:
        placed = sorted(hosts(*range(1, 7)) * 2)
        owners = [Owner(cluster, "large", args.seed, placed, [], 8, TESSALY)]
        mixes = [("callers", {"sessions": args.sessions // 2, "flood": args.sessions / 60})] * 2
    os.environ["SSL_CERT_FILE"] = str(cluster.folder / "source.pem")
    cluster.deploy(args.replicated, hosts(*range(1, 8 + mixed)), fetching=True)
    source.serve(cluster.folder, args.seed)
    for owner in owners:
        assert until(lambda o=owner: o.change("load") or o.done, 100)
    gateways = ",".join(node.address for node in cluster.role("gateway"))
    clients = [
        module(name, cluster.folder, f"{args.seed}-{n}", json.dumps(mix), gateways)
        for n, (name, mix) in enumerate(mixes)
    ]
    calm, stop = threading.Event(), threading.Event()
    with ThreadPoolExecutor(12) as pool:
        watchers = [pool.submit(work, cluster, stop) for work in (watch, export)]
        try:
            time.sleep(25)
            if mixed:
                jobs = [pool.submit(each.work, calm, CHANGES, args.gap) for each in owners]
                groups, end = FAULTS[args.scenes[0]], time.time() + args.seconds
                for job in [
                    pool.submit(Faults(cluster, rng.random()).work, kinds, 5 * len(groups), end)
                    for kinds in groups
                ]:
                    job.result()
                calm.set()
                for job, owner in zip(jobs, owners, strict=True):
                    job.result()
                    (cluster.folder / "stop").touch()
                    owner.load("last", "--force")
                settle(cluster)
            for scene in [] if mixed else args.scenes:
                globals()[scene](cluster, owners[0], rng)
                settle(cluster, owners[0].hosts)
        finally:
            calm.set()
            (cluster.folder / "stop").touch()
            failed = [client for client in clients if client.wait()]
            time.sleep(3)
            for load in cluster.run("status").get("loads", []):
                cluster.run("unload", load["generation"], kind="unload")
            settle(cluster, [])
            stop.set()
    assert not failed
    for job in watchers:
        job.result()
    cluster.run("history")
    for by in ("request", "tenant,model", "stage"):
        cluster.run("usage", "--by", by)
    for event in map(json.loads, (cluster.folder / "events.jsonl").read_text().splitlines()):
        if event.get("kind") == "export" and event["result"].get("complete"):
            cluster.run(*event["words"], kind="export")


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("folder", type=Path)
    parser.add_argument("seed", type=int)
    parser.add_argument("scenes", nargs="+", choices=[*FAULTS, "paused", "stale", "slow", "crash"])
    parser.add_argument("--replicated", action="store_true")
    parser.add_argument("--two-rings", action="store_true")
    parser.add_argument("--seconds", type=float, default=240)
    parser.add_argument("--rate", type=float, default=1)
    parser.add_argument("--agents", type=int, default=20)
    parser.add_argument("--gap", type=float, default=40, help="the most seconds between changes")
    parser.add_argument("--sessions", type=int, default=800)
    parser.add_argument("--program", default=str(Path(sys.executable).with_name("ringserve")))
    args = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with closing(Cluster(args.folder.resolve(), args.program, as_root=True)) as cluster:
        signal.signal(signal.SIGTERM, lambda *_: cluster.close() or os._exit(1))
        main(cluster, args)
