#!/usr/bin/env python3
"""recoveries.py SEED SECONDS: recovers a cluster on etcd again and again under load, and interrupts `recover`.

The nodes keep their disks. It checks keys, the total bill, and exports from before the backup.
"""

import random
import shutil
import signal
import sys
import threading
import time
import uuid

import machines as m
from rig import Broken, main, wait_for

CHANCE, SECONDS = random.Random(int(sys.argv[1])), int(sys.argv[2])
m.isolate()


def scenario(rig):
    m.boot(rig, m.replicated(rig))
    rig.run("load", rig.plan("a", 1))
    done, keys, bad, exports, running = [], [], [], [], threading.Event()
    busy = [threading.Lock() for _ in range(3)]

    def client(lock, is_keyed):
        while running.wait():
            with lock:
                key = uuid.uuid4().hex
                status, body = rig.ask(prompt=key, headers={"Idempotency-Key": key} if is_keyed else {}, max_tokens=4)
                if status == 200:
                    done.append(body["usage"])
                    keys.extend([key] * is_keyed)
            time.sleep(0.1)

    for number, lock in enumerate(busy):
        threading.Thread(target=client, args=(lock, number > 0), daemon=True).start()
    running.set()

    def export(until):
        return rig.run("usage", "--by", "tenant,model,stage", "--until", until, "--csv", "--require-complete", check=False)

    end, number = time.time() + SECONDS, 0
    while time.time() < end:
        number += 1
        time.sleep(3)
        until = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        if not (text := export(until)).returncode:
            exports.append((until, text.stdout))
        saved = len(keys)
        rig.run("backup", backup := rig.root / f"backup{number}")
        kind = ["emptied", "backup", "old", "two machines"][(number + int(sys.argv[1])) % 4]
        if kind == "old":
            rig.stop_all(m.MEMBERS, signal.SIGKILL)
            for name in m.MEMBERS:
                shutil.copytree(rig.state(name), rig.root / f"{name}.{number}")
                rig.start(name)
            count = len(keys)
            wait_for("keys", lambda: len(keys) > count + 5, 90)
        time.sleep(3)
        leader = m.leader(rig)
        sure = keys[:saved] if kind == "backup" else list(keys)
        lost = {"backup": m.LOADERS, "two machines": [each for each in m.LOADERS if each != leader]}.get(kind, ())
        m.wipe(rig, [*m.MEMBERS, *lost])
        doubted = keys[len(sure) :]
        if kind == "old":
            for name in m.MEMBERS:
                (rig.root / f"{name}.{number}").rename(rig.state(name))
        if kind == "backup":
            m.restore(rig, backup, CHANCE.choice(m.LOADERS))
        for name in *m.MEMBERS, *lost:
            rig.start(name)
        wait_for("the loss to show", lambda: {"store_lost", "halted"} & set(rig.problems() or ()), 90)
        how = ("--plan", rig.plan("a", 1)) if CHANCE.random() < 0.3 else ("--yes",)
        command = m.background(rig, "recover", "recover", *how)
        time.sleep(CHANCE.uniform(0.5, 4))
        command.kill()
        code, said = m.attempt(rig, "recover", *how, seconds=90)
        what = f"{kind} {how[0]}"
        if code != 0:
            raise Broken(f"{what}: {said} {rig.problems()}")
        if set(statuses := m.reuse(rig, [*CHANCE.sample(sure, min(10, len(sure))), *sure[-5:]])) - {422, 410}:
            bad.append(f"{what}: surviving keys got {statuses}")
        if 200 in (statuses := m.reuse(rig, doubted[:5])):
            bad.append(f"{what}: lost keys got {statuses}")
        keys[:] = sure
        rig.run("recover", "--accept-keys")
        running.clear()
        for lock in busy:
            with lock:
                pass
        time.sleep(2)
        gaps = rig.usage()["gap_details"]
        for gap in gaps:
            wait_for("the gap", lambda: not m.attempt(rig, "usage", "--accept", gap["id"])[0])
        report = rig.usage()
        got = [sum(line[key] for line in report["tenants"]) for key in ("completed", "prompt_tokens", "completion_tokens")]
        want = [len(done), *(sum(each[key] for each in done) for key in ("prompt_tokens", "completion_tokens"))]
        bad += [f"{what}: billed {got}, sent {want}"] * (got != want)
        bad += [f"{what}: an export changed" for until, text in exports if export(until).stdout != text]
        m.say(what, got, len(gaps), "gaps", report["complete"], bad)
        running.set()
    running.clear()
    return bool(bad), f"{number} recoveries, {len(done)} requests; {bad}"


main(scenario)
