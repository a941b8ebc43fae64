#!/usr/bin/env python3
"""Every machine of a cluster on PostgreSQL is lost, and a backup is restored on one of two loaders.

The operator forgets the holders, and runs `recover`. That loader crashes while it fills the new
holders, and the other one takes over. The nodes' disks take 0.5 s a sync, which stands for a long log.
With --control no loader crashes. It needs root and strace.
"""

import shutil
import signal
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
    url = rig.postgres()
    m.restore(rig, backup, "l1")
    for name in [*NODES, "l1"]:
        rig.start(name)
    wait_for("the backup", lambda: "a backup" in (rig.problems() or {}).get("awaiting_copies", ""))
    rig.start("l2")
    rig.joined(3)
    import psycopg

    with psycopg.connect(url, autocommit=True) as database:
        def rows():
            return database.execute("SELECT COUNT(*) FROM log_rows").fetchone()[0]

        before = rows()
        undo = m.stall(rig, [rig.processes[name].pid for name in NODES], 0.5)
        m.say(m.leader(rig), rig.problems())
        rig.run("forget", "agent", "h1")
        rig.run("forget", "agent", "h2")
        rig.run("forget", "gateway", "gw1")
        m.background(rig, "recover", "recover", "--yes")
        wait_for("the new era", lambda: rows() > before, step=0.01)
    if not CONTROL:
        rig.stop("l1", signal.SIGKILL)
    time.sleep(2)
    undo()
    time.sleep(10)
    m.say(m.leader(rig), rig.problems())
    if "awaiting_copies" in rig.problems():
        for name, role in NODES.items():
            m.say(m.attempt(rig, "forget", role, name))
        time.sleep(8)
    m.say("problems:", rig.problems())
    m.say("recover:", m.attempt(rig, "recover", "--yes"))
    statuses = m.reuse(rig, later)
    m.say("history:", [event["action"] for event in rig.json("history")["events"]], "gaps:", rig.usage()["gaps"])
    return 200 in statuses, f"confirmed keys, sent with another prompt, got {dict(statuses)}"


main(scenario)
