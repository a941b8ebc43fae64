#!/usr/bin/env python3
"""On PostgreSQL, the loader that `recover` reaches first pauses for 4 s, and the other one finishes it.

Later the database fails over to a replica that lacks commits, and the first loader leads again.
The three holders are sound and running. With --sound the database loses nothing.
With --forget the operator forgets the three holders in place of `recover`.
With --control the first loader is restarted some time after the recovery. It needs root and strace.
"""

import shutil
import signal
import subprocess
import sys
import time

import machines as m
from rig import CONTROL, main, wait_for

m.isolate()
NODES = "h1", "h2", "gw1"


def scenario(rig):
    m.boot(rig, rig.postgres(), ("l1", "l2"))
    rig.run("load", rig.plan("a", 1))
    m.confirm_keys(rig, 2)

    m.say("the nodes lose their disks, so `recover` is needed")
    m.wipe(rig, NODES)
    rig.stop_all(("l1", "l2"))
    for name in "l1", *NODES:
        rig.start(name)
    wait_for("l1", rig.status)
    rig.start("l2")
    time.sleep(2)
    wait_for("the loss to show", lambda: "awaiting_copies" in (rig.problems() or ()), 90)
    rig.joined(3)
    first = m.leader(rig)
    other = "l2" if first == "l1" else "l1"
    undo = m.stall(rig, [rig.processes[name].pid for name in NODES], 0.3)
    if "--forget" in sys.argv:
        rig.run("forget", "agent", "h1")
        rig.run("forget", "agent", "h2")
        command = m.background(rig, "recover", "forget", "gateway", "gw1")
    else:
        command = m.background(rig, "recover", "recover", "--yes", "--accept-keys")
    wait_for("the consent", lambda: (rig.state("gw1") / "log-copy").exists(), step=0.005)
    rig.processes[first].send_signal(signal.SIGSTOP)
    time.sleep(4)
    rig.processes[first].send_signal(signal.SIGCONT)
    undo()
    m.say("recover:", command.wait(120), rig.log("recover")[-200:])
    if "--forget" in sys.argv:
        time.sleep(4)
        m.say(rig.problems())
        if "awaiting_copies" in rig.problems():  # The other loader has not heard the forgets.
            for role, name in ("agent", "h1"), ("agent", "h2"), ("gateway", "gw1"):
                m.attempt(rig, "forget", role, name)
    elif command.returncode:
        m.say("again:", m.attempt(rig, "recover", "--yes", "--accept-keys"))
    m.confirm_keys(rig, 2)
    m.say("leader:", m.leader(rig), "first:", first, rig.problems())
    if CONTROL:
        rig.stop(first)
        rig.start(first)

    m.say("the replica is as the database is now")
    port = rig.address("pg").split(":")[1]
    copy = ["pg_basebackup", "-h", "127.0.0.1", "-p", port, "-U", "ringserve", "-c", "fast", "-N", "-D", rig.root / "replica"]
    subprocess.run([max(m.Path("/usr/lib/postgresql").glob("*/bin/pg_basebackup")), *copy[1:]], check=True)
    keys = m.confirm_keys(rig, 8)
    time.sleep(2)
    m.say("before:", (before := rig.status())["loader"], before["holders"], rig.usage()["tenants"])

    m.say("the machine with the leader and the database is lost")
    rig.stop(other, signal.SIGKILL)
    if "--sound" not in sys.argv:
        rig.stop("pg", signal.SIGQUIT)
        shutil.rmtree(rig.root / "pg")
        (rig.root / "replica").rename(rig.root / "pg")
        subprocess.run(["chown", "-R", "nobody", rig.root / "pg"], check=True)
        rig.postgres()
    time.sleep(15)
    problems = wait_for("a leader", rig.status) and rig.problems()
    m.say(problems, rig.status()["holders"])
    is_halted = "halted" in problems
    if is_halted:
        m.say("recover:", m.attempt(rig, "recover", "--yes"))
    statuses = m.reuse(rig, keys)
    return is_halted or statuses != {422: 8}, f"halted: {is_halted}; confirmed keys, with another prompt, got {dict(statuses)}"


main(scenario)
