#!/usr/bin/env python3
"""large-commits.py SECONDS: saves plans of 3 MB on etcd under keyed load, while members hang or crash. It needs root."""

import contextlib
import os
import random
import signal
import sys
import threading
import time
import uuid

import machines as m
from rig import main, wait_for

m.isolate()


def scenario(rig):
    m.boot(rig, m.replicated(rig))
    rig.run("load", rig.plan("a", 1))
    plan, keys, saved, leaders, faults = m.large_plan(rig, 50), [], [], [], 0
    end = time.time() + int(sys.argv[1])

    def client():
        while time.time() < end:
            with contextlib.suppress(Exception):
                key = uuid.uuid4().hex
                if m.keyed(rig, key, prompt=key)[0] == 200:
                    keys.append(key)
            time.sleep(0.1)

    def operator():
        while time.time() < end:
            try:
                saved.append(rig.json("load", plan, "--force", "--until", "saved", timeout=60)["generation"])
            except Exception as error:
                m.say(str(error)[-200:])

    threads = [threading.Thread(target=each, daemon=True) for each in (client, client, operator)]
    for thread in threads:
        thread.start()
    while time.time() < end:
        name = m.etcd_leader(rig) if random.random() < 0.6 else random.choice(list(m.MEMBERS))
        if name and (pids := m.family(rig.processes[name].pid)[1:]):
            with contextlib.suppress(OSError):
                os.kill(pids[0], signal.SIGSTOP if random.random() < 0.8 else signal.SIGKILL)
                faults += 1
                time.sleep(random.uniform(0.5, 4))
                os.kill(pids[0], signal.SIGCONT)
        time.sleep(3)
        leaders.append(m.leader(rig))
    for thread in threads:
        thread.join(70)
    wait_for("a key", lambda: m.keyed(rig)[0] == 200)
    statuses, known = m.reuse(rig, keys), {row["generation"] for row in rig.json("history")["loads"]}
    changes = sum(a != b for a, b in zip(leaders, leaders[1:]))
    is_bad = set(statuses) != {422} or len(set(saved)) < len(saved) or max(saved) not in known
    return is_bad, f"{faults} faults, {changes} changes of leader, saved {saved}, keys {dict(statuses)}"


main(scenario)
