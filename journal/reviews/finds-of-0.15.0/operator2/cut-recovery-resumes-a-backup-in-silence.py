#!/usr/bin/env python3
"""Every machine of a cluster on etcd is lost, and a backup is restored on new ones.

During `recover`, the disk of the loader that has the backup is slow: each sync takes 5 s, for 8 s.
With --control each sync takes 10 ms. It needs root and strace.
"""

import time

import machines as m
from rig import CONTROL, main, wait_for

m.isolate()


def scenario(rig):
    m.boot(rig, m.replicated(rig))
    rig.run("load", rig.plan("a", 1))
    m.confirm_keys(rig, 3)
    rig.run("backup", backup := rig.root / "backup")
    later = m.confirm_keys(rig, 5)
    m.wipe(rig, everyone := list(rig.processes))
    m.forget_memory()
    m.restore(rig, backup, "l1")
    for name in everyone:
        rig.start(name)
    wait_for("the loss to show", lambda: "store_lost" in (rig.problems() or ()), 90)
    rig.joined(3)
    undo = m.stall(rig, [rig.processes["l1"].pid], 0.01 if CONTROL else 5)
    command = m.background(rig, "recover", "recover", "--yes")
    time.sleep(8)
    undo()
    m.say("recover:", command.wait(90), rig.log("recover")[-200:])
    m.say("again:", m.attempt(rig, "recover", "--yes"))
    statuses = m.reuse(rig, later)
    m.say("leader:", m.leader(rig))
    m.say("history:", [event["action"] for event in rig.json("history")["events"]], list(rig.problems()))
    m.say("gaps:", rig.usage()["gaps"])
    return 200 in statuses, f"confirmed keys, sent with another prompt, got {dict(statuses)}"


main(scenario)
