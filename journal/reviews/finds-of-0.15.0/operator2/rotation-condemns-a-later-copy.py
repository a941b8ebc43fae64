#!/usr/bin/env python3
"""The loader's machine is lost. The credentials are rotated before it is rebuilt, and a backup is restored on it.

Two holders are lost too, so `recover` is run. With --sound all three are there, and nothing is run.
The surviving nodes' disks take 0.4 s a sync. With --control nothing is rotated. It needs root and strace.
"""

import sys
import time

import machines as m
from rig import CONTROL, main, wait_for

SOUND = "--sound" in sys.argv
NODES = "h1", "h2", "gw1"
m.isolate()


def scenario(rig):
    rig.boot()
    rig.run("load", rig.plan("a", 1))
    m.confirm_keys(rig, 2)
    rig.run("backup", backup := rig.root / "backup")
    keys = m.confirm_keys(rig, 20)
    time.sleep(2)
    m.wipe(rig, lost := ["loader"] if SOUND else ["loader", "h1", "gw1"])
    for _ in range(0 if CONTROL else 3):
        rig.run("credentials", "rotate")
        time.sleep(1.5)
    m.restore(rig, backup, "loader")
    m.stall(rig, [rig.processes[name].pid for name in NODES if name not in lost], 0.4)
    for name in lost:
        rig.start(name)
    rig.joined(3)
    if not SOUND:
        m.say(rig.problems())
        m.say("recover:", m.attempt(rig, "recover", "--yes", seconds=60))
    time.sleep(6)
    m.say(rig.problems(), [path.name for path in rig.root.rglob("log.damaged*")])
    statuses = m.reuse(rig, keys)
    return statuses != {422: 20}, f"keys that a running holder had, with another prompt, got {dict(statuses)}"


main(scenario)
