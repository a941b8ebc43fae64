#!/usr/bin/env python3
"""soak.py SEED SECONDS [--mixed]: streams under kills, with and without /dev/shm, old disks and damaged copies.

Gaps are accepted and periods exported on the way. Each period is exported again at the end, and once more after the
loss of every copy. With --mixed, all nodes begin on 0.14.0, and each start picks a release at random. A gateway of
0.14.0 that loses /dev/shm then shows as short of tokens, which is its known bug.
"""
import random
import shutil
import signal
import sys
import threading
import time

import acts
import books
from rig import RINGSERVE, main

SEED, SECONDS, MIXED = int(sys.argv[1]), int(sys.argv[2]), "--mixed" in sys.argv
BEGAN = int(time.time()) - 60
dice = random.Random(SEED)
KEYS = "request", "stage", "tenant,model,tier"


def csv(rig, since, until):
    acts.export(rig, since, until)
    ask = "usage", "--since", since, "--until", until, "--csv", "--require-complete", "--by"
    return [rig.run(*ask, by).stdout for by in KEYS]


def scenario(rig):
    acts.boot(rig, rings={"east": ["h1"], "west": ["h2"]}, settings="batch_ms = 25")
    streams, is_over, wrong, periods, kills = [], threading.Event(), [], [], []

    def client(gateway):
        while not is_over.is_set():
            streams.append(each := acts.Stream(rig, gateway, random.choice([3, 20, 100, 400]), random.choice(["", "a b " * 100])))
            each.thread.join()
            time.sleep(0.3)

    def start(name):
        rig.start(name, dice.choice([RINGSERVE, acts.OLD]) if MIXED else None)

    def close_a_period():
        acts.accept_all(rig)
        since, until = periods[-1][1] if periods else BEGAN, acts.moment()
        periods.append((since, until, csv(rig, since, until)))

    def compare(when):
        for since, until, was in periods:
            for by, old, new in zip(KEYS, was, csv(rig, since, until)):
                if old != new:
                    old, new = set(old.splitlines()), set(new.splitlines())
                    wrong.append(f"{when}: {until} by {by}: {sorted(old - new)[:3]} became {sorted(new - old)[:3]}")

    clients = [threading.Thread(target=client, args=[g], daemon=True) for g in ["gw1", "gw2"] * 4]
    [each.start() for each in clients]
    end = time.time() + SECONDS
    while time.time() < end:
        time.sleep(dice.uniform(2, 4))
        name = dice.choice(["h1", "h2", "gw1", "gw2", "gw2", "loader"])
        fault = dice.choice(["kill", "no shm", "no shm", "late", "late, no shm", "pause", "damage"])
        print(int(time.time()), name, fault)
        if name == "loader":
            books.crash(rig, name)
            time.sleep(2)
            start(name)
            continue
        if fault == "pause":
            rig.processes[name].send_signal(signal.SIGSTOP)
            close_a_period()
            rig.processes[name].send_signal(signal.SIGCONT)
            continue
        books.crash(rig, name)
        if "shm" in fault:
            rig.forget_memory(name)
            kills.append(time.time())
        if fault == "damage":
            for file in (rig.state(name) / "usage/log").glob("copy-*"):
                data = bytearray(file.read_bytes())
                for _ in range(8 if data else 0):
                    data[dice.randrange(min(len(data), dice.choice([64, 2000, 10**6])))] ^= 1 << dice.randrange(8)
                file.write_bytes(data)
        if "late" in fault:
            close_a_period()
        start(name)
        time.sleep(5)
    is_over.set()
    [each.join(60) for each in clients]
    time.sleep(4)
    close_a_period()
    compare("at the end")
    lines = {}
    for line in acts.look(rig, "--by", "request")["requests"]:
        lines.setdefault(line["id"].partition("x")[0], []).append(line)
    short = checked = 0
    for each in streams:
        if each.id and each.tokens:
            checked += 1
            own = lines.get(each.id.partition("x")[0], [])
            total = lambda key: sum(line[key] for line in own)
            billed, rows = total("completion_tokens"), total("rows")
            least = total("prompt_tokens") - total("cached_tokens") + billed - 1
            is_cut = not each.is_done and any(abs(each.times[-1][0] - at) < 3 for at in kills)
            short += is_cut and billed < each.tokens
            if billed > each.tokens + 2 or billed < each.tokens - 3 * is_cut or rows < least or (each.is_done and rows != least):
                wrong.append(f"at {each.times[-1][0]:.0f} got {each.tokens}, done {each.is_done}: {own}")
    if MIXED:
        for exe in acts.OLD, RINGSERVE:
            rig.stop("loader")
            rig.start("loader", exe)
            compare("on the other release")
    else:
        acts.lose_the_store(rig)
        acts.accept_all(rig)
        compare("after the loss")
    print(*wrong, sep="\n")
    for name in rig.commands:
        if "Traceback" in rig.log(name):
            print(name, rig.log(name).partition("Traceback")[2][:1500])
    return bool(wrong), f"{checked} streams, {len(periods)} periods, {short} streams short of their last tokens, {len(wrong)} wrong"


main(scenario, acts.OLD if MIXED else RINGSERVE)
