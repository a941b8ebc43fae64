"""Records what clients and operators send and get back while nodes fail. README.md has the runs."""

import argparse
import asyncio
import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path

from tests.outside.clients import Clients
from tests.record.cluster import HOSTS, Cluster, until

WEIGHTS = {"a": (1, 2, 3), "b": (4, 5, 6), "large": (1, 2, 3), "experts": (4, 5, 6)}
MODELS = ["a", "b"]


class Traffic(Clients):
    async def turn(self, rng, tenant, body):
        body["model"] = rng.choice(self.args.models)
        return await super().turn(rng, tenant, body)

    async def bind_keys(self):
        """A new key is a commit, so these show when the store worked."""
        rng = random.Random(f"{self.args.seed}/keys")
        async with asyncio.TaskGroup() as group:
            while time.time() < self.until:
                body = {"model": "a", "prompt": "x", "max_tokens": 2, "stream": False}
                body["seed"] = rng.getrandbits(60)
                group.create_task(self.send(rng, "small", body, f"key-{body['seed']}", "probe"))
                await asyncio.sleep(0.5)

    async def run(self):
        rng = random.Random(self.args.seed)
        async with asyncio.TaskGroup() as group:
            group.create_task(self.bind_keys())
            while time.time() < self.until:
                await asyncio.sleep(rng.expovariate(self.args.rate))
                group.create_task(self.conversation(random.Random(rng.getrandbits(64))))

    async def resend_all(self):
        """Once all is calm again, every key must still have its answer."""
        rng, room = random.Random(0), asyncio.Semaphore(16)

        async def resend(seen):
            async with room:
                await self.send(rng, seen["tenant"], seen["body"], seen["key"], "last")

        record = map(json.loads, Path(self.record.name).read_text().splitlines())
        keyed = {s["key"]: s for s in record if s["key"] and s.get("status") == 200}
        await asyncio.gather(*map(resend, keyed.values()))


class Operator:
    """Changes one model, one command at a time."""

    def __init__(self, cluster, model, seed, hosts):
        self.cluster, self.model, self.hosts = cluster, model, hosts
        self.rng, self.done, self.weights = random.Random(f"{seed}/{model}"), [], WEIGHTS[model][0]
        self.plans = 0

    def plan(self, weights, rings=None, strategy="overlap", ghost=False):
        rng, hosts = self.rng, self.rng.sample(self.hosts, len(self.hosts))
        text = f'name = "{self.model}"\nmodel = "{self.cluster.folder}/v{weights}"\n'
        text += "[stand_in]\nbatch_ms = 1.0\nload_s = 1\n"
        text += f'[reload]\nstrategy = "{strategy}"\nplace_s = {8 if ghost else 40}\n'
        for index, name in enumerate(rings or ["east", "west"][: rng.randint(1, 2)]):
            first, last = hosts[2 * index], "ghost" if ghost else hosts[2 * index + 1]
            text += f'[[rings]]\nname = "{name}"\nstandby = {json.dumps(hosts[4:5])}\n'
            text += f'stages = [{{host = "{first}", layers = "0-5"}}, '
            text += f'{{host = "{last}", layers = "6-11"}}]\n'
            if ghost:
                break
        self.plans += 1
        (path := self.cluster.folder / f"{self.model}{self.plans}.toml").write_text(text)
        return path

    def run(self, *words, **facts):
        return self.cluster.run(*words, "--timeout", 90, model=self.model, **facts)

    def change(self, kind):
        rng, own = self.rng, ["--model", self.model]
        weights = rng.choice([each for each in WEIGHTS[self.model] if each != self.weights])
        facts = {"weights": weights, "kind": kind}
        if kind == "amend":
            self.run("load", self.plan(self.weights), "--amend", "--beside", kind=kind)
            return
        if kind == "rollback":
            result = self.run("rollback", *own, kind=kind)
            loads = self.cluster.run("history").get("loads", [])
            folders = [
                row["model"] for row in loads if row["generation"] == result.get("generation")
            ]
            weights = int(folders[0][-1]) if folders else weights
        elif kind == "rollback to":
            generation, facts["weights"] = rng.choice(self.done[-5:])
            result, weights = self.run("rollback", generation, **facts), facts["weights"]
        elif kind == "canary":
            plan = self.plan(weights)
            held = self.run("load", plan, "--beside", "--force", "--hold", "40%", **facts)
            time.sleep(rng.uniform(1, 6))
            if "error" in held or rng.random() < 0.5:
                self.run("abort", *own, kind="abort")
                return
            result = self.run("promote", "--force", *own, kind="promote")
        else:
            plan = self.plan(weights, None, "swap" if kind == "swap" else "overlap", kind == "fail")
            result = self.run("load", plan, "--beside", "--force", **facts)
        if "error" not in result:
            self.done.append((result["generation"], weights))
            self.weights = weights

    def work(self, stop, kinds, gap_s=8):
        while not stop.wait(self.rng.uniform(1, gap_s)):
            self.change(self.rng.choice(kinds))


