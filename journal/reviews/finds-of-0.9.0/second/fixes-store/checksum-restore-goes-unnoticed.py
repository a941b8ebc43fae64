"""State and cluster folders put back with `rsync -a --checksum` pass for a restart, so one generation number gets two sets of weights.

The control leaves out --checksum. Needs rsync.
"""
import os, subprocess
from rig import CONTROL, main

def scenario(rig):
    rig.boot(hosts=("h1", "h2", "h3"), gateways=("gw1",))
    a, b, c = (rig.plan(n, i + 1) for i, n in enumerate("abc"))
    rig.run("load", a)
    names = "gw1", "h1", "h2", "h3", "loader"
    def cycle(*command):
        for name in names: rig.stop(name)
        subprocess.run(command, check=True, cwd=rig.root)
        for name in names: rig.start(name)
        rig.joined(4)
    cycle("rsync", "-a", "state", "cluster", "copy/")
    rig.run("load", b); first = rig.answer()
    cycle("rsync", "-a", "--delete", *([] if CONTROL else [os.environ.get("HOW", "--checksum")]), "copy/state", "copy/cluster", "./")
    print([(e["action"], e["generation"]) for e in rig.json("history")["events"]], os.listdir(rig.cluster))
    rig.run("load", c); second = rig.answer()
    return first[1] == second[1], f"before the restore {first}, after it {second}"
main(scenario)
