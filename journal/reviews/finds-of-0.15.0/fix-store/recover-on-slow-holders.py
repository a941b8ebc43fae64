#!/usr/bin/env python3
"""All three holders lose their disks, and the loader restarts with its log of 18 MB whole. `recover --yes` is run.

The nodes' disks take SYNC_S (0.3) seconds a sync. With --control they are quick.
With --postgres the store is PostgreSQL. It needs root and strace.
"""

import os
import sys
import time

import machines as m
from rig import CONTROL, main, wait_for

m.isolate()
NODES = "h1", "h2", "gw1"


def scenario(rig):
    if "--postgres" in sys.argv:
        m.boot(rig, rig.postgres(), ("loader",))
    else:
        rig.boot()
    rig.run("load", rig.plan("a", 1))
    keys = m.confirm_keys(rig, 5)
    large = m.large_plan(rig, 50)
    for _ in range(int(os.environ.get("PLANS", 6))):  # Each adds 3 MB to the log.
        number = rig.json("load", large, "--force", "--until", "saved")["generation"]
    rig.run("unload", number)
    rig.run("load", rig.plan("a", 1))
    time.sleep(2)
    m.wipe(rig, NODES)
    rig.stop("loader")
    for name in "loader", *NODES:
        rig.start(name)
    wait_for("the loss to show", lambda: "awaiting_copies" in (rig.problems() or ()), 90)
    rig.joined(3)
    if not CONTROL:
        m.stall(rig, [rig.processes[name].pid for name in NODES], float(os.environ.get("SYNC_S", 0.3)))
    tries = []
    while len(tries) < 2 and (not tries or tries[-1][0] != 0):
        began = time.monotonic()
        tries.append(m.attempt(rig, "recover", "--yes", seconds=60))
        m.say(f"{time.monotonic() - began:.0f} s", tries[-1][0], repr(tries[-1][1][-220:]))
        time.sleep(5)
        m.say(rig.problems())
    statuses = dict(m.reuse(rig, keys)) if tries[-1][0] == 0 else ""
    return len(tries) > 1, f"`recover` exited with {[code for code, _ in tries]}; keys got {statuses}"


main(scenario)
