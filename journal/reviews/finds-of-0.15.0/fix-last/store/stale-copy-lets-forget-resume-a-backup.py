#!/usr/bin/env python3
"""A backup is restored beside a former holder, whose old copy is a few records later than the backup.
The loader had restarted in between, unless with --one-term.

`status` advises `forget`, which begins a new era although the loader has a backup.
By default the store is PostgreSQL, and the loader that leads is not the one with the backup's files. It does not halt.
With --same that loader has the files. With --lone the store is the default one, and a node with every record is down, and returns.
With --control the former holder's disk is lost too. It needs root.
"""

import shutil
import signal
import sys
import time

import machines as m
from rig import CONTROL, main, wait_for

m.isolate()
LONE = "--lone" in sys.argv


def scenario(rig):
    if LONE:
        rig.boot(hosts=("h1", "h2"))
    else:
        m.boot(rig, rig.postgres(), ("l1", "l2"))
    loaders = ["loader"] if LONE else ["l1", "l2"]
    rig.run("load", rig.plan("a", 1, hosts=("h1",)))
    wait_for("holders", lambda: rig.status()["holders"] == ["agent h1", "agent h2", "gateway gw1"])
    rig.run("backup", backup := rig.root / "backup")
    if "--one-term" not in sys.argv:
        rig.stop(leader := m.leader(rig))
        rig.start(leader)
        rig.joined(3)
    m.confirm_keys(rig, 1)
    rig.node("agent", "h3")
    rig.joined(4)
    rig.stop("h2", signal.SIGKILL)
    wait_for("h3 to hold a copy", lambda: rig.status()["holders"] == ["agent h1", "agent h3", "gateway gw1"])
    keys = m.confirm_keys(rig, 10)
    time.sleep(2)
    m.wipe(rig, [*loaders, "h1", "gw1", *["h3"] * (not LONE)])
    if LONE:
        rig.stop("h3", signal.SIGKILL)
    else:
        rig.stop("pg", signal.SIGQUIT)
        shutil.rmtree(rig.root / "pg")
        rig.postgres()
    m.forget_memory()
    if CONTROL:
        shutil.rmtree(rig.state("h2"))
    m.restore(rig, backup, loaders[0])
    for name in loaders[0], "h1", "h2", "gw1", *["h3"] * (not LONE):
        rig.start(name)
    wait_for("the loss to show", lambda: "copies on" in (rig.problems() or {}).get("awaiting_copies", ""))
    if not LONE and "--same" not in sys.argv:
        rig.stop("l1")
        rig.start("l2")
        wait_for("the loss to show", lambda: "awaiting_copies" in (rig.problems() or ()))
    rig.joined(3 if LONE else 4)
    time.sleep(2)
    m.say(rig.problems())
    m.say(m.attempt(rig, "forget", "agent", "h1"), m.attempt(rig, "forget", "gateway", "gw1"))
    time.sleep(6)
    m.say(rig.problems())
    if LONE:
        rig.start("h3")
        time.sleep(8)
        m.say(rig.problems())
    if {"halted", "awaiting_copies"} & {*rig.problems()}:
        m.say("recover:", m.attempt(rig, "recover", "--yes", seconds=60))
    statuses = m.reuse(rig, keys)
    m.say(rig.problems(), "gaps:", rig.usage()["gaps"])
    return statuses != {422: 10} if LONE else 200 in statuses, f"confirmed keys, with another prompt, got {dict(statuses)}"


main(scenario)
