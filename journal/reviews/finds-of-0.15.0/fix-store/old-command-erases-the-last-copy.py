#!/usr/bin/env python3
"""The loader's machine and two of the three holders are lost, on the default store.

Every node runs this release, and the operator has the command of 0.14.0. `recover --yes` shows the log of the surviving holder. While the loader copies it, that node crashes, and is back 3 s later.
The loader has an older backup.
The loader's disk takes 0.2 s a sync, which stands for a log that takes some seconds to copy.
With --control the command is of this release. It needs root and strace.
"""

import signal
import sqlite3
import time
from contextlib import closing

import machines as m
from rig import CONTROL, OLD, main, wait_for

m.isolate()


def streams(path):
    with closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True)) as log:
        return dict(log.execute("SELECT stream, COUNT(*) FROM log_rows GROUP BY stream"))


def scenario(rig):
    rig.boot(hosts=("h1", "h2"))
    rig.run("load", rig.plan("a", 1))
    m.confirm_keys(rig, 2)
    rig.run("backup", backup := rig.root / "backup")
    keys = m.confirm_keys(rig, 20)
    m.say("before:", rig.status()["holders"], rig.usage()["tenants"])
    time.sleep(2)
    copy = rig.state("h2") / "log-copy/log.sqlite"
    before = streams(copy)
    m.wipe(rig, lost := ["loader", "h1", "gw1"])
    m.restore(rig, backup, "loader")
    for name in lost:
        rig.start(name)
    wait_for("the loss to show", lambda: "awaiting_copies" in (rig.problems() or ()), 90)
    rig.joined(3)
    undo = m.stall(rig, [rig.processes["loader"].pid], 0.2)
    command = rig.spawn("recover", [rig.exe if CONTROL else OLD, "recover", "--yes", "--cluster", rig.cluster])
    wait_for("the consent", (rig.state("h1") / "log-copy").exists, step=0.005)
    rig.stop("h2", signal.SIGKILL)
    time.sleep(3)
    rig.start("h2")
    time.sleep(3)
    undo()
    code = command.wait(90)
    m.say("recover:", code, rig.log("recover"))
    time.sleep(6)
    after = streams(copy)
    files = sorted(path.name for path in rig.root.rglob("log.damaged*"))
    if code:
        m.say("again:", m.attempt(rig, "recover", "--yes"))
    statuses = f"; confirmed keys, with another prompt, got {dict(m.reuse(rig, keys))}"
    is_lost = after.get("keys", 0) < before["keys"]
    return is_lost, f"h2's copy had {before} and has {after}; set aside: {files}; `recover` exit {code}{statuses}"


main(scenario)
