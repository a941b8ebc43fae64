#!/usr/bin/env python3
"""A backup is restored. Later most holders are destroyed beside a sound loader, and `forget` must mend that.

By default the holders survive the restore. With --all they are lost with it, and `recover` follows two `forget`s.
With --old that `recover` is the command of 0.14.0. With --postgres the store is PostgreSQL. It needs root.
"""

import shutil
import signal
import sys
import time

import machines as m
from rig import OLD, main, wait_for

m.isolate()
NODES = ["h1", "h2", "gw1"]


def scenario(rig):
    shared = "--postgres" in sys.argv
    m.boot(rig, rig.postgres(), ("loader",)) if shared else rig.boot()
    rig.run("load", rig.plan("a", 1))
    wait_for("holders", lambda: len(rig.status()["holders"]) == 3 and "the loader" not in rig.status()["holders"])
    rig.run("backup", backup := rig.root / "backup")
    m.wipe(rig, lost := ["loader", *NODES * ("--all" in sys.argv)])
    if shared:
        rig.stop("pg", signal.SIGQUIT)
        shutil.rmtree(rig.root / "pg")
        rig.postgres()
    m.forget_memory()
    m.restore(rig, backup, "loader")
    for name in lost:
        rig.start(name)
    rig.joined(3)
    if "--all" in sys.argv:
        time.sleep(3)
        m.say(rig.problems(), m.attempt(rig, "forget", "agent", "h1"), m.attempt(rig, "forget", "agent", "h2"))
        done = rig.run("recover", "--yes", check=False, timeout=60, exe=OLD if "--old" in sys.argv else None)
        m.say(done.returncode, (done.stdout + done.stderr)[-500:])
        if done.returncode:
            return True, "recover failed"
        rig.run("recover", "--accept-keys")
    keys = m.confirm_keys(rig, 3)
    m.say(rig.problems(), "mark left:", (rig.state("loader") / "backup.json").exists())
    rig.stop("loader")
    m.wipe(rig, ["h1", "h2"])
    rig.start("loader")
    wait_for("the loss", lambda: "awaiting_copies" in (rig.problems() or ()))
    m.say(rig.problems(), m.attempt(rig, "forget", "agent", "h1"), m.attempt(rig, "forget", "agent", "h2"))
    rig.start("h1"), rig.start("h2")
    time.sleep(8)
    m.say(problems := rig.problems())
    if {"halted", "awaiting_copies"} & {*problems}:
        return True, "forget did not mend it"
    statuses = m.reuse(rig, keys)
    return statuses != {422: 3}, dict(statuses)


main(scenario)
