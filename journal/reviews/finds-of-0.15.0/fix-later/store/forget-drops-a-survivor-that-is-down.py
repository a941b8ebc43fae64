#!/usr/bin/env python3
"""A backup is restored, and the loader sees a later log on a surviving node. That node goes down, and the loader restarts.
The lost holders are forgotten, as `status` says. The loader halts, and says to start every node, since one may have a later log. That log is then not used.

With --unseen the survivor is down from the start, and the loader does not restart. With --control the loader has seen it, and does not restart.
With --gone the survivor never returns, and is forgotten too. It needs root.
"""

import signal
import sys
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
    if "--unseen" in sys.argv:
        rig.stop("h2", signal.SIGKILL)
    m.restore(rig, backup, "loader")
    for name in lost:
        rig.start(name)
    wait_for("the loss to show", lambda: "awaiting_copies" in (rig.problems() or ()), 90)
    rig.joined(3 - ("--unseen" in sys.argv))
    m.say(rig.problems())
    if "h2" in rig.processes:
        rig.stop("h2", signal.SIGKILL)
    time.sleep(3)
    m.say(m.attempt(rig, "forget", "agent", "h1"), m.attempt(rig, "forget", "gateway", "gw1"))
    time.sleep(5)
    m.say(rig.problems())
    if "--gone" in sys.argv:
        m.say(done := m.attempt(rig, "forget", "agent", "h2"))
        time.sleep(5)
        m.say(rig.problems(), recovered := m.attempt(rig, "recover", "--yes", seconds=60))
        return done[0] != 0 or recovered[0] != 0, "see above"
    if not CONTROL and "--unseen" not in sys.argv:
        rig.stop("loader")
        rig.start("loader")
        wait_for("the loss to show", lambda: "awaiting_copies" in (rig.problems() or ()), 90)
        m.say(rig.problems())
        m.say(m.attempt(rig, "forget", "agent", "h1"), m.attempt(rig, "forget", "gateway", "gw1"))
    time.sleep(10)
    m.say(rig.problems())
    rig.start("h2")
    time.sleep(8)
    m.say(rig.problems())
    m.say("h2 has", [(path.name, path.stat().st_size) for path in rig.state("h2").rglob("log*") if path.is_file()], "holders", rig.status()["holders"])
    m.say("recover:", m.attempt(rig, "recover", "--yes", seconds=60))
    files = sorted(path.name for path in rig.root.rglob("log.damaged*"))
    statuses = m.reuse(rig, keys)
    return statuses != {422: 20}, f"keys that h2 had, with another prompt, got {dict(statuses)}; set aside: {files}"


main(scenario)
