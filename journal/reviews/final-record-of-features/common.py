"""What the three scripts add to tests/record. Each takes FOLDER and SEED, and ends in the judge."""

import os
import random
import re
import resource
import signal
import sys
import urllib.request
from contextlib import closing, suppress
from pathlib import Path
from types import SimpleNamespace

from tests.record import judge, run
from tests.record.callers import TENANTS
from tests.record.cluster import Cluster, until
from tests.record.record import Record

PROGRAM = str(judge.PROGRAM)


class Rings(run.Run):
    """Rings of two hosts each. No fault may cost a stream."""

    rings, standbys, gateways, store, row_us, lossless = 2, 0, 2, "default", 10, True

    def __init__(self, cluster, seed):
        tables = f"[stand_in]\nbatch_ms = 3.0\nrow_us = {self.row_us}\nload_s = 1\n"
        self.begin(cluster, seed, "large", 12, f"{tables}[limits]\nspare_after_s = 5\n")
        self._write_weights("large", 12)

    def begin(self, cluster, seed, model, layers, tables):
        self.cluster, self.rng, self.clients = cluster, random.Random(seed), []
        self.args = SimpleNamespace(seed=seed, scenes=["own"], up=False)
        self.first, self.restless = "own", []
        names = run.hosts(*range(1, 1 + 2 * self.rings + self.standbys))
        rings = {f"r{n}": names[2 * n : 2 * n + 2] for n in range(self.rings)}
        spare = names[2 * self.rings :]
        self.owner = run.Operator(cluster, model, seed, rings, spare, layers, tables)
        self.operators = [self.owner]
        cluster.deploy(self.store, names, self.gateways)
        cluster.note("run", lossless=self.lossless)

    def _play(self, scene, pool):
        self.play(pool)
        return True

    def hosts_of(self, ring):
        return [self.cluster.nodes[name] for name in self.owner.rings[ring]]

    def mend(self):
        ready = until(lambda: {each["state"] for each in self.owner.stages()} == {"ready"}, 90)
        self.cluster.expect("every ring came back", ready)

    def get(self, node, path, key=TENANTS["big"], body=None):
        headers = {"Authorization": f"Bearer {key}", "Content-Type": "application/json"}
        request = urllib.request.Request(f"http://{node.address}{path}", body, headers)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        return opener.open(request, timeout=10).read().decode()

    def metric(self, name):
        total = 0
        for node in self.cluster.role("gateway"):
            with suppress(OSError):
                text = self.get(node, "/metrics")
                total += sum(
                    map(float, re.findall(rf"(?m)^ringserve_gateway_{name}\S* (.+)", text))
                )
        return total


def main(kind, more, program=PROGRAM):
    """`more` has a script's own rules. A folder that exists is only judged."""
    folder, seed = Path(sys.argv[1]).resolve(), int(sys.argv[2])
    if not folder.exists():
        resource.setrlimit(
            resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2
        )
        with closing(Cluster(folder, program, True)) as cluster:
            signal.signal(signal.SIGTERM, lambda *_: cluster.close() or os._exit(1))
            kind(cluster, seed).record()
    judge.judge(record := Record(folder, PROGRAM))
    more(record)
    print(judge.report(record))
    sys.exit(bool(record.broken))
