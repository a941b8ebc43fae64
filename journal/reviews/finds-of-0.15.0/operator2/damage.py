#!/usr/bin/env python3
"""damage.py sqlite|etcd SEED SECONDS: damages one file at a time under keyed load, and checks keys and bills.

With --sick, the disks of loaders and members are filled, frozen or lose power instead. That needs loop devices.
"""

import os
import random
import signal
import sys
import threading
import time
import uuid

import machines as m
from rig import Broken, main, wait_for

KIND, CHANCE, SECONDS = sys.argv[1], random.Random(int(sys.argv[2])), int(sys.argv[3])
CACHES = [f"{name}.sqlite{end}" for name in ("usage", "idempotency") for end in ("", "", "-sums", "-seal", "-journal")]
m.isolate()


def hurt(path, old):
    """`old` is what the file held some seconds ago."""
    data = path.read_bytes() if path.exists() else b""
    if not data:
        return "absent"
    if path.suffix == ".wal":
        data = data.rstrip(b"\0")
    starts = range(0, len(data), 4096)
    used = [at for at in starts if len(set(data[at : at + 4096])) > 4] or [0]
    changed = [at for at in starts if old[at : at + 4096] != data[at : at + 4096]]
    how = CHANCE.choice(["bit", "bits", "sector", "cut", "lost", "lost", "lost", "old"])
    at = CHANCE.choice(changed or used)
    with path.open("r+b") as file:
        if how in ("bit", "bits"):
            for page in [at] if how == "bit" else CHANCE.sample(used, min(6, len(used))):
                place = min(len(data) - 1, page + CHANCE.choice([CHANCE.randrange(64), CHANCE.randrange(4096)]))
                os.pwrite(file.fileno(), bytes([data[place] ^ 1 << CHANCE.randrange(8)]), place)
        elif how == "sector":
            os.pwrite(file.fileno(), bytes(min(512, len(data) - at)), at)
        elif how == "cut":
            file.truncate(CHANCE.choice([at, CHANCE.randrange(len(data)), 0]))
        elif how == "lost":
            size = len(data[at : at + 4096])
            os.pwrite(file.fileno(), old[at : at + size].ljust(size, b"\0"), at)
        else:
            file.write(old)
            file.truncate()
    return f"{how}@{at}"


def scenario(rig):
    owners = [*m.LOADERS, *m.MEMBERS] if KIND == "etcd" else ["l1"]
    disks = {name: m.Disk(rig, rig.state(name), 300) for name in owners if "--sick" in sys.argv}
    if KIND == "etcd":
        m.boot(rig, m.replicated(rig))
    else:
        rig.boot(loaders=("l1",))
    rig.run("load", rig.plan("a", 1))
    done, bad, over, worked_at = {}, [], threading.Event(), [0.0]

    def client():
        while not over.is_set():
            key = uuid.uuid4().hex
            while (got := m.keyed(rig, key, prompt=key, max_tokens=3))[0] != 200:
                time.sleep(0.3)
            done[key], worked_at[0] = got[1], time.time()
            time.sleep(0.05)

    clients = [threading.Thread(target=client, daemon=True) for _ in range(2)]
    for each in clients:
        each.start()

    def settle(what):
        began = time.time()
        while time.time() < began + 75:
            for name, process in list(rig.processes.items()):
                if process.poll() is not None:
                    m.say("EXITED", name, rig.log(name)[-700:])
                    bad.append(f"{name} ended after {what}")
                    rig.start(name)
            problems = rig.problems()
            is_well = problems is not None and not set(problems) - {"requests_refused", "stage_slow", "latency_missed"}
            if worked_at[0] > began + 1 and is_well and m.attempt(rig, "usage", "--require-complete")[0] == 0:
                m.say(what, f"{time.time() - began:.0f} s")
                return check(8)
            time.sleep(0.5)
        raise Broken(f"STUCK after {what}: {problems}")

    def check(count):
        for key in [*CHANCE.sample(list(done), min(count, len(done))), *list(done)[-40::8]]:
            if m.keyed(rig, key, prompt="another", max_tokens=3)[0] == 200:
                bad.append(f"lost key {key}")

    end = time.time() + SECONDS
    while time.time() < end:
        leader = m.leader(rig)
        node = CHANCE.choice([leader, leader, *(m.LOADERS if KIND == "etcd" else ())])
        if disks:
            node = CHANCE.choice([leader, m.etcd_leader(rig) or leader, *disks] if KIND == "etcd" else [leader])
            kind = CHANCE.choice(["full", "full and killed", "frozen", "power", "blackout", "blackout"])
            if kind in ("power", "blackout"):
                names = list(disks) if kind == "blackout" else [node]
                for name in names:
                    disks[name].fail()
                for name in names:
                    rig.stop(name, signal.SIGKILL)
                time.sleep(2)
                for name in names:
                    m.sh(f"umount {disks[name].path}")
                    disks[name].mount()
                    rig.start(name)
            else:
                disks[node].freeze() if kind == "frozen" else disks[node].fill()
                time.sleep(CHANCE.uniform(3, 6))
                if kind == "full and killed":
                    rig.stop(node, signal.SIGKILL)
                    disks[node].fill()
                    rig.start(node)
                time.sleep(CHANCE.uniform(3, 8))
                kind += f", last key {time.time() - worked_at[0]:.0f} s ago"
                disks[node].thaw()
                disks[node].free()
            settle(f"{node} (leader {leader}) {kind}")
            continue
        kind = CHANCE.choice(["cache", "log", *(["member"] * 4 if KIND == "etcd" else ["cache", "cache", "holder"])])
        if kind == "member":
            node = CHANCE.choice([m.etcd_leader(rig) or "m1", *m.MEMBERS])
            folder = rig.state(node) / "etcd/data/member"
            path = CHANCE.choice([folder / "snap/db", folder / "snap/db", *folder.glob("wal/*.wal")])
        elif kind == "holder":
            node = CHANCE.choice(["h1", "h2"])
            path = rig.state(node) / "log-copy" / CHANCE.choice(["log.sqlite", "log.sqlite-wal"])
        else:
            path = rig.state(node) / CHANCE.choice(CACHES if kind == "cache" else ["log.sqlite", "log.sqlite-wal"])
        old = path.read_bytes() if path.exists() else b""
        time.sleep(CHANCE.uniform(0.5, 3))
        number, is_live = CHANCE.choice([signal.SIGTERM, signal.SIGKILL]), CHANCE.random() < 0.4 or kind == "holder"
        if not is_live:
            rig.stop(node, number)
            time.sleep(0.3)
        what = f"{node} (leader {leader}) {path.name} live={is_live} {number.name} {hurt(path, old)}"
        if is_live:
            time.sleep(2)
            settle(what)
            rig.stop(node := leader if kind == "holder" else node, number)
        rig.start(node)
        time.sleep(3)
        settle(what)
    over.set()
    for each in clients:
        each.join(90)
    check(400)
    time.sleep(2)
    lines = rig.usage()["tenants"]
    got = [sum(line[key] for line in lines) for key in ("completed", "prompt_tokens", "completion_tokens")]
    want = [len(done), *(sum(each["usage"][key] for each in done.values()) for key in ("prompt_tokens", "completion_tokens"))]
    bad += [f"billed {got}, sent {want}"] * (got != want)
    bad += [f"a traceback in {name}" for name in rig.processes if "Traceback" in rig.log(name)]
    return bool(bad), f"{len(done)} keys; {bad}"


main(scenario)
