#!/usr/bin/env python3
"""On PostgreSQL with two loaders, all holders lose their disks. The operator forgets one every 15 s.

The database is sound, so the store must go on with no halt. With --restart the database restarts
after the first `forget`. It needs root.
"""

import signal
import sys
import time

import machines as m
from rig import main, wait_for

m.isolate()
NODES = {"h1": "agent", "h2": "agent", "gw1": "gateway"}


def scenario(rig):
    m.boot(rig, rig.postgres(), ("l1", "l2"))
    rig.run("load", rig.plan("a", 1))
    keys = m.confirm_keys(rig, 5)
    m.wipe(rig, NODES)
    rig.stop_all(("l1", "l2"))
    rig.node("gateway", "gw2")
    for name in "l1", "l2":
        rig.start(name)
    wait_for("the loss to show", lambda: "awaiting_copies" in (rig.problems() or ()), 90)
    for name, role in NODES.items():
        m.say(m.leader(rig), m.attempt(rig, "forget", role, name), rig.problems())
        if "--restart" in sys.argv and name == "h1":
            rig.stop("pg", signal.SIGINT)
            rig.postgres()
        time.sleep(15)
    problems = wait_for("a loader", rig.status) and rig.problems()
    return bool({"awaiting_copies", "halted"} & set(problems)), problems


main(scenario)
