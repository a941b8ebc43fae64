#!/usr/bin/env python3
"""cut-recoveries.py STORE SEED [--mixed]: one copy of the log survives, and a fault falls into `recover`.

STORE is default, postgres or etcd. Keyed load runs throughout. The fault is a crash or a pause of the
survivor or of the loader. With --mixed the nodes, and two members of etcd, run 0.14.0. It needs root and strace.
"""

import contextlib
import random
import shutil
import signal
import sys
import threading
import time
import uuid

import machines as m
from rig import OLD, main, wait_for

STORE, CHANCE = sys.argv[1], random.Random(sys.argv[2])
m.isolate()


def scenario(rig):
    if "--mixed" in sys.argv:
        start = rig.start
        rig.start = lambda name: start(name, OLD if name in ("h1", "h2", "gw1", "m2", "m3") else None)
    if STORE == "default":
        rig.boot(loaders=("l1",))
    elif STORE == "postgres":
        m.boot(rig, rig.postgres(), ("l1", "l2"))
    else:
        m.boot(rig, m.replicated(rig))
    rig.run("load", rig.plan("a", 1))
    m.confirm_keys(rig, 2)
    rig.run("backup", backup := rig.root / "backup")
    keys = []

    def client():
        while True:
            with contextlib.suppress(Exception):
                key = uuid.uuid4().hex
                if m.keyed(rig, key, prompt=key)[0] == 200:
                    keys.append(key)
            time.sleep(0.1)

    for _ in range(2):
        threading.Thread(target=client, daemon=True).start()
    wait_for("keys", lambda: len(keys) > 30)
    sure = list(keys)
    time.sleep(2)
    lost = {"default": ["l1", "h1", "gw1"], "postgres": ["l1", "l2", "h1", "gw1"], "etcd": [*m.MEMBERS, "l1", "l2"]}[STORE]
    m.wipe(rig, lost)
    unsure = keys[len(sure) :]
    if STORE == "postgres":
        rig.stop("pg", signal.SIGQUIT)
        shutil.rmtree(rig.root / "pg")
        rig.postgres()
    if has_backup := CHANCE.random() < 0.6:
        m.restore(rig, backup, "l2" if "l2" in lost and CHANCE.random() < 0.5 else "l1")
    for name in lost:
        rig.start(name)
    wait_for("the loss to show", lambda: {"awaiting_copies", "store_lost"} & set(rig.problems() or ()), 90)
    rig.joined(3)
    leader = m.leader(rig)
    victim = CHANCE.choice([leader, "l3" if STORE == "etcd" else "h2"])
    slow = m.family(rig.processes["pg"].pid) if STORE == "postgres" else [rig.processes[leader].pid]
    undo = m.stall(rig, slow, 0.2)
    command = m.background(rig, "recover", "recover", "--yes")
    wait_for("the offer", lambda: "Any later commit" in rig.log("recover") or command.poll() is not None, step=0.01)
    time.sleep(delay := CHANCE.uniform(0, 1.5))
    away = CHANCE.choice([0, 2, 4, 12])
    if is_crash := CHANCE.random() < 0.7:
        rig.stop(victim, signal.SIGKILL)
        time.sleep(away)
        rig.start(victim)
    else:
        rig.processes[victim].send_signal(signal.SIGSTOP)
        time.sleep(away + 3)
        rig.processes[victim].send_signal(signal.SIGCONT)
    undo()
    codes = [command.wait(90)]
    first = rig.log("recover")[-130:] if codes[0] else ""
    while codes[-1] and len(codes) < 3:
        time.sleep(6)
        codes.append(m.attempt(rig, "recover", "--yes", seconds=60)[0])
    statuses = m.reuse(rig, sure)
    others = m.reuse(rig, unsure[-5:]) if not codes[-1] else {}
    what = f"backup {has_backup}, {victim} {'crashed' if is_crash else 'paused'} at {delay:.2f} for {away}"
    is_bad = bool(codes[-1]) or set(statuses) != {422} or 200 in others
    return is_bad, f"{STORE}: {what}: exits {codes} {first!r}; keys {dict(statuses)} {dict(others)}"


main(scenario)
