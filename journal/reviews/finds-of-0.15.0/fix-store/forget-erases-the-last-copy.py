#!/usr/bin/env python3
"""A backup is made with two nodes, and then a third joins. The loader and the first two are lost.

The backup is restored, and the operator forgets the two lost nodes, as `status` says. While the
loader starts from the third node's later log, that node crashes, and is back 3 s later.
The loader's disk takes 0.2 s a sync. With --control the survivor is left alone. It needs root and strace.
"""

import signal
import time

import machines as m
from rig import CONTROL, main, wait_for

m.isolate()


def scenario(rig):
    rig.boot(hosts=("h1",))
    rig.run("load", rig.plan("a", 1, hosts=("h1",)))
    m.confirm_keys(rig, 2)
    rig.run("backup", backup := rig.root / "backup")
    rig.node("agent", "h2")
    wait_for("h2 to hold a copy", lambda: rig.status()["holders"] == ["agent h1", "agent h2", "gateway gw1"])
    keys = m.confirm_keys(rig, 20)
    time.sleep(2)
    m.wipe(rig, lost := ["loader", "h1", "gw1"])
    m.restore(rig, backup, "loader")
    for name in lost:
        rig.start(name)
    wait_for("the loss to show", lambda: "awaiting_copies" in (rig.problems() or ()), 90)
    rig.joined(3)
    m.say(rig.problems())
    rig.run("forget", "agent", "h1")
    undo = m.stall(rig, [rig.processes["loader"].pid], 0.2)
    m.background(rig, "forget", "forget", "gateway", "gw1")
    wait_for("the start to go on", (rig.state("h1") / "log-copy").exists, step=0.005)
    if not CONTROL:
        rig.stop("h2", signal.SIGKILL)
        time.sleep(3)
        rig.start("h2")
    time.sleep(3)
    undo()
    time.sleep(6)
    m.say(rig.problems())
    m.say("recover:", m.attempt(rig, "recover", "--yes", seconds=60))
    files = sorted(path.name for path in rig.root.rglob("log.damaged*"))
    statuses = m.reuse(rig, keys)
    return statuses != {422: 20}, f"keys that h2 had, with another prompt, got {dict(statuses)}; set aside: {files}"


main(scenario)
