"""Upgrades under load: upgrades.py FOLDER SEED rolling|stopped STORE RINGS OLD_PROGRAM"""

import sys
import time

from common import PROGRAM, Rings, main

from tests.record import scenes
from tests.record.cluster import until

WAY, STORE, RINGS, OLD = sys.argv[3:]


class Upgrade(Rings):
    store, rings, standbys, lossless = STORE, int(RINGS), int(RINGS == "1"), WAY == "rolling"
    mixes = (("callers", {"sessions": 20, "large": 1.5, "keys": 1}), ("stock", {"large": 0.7}))

    def __init__(self, cluster, seed):
        cluster.write_keys(())  # 0.10.0 does not know `canaries`.
        super().__init__(cluster, seed)

    def restart(self, how, program, *nodes):
        with self.cluster.failing(how, *nodes):
            for node in nodes:
                node.argv[0] = program
        time.sleep(3)

    def roll(self, program, half_way=lambda: None):
        """In the guide's order for a cluster without `deploy`."""
        cluster = self.cluster
        cluster.program = program
        for node in cluster.role("etcd") + cluster.role("loader") + cluster.role("gateway"):
            self.restart("SIGTERM", program, node)
            assert until(lambda: cluster.is_whole() and "error" not in cluster.run("status"), 90)
        for ring in self.owner.rings:
            nodes = self.hosts_of(ring) + [cluster.nodes[name] for name in self.owner.standby]
            if self.rings > 1:
                with self.owner.draining(nodes[0].name):
                    self.restart("SIGUSR1", program, *nodes)
                    self.mend()
            else:
                self.restart("SIGUSR1", program, *nodes)
                self.mend()
            if ring == "r0":
                half_way()
        status = cluster.run("status")
        versions = {status["version"], *(node["version"] for node in status["nodes"])}
        cluster.expect(f"all run {min(versions)}", len(versions) == 1)

    def mixed(self):
        """With two rings, they now run different releases."""
        with self.cluster.failing("kill", self.hosts_of("r0")[-1]):
            time.sleep(5)
        self.mend()
        self.cluster.expect("a reload half way ends", "error" not in self.owner.load("load"))

    def play(self, pool):
        time.sleep(10)
        if WAY == "stopped":
            self.cluster.note("usage before", report=self.cluster.run("usage", "--by", "request"))
            self.cluster.new_program = PROGRAM
            return scenes.upgrade(self.cluster, self.owner, self.rng)
        self.roll(PROGRAM, self.mixed)
        self.roll(OLD)
        return self.roll(PROGRAM)


def more(r):
    for event in r.noted("usage before"):
        after = {line["id"]: line for line in r.last("usage", "--by", "request")["requests"]}
        for line in [each for each in event["report"]["requests"] if each["result"] == "completed"]:
            fields = ("tenant", "prompt_tokens", "completion_tokens", "result")
            same = all(after.get(line["id"], {}).get(name) == line[name] for name in fields)
            r.counts["bills of the old release"] += 1
            r.require(same, "an old bill changed", line)


main(Upgrade, more, OLD)
