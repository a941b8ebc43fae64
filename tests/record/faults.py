"""Random faults, in groups that strike at the same time."""

import os
import random
import shutil
import signal
import time

from tests.record.cluster import until
from tests.record.machines import strike


class Faults:
    """Every fault ends well within the times that a request may wait, so none may cost a stream."""

    def __init__(self, cluster, seed):
        self.cluster, self.rng = cluster, random.Random(seed)

    def wait(self, *choices):
        time.sleep(self.rng.choice(choices or [0.5, 2, 5, 10, 20]))

    def working(self, count=1):
        ring = "large" if count > 1 else self.rng.choice(["large", "large", "experts"])
        names = sorted({each[3] for each in self.cluster.titled("stage") if each[1] == ring})
        names = self.rng.sample(names if len(names) >= count else ["h1", "h2", "h3"], count)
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
        if found := self.cluster.titled(word):
            (*_, host, pid), began = self.rng.choice(found), time.time()
            if (how := self.rng.choice(["kill", "kill", "pause"])) == "pause":
                strike([pid], signal.SIGSTOP)
                self.wait(1, 4, 12)
            strike([pid], signal.SIGKILL if how == "kill" else signal.SIGCONT)
            self.cluster.note("fault", how=f"{how} {word}", nodes=[host or word], began=began)

    def helpers(self):
        for word in self.rng.sample(["keeper", "mirror", "weights", "reader"], 3):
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
        members = self.cluster.etcd_leaders()
        node = self.rng.choice([leader or self.cluster.nodes["l1"], *members])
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

    def anything(self):
        """One node of any role, for a short time."""
        node = self.rng.choice(list(self.cluster.nodes.values()))
        how = self.rng.choice([self.how(), "kill alone"]) if node.role == "agent" else self.how()
        with self.cluster.failing(how, node):
            self.wait(0.5, 1.5, 2.5, 5, 12)
        until(self.cluster.is_whole, 90)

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
    "random": [["anything"], ["anything", "process"]],
    "storm": [OF_HOSTS, ["gateway"], ["control", "ledger"]],
}