def export(cluster, stop):
    began = int(time.time())
    while not stop.wait(10):
        period = ["--since", began, "--until", int(time.time()) - 2]
        cluster.run("usage", "--by", "tenant,model,generation", *period, kind="export")


def random_faults(cluster, rng, seconds):
    """One machine of the store fails at a time, and any other node beside it."""
    end = time.time() + seconds

    def strike_among(roles, gap_s, rng):
        while time.sleep(rng.expovariate(1 / gap_s)) or time.time() < end:
            node = rng.choice([node for role in roles for node in cluster.role(role)])
            how = rng.choice(["kill", "pause", "cut", *["kill alone"] * (node.role == "agent")])
            nodes = [node]
            if how == "cut" or rng.random() < 0.3:
                nodes = [each for each in cluster.nodes.values() if each.machine == node.machine]
            with cluster.failing(how, *nodes):
                time.sleep(rng.choice([0.5, 2, 4, 8, 15, 26 if "loader" in roles else 6]))
            if node.role == "etcd" or len(nodes) > 1:
                until(cluster.is_whole, 90)

    groups = [(["loader", "etcd"], 10), (["agent"], 8), (["gateway"], 25)]
    with ThreadPoolExecutor() as pool:
        jobs = [pool.submit(strike_among, *each, random.Random(rng.random())) for each in groups]
    for job in jobs:
        job.result()


def members(cluster, names):
    """`etcd0` leads etcd, and `loader0` is the leading loader."""
    [first] = until(cluster.store_leaders, 60)[:1]
    leader = cluster.run("status").get("loader")
    found = {
        "etcd": sorted(cluster.role("etcd"), key=lambda node: node is not first),
        "loader": sorted(cluster.role("loader"), key=lambda node: node.name != leader),
    }
    return {name: found[name[:-1]][int(name[-1])] for name in names}


def directed(cluster, case, operator):
    """A case is steps such as `wipe:loader0+etcd0,2,kill:etcd1`, where a number is seconds to wait.

    `stop` interrupts `ringserve up`, `crash` kills it, `blackout` kills its nodes too, and `up`
    resumes it. `heal` ends the faults so far.
    """
    steps = [step.partition(":")[::2] for step in case.split(",")]
    nodes = members(cluster, [name for _, names in steps if names for name in names.split("+")])
    if case.startswith("copy"):
        for node in nodes.values():
            cluster.copy_disk(node)
        return True
    with ExitStack() as faults:
        for how, names in steps:
            victims = [nodes[name] for name in names.split("+") if name]
            if how[0].isdigit():
                time.sleep(float(how))
            elif how == "heal":
                faults.close()
            elif how in ("stop", "crash", "blackout"):
                down_at = time.time()
                cluster.down(how)
            elif how == "up":
                if not cluster.up(*cluster.options):
                    cluster.note("case", case=case, seconds=None, whole=False)
                    return False
                cluster.note("fault", how="kill", nodes=list(cluster.nodes), began=down_at)
            elif how.endswith("-disk"):
                for node in victims:
                    cluster.change_disk(node, how.removesuffix("-disk"))
            else:
                faults.enter_context(cluster.failing(how, *victims))
        began, plan = time.time(), operator.plan(operator.weights, ["east"])
        words = ["load", plan, "--beside", "--force", "--no-wait"]
        saved = operator.run(*words, weights=operator.weights, kind="save")
        seconds = None if "error" in saved else round(time.time() - began, 1)
    whole = bool(seconds and until(cluster.is_whole, 120))
    cluster.note("case", case=case, seconds=seconds, whole=whole)
    print(case, seconds, whole, round(time.time() - began), flush=True)
    return whole


