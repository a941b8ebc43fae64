#!/usr/bin/env python3
"""Two of the three control machines are lost, and the guide's "Recovering" is followed.

The replaced loader has a backup. The one loader that still has the log restarts as the operator answers yes.
Every node runs this release, and the command is 0.14.0's. With --control it is of this release. It needs root.
"""

import os
import pty
import signal
import subprocess
import time

import machines as m
from rig import CONTROL, OLD, main, wait_for

m.isolate()


def scenario(rig):
    m.boot(rig, m.replicated(rig))
    rig.run("load", rig.plan("a", 1))
    m.confirm_keys(rig, 2)
    rig.run("backup", backup := rig.root / "backup")
    keys = m.confirm_keys(rig, 8)
    m.say("before:", rig.usage()["tenants"])
    time.sleep(2)
    m.wipe(rig, lost := [*m.MEMBERS, "l1", "l2"])
    m.restore(rig, backup, "l1")
    for name in lost:
        rig.start(name)
    wait_for("the loss to show", lambda: "store_lost" in (rig.problems() or ()), 90)
    rig.joined(3)
    ours, theirs = pty.openpty()
    with (rig.root / "recover.log").open("wb") as log:
        argv = [rig.exe if CONTROL else OLD, "recover", "--cluster", rig.cluster]
        rig.processes["recover"] = command = subprocess.Popen(argv, stdin=theirs, stdout=log, stderr=log, env=rig.env)
    wait_for("the question", lambda: "[y/N]" in rig.log("recover"), step=0.05)
    rig.stop("l3", signal.SIGKILL)
    os.write(ours, b"y\n")
    time.sleep(8)
    rig.start("l3")
    code = command.wait(90)
    m.say("recover:", code, rig.log("recover"))
    time.sleep(5)
    if code:
        m.say("again:", m.attempt(rig, "recover", "--yes"))
    statuses = m.reuse(rig, keys)
    aside = [path.name for path in rig.state("l3").glob("log.damaged*")]
    return statuses != {422: 8}, f"keys that l3's log had, with another prompt, got {dict(statuses)}; l3 has set aside {aside}"


main(scenario)
