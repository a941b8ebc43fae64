#!/usr/bin/env python3
"""Every machine of a cluster on PostgreSQL is lost. New ones start, and a backup is restored on one of two loaders.

The operator then does what `status` says, and forgets the holders, whose disks are destroyed.
With --control the loader with the backup is the only one that runs. It needs root.
"""

import signal
import shutil
import time

import machines as m
from rig import CONTROL, main, wait_for

m.isolate()
NODES = {"h1": "agent", "h2": "agent", "gw1": "gateway"}


def scenario(rig):
    m.boot(rig, rig.postgres(), ("l1", "l2"))
    rig.run("load", rig.plan("a", 1))
    m.confirm_keys(rig, 3)
    rig.run("backup", backup := rig.root / "backup")
    later = m.confirm_keys(rig, 5)
    m.wipe(rig, ["l1", "l2", *NODES])
    rig.stop("pg", signal.SIGQUIT)
    shutil.rmtree(rig.root / "pg")
    m.forget_memory()
    rig.postgres()
    for name in [*NODES, *([] if CONTROL else ["l1"])]:
        rig.start(name)
    if not CONTROL:
        wait_for("l1", rig.status)
    m.restore(rig, backup, "l2")
    rig.start("l2")
    advice = wait_for("the backup", lambda: "forget" in (text := (rig.problems() or {}).get("awaiting_copies", "")) and text)
    rig.joined(3)
    m.say(m.leader(rig), advice)
    for name, role in NODES.items():
        m.say(m.attempt(rig, "forget", role, name))
    time.sleep(8)
    m.say("problems:", rig.problems())
    m.say("recover:", m.attempt(rig, "recover", "--yes"))
    statuses = m.reuse(rig, later)
    m.say("history:", [event["action"] for event in rig.json("history")["events"]], "gaps:", rig.usage()["gaps"])
    return 200 in statuses, f"confirmed keys, sent with another prompt, got {dict(statuses)}"


main(scenario)