def conclude(cluster, operators, traffic):
    until(cluster.is_whole, 60)
    time.sleep(5)
    asyncio.run(traffic.resend_all())
    for operator in operators:
        plan = operator.plan(operator.weights)
        operator.run("load", plan, "--beside", "--force", weights=operator.weights, kind="last")
    until(lambda: not cluster.run("status").get("problems", True), 20)
    cluster.run("status", kind="last")
    cluster.run("history", kind="last")
    for by in ("request", "tenant,model", "stage"):
        cluster.run("usage", "--by", by, kind=f"by {by}")
    events = map(json.loads, (cluster.folder / "events.jsonl").read_text().splitlines())
    for event in list(events):
        if event.get("kind") == "export" and event["result"].get("complete"):
            cluster.run(*event["words"], kind="export")


def main(cluster, args):
    for seed in range(1, 7):
        words = f"stand-in v{seed} --layers 12 --seed {seed}".split()
        subprocess.run([cluster.program, *words], check=True, capture_output=True, **cluster.user)
    hosts = HOSTS[:2] if args.cases else HOSTS
    operators = [Operator(cluster, model, args.seed, hosts) for model in MODELS]
    if args.cases:
        for operator in operators:
            operator.plan = lambda w, _=0, *more, o=operator: Operator.plan(o, w, ["east"], *more)
    if args.shape == "up":
        cluster.options = [operators[0].plan(1), "--port", "8000"]
        assert cluster.up(*cluster.options, "--replicated", "--gateways=2", "--api-keys=keys.toml")
    else:
        cluster.deploy(args.shape == "replicated")
    for operator in operators:
        until(lambda o=operator: o.change("load") or o.done, 100)
    args.gateways = ",".join(node.address for node in cluster.role("gateway"))
    args.models, args.mix, args.stock = MODELS, "mixed", False
    traffic, stop = Traffic(args, (cluster.folder / "clients.jsonl").open("w")), threading.Event()
    traffic.until = float("inf")
    kinds = ["load", "load", "canary", "rollback", "rollback to"]
    kinds += [] if args.cases else ["swap", "fail", "amend", "amend", "canary"]
    with ThreadPoolExecutor() as pool:
        jobs = [pool.submit(asyncio.run, traffic.run()), pool.submit(export, cluster, stop)]
        jobs += [pool.submit(each.work, stop, kinds) for each in operators[bool(args.cases) :]]
        try:
            if args.cases:
                time.sleep(5)
                all(directed(cluster, case, operators[0]) for case in args.cases)
            else:
                random_faults(cluster, random.Random(args.seed), args.seconds)
        finally:
            traffic.until = 0
            stop.set()
    for job in jobs:
        job.result()
    conclude(cluster, operators, traffic)


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("shape", choices=["sqlite", "replicated", "up"])
    parser.add_argument("folder", type=Path)
    parser.add_argument("seed", type=int)
    parser.add_argument("cases", nargs="*")
    parser.add_argument("--seconds", type=float, default=180)
    parser.add_argument("--rate", type=float, default=2)
    parser.add_argument("--program", default=str(Path(sys.executable).with_name("ringserve")))
    parser.add_argument("--ordinary-user", action="store_true")
    args = parser.parse_args()
    with closing(Cluster(args.folder.resolve(), args.program, not args.ordinary_user)) as cluster:
        signal.signal(signal.SIGTERM, lambda *_: cluster.close() or os._exit(1))
        main(cluster, args)
