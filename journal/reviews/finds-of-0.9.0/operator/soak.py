"""Keyed traffic, loads and exports under faults, and a check of the record. It is no find's script.

    soak.py power|cuts|restore|upgrade SEED SECONDS

power: nodes lose power and unsynced writes. cuts: single connections to PostgreSQL lose one
direction, or all do. restore: backups, restores and lost stores. upgrade: from RINGSERVE_OLD.
"""

import contextlib
import json
import os
import random
import shutil
import socket
import subprocess
import sys
import threading
import time

from desk import Relay, accept_all
from postgres import Postgres
from power import power_off, power_on
from restoring import put_back
from rig import RINGSERVE, Broken, main

MODE, SEED, SECONDS = sys.argv[1], int(sys.argv[2]), float(sys.argv[3])
NODES = ["loader", "h1", "h2", "h3", "gw1", "gw2"]
chance = random.Random(SEED)


class Lossy(Relay):
    deaf = set()

    def _pump(self, source, sink):
        with contextlib.suppress(OSError):
            source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(65536):
                while source in self.deaf:
                    time.sleep(0.05)
                sink.sendall(data)
        for end in source, sink:
            with contextlib.suppress(OSError, ValueError):
                self.open.remove(end)
                end.shutdown(socket.SHUT_RDWR)


def scenario(rig):
    if MODE == "power":
        rig.start = lambda n: power_on(rig, n, rig.state(n), [rig.exe, *rig.commands[n]])
    loaders = ("loader", "loader2") if MODE == "cuts" else ("loader",)
    if MODE == "cuts":
        server = Postgres(rig)
        relay = Lossy(rig, "relay", rig.address("pg"))
        rig.env["RINGSERVE_STORE"] = server.url.replace(rig.address("pg"), relay.address)
    rig.boot(hosts=("h1", "h2", "h3"), gateways=("gw1", "gw2"), loaders=loaders)
    plans = {seed: rig.plan(f"p{seed}", seed, standby=["h3"]) for seed in (1, 2, 3)}
    saved = {rig.json("load", plans[1])["generation"]: 1}
    answers, sent, exports, wrong, over = [], [], [], [], threading.Event()

    def client(number):
        own = random.Random(number)
        while not over.wait(0.1):
            if sent and own.random() < 0.3:
                key = own.choice(sent[-own.choice((10, 200, 9999)) :])
            else:
                sent.append(key := f"{own.getrandbits(48):x}")
            began = time.time()
            with contextlib.suppress(Exception):
                status, body = rig.ask(own.choice(NODES[4:]), key, {"Idempotency-Key": key})
                if status == 200:
                    answers.append((key, began, time.time(), body))

    def export(since):
        until = f"{time.time() - 0.5:.3f}"
        for by in "tenant", "stage", "request", "day,generation":
            words = "usage", "--by", by, "--since", since, "--until", until, "--require-complete"
            words += (chance.choice(("--csv", "--json")),)
            if (done := rig.run(*words, check=False)).returncode:
                return since
            exports.append((words, done.stdout))
        return until

    threads = [threading.Thread(target=client, args=(n,), daemon=True) for n in range(6)]
    for thread in threads:
        thread.start()
    end, since, step, backup = time.time() + SECONDS, "0", 0, None
    while time.time() < end:
        step += 1
        time.sleep(chance.uniform(1, 4))
        if MODE == "restore" and chance.random() < 0.6:
            rig.run("backup", f"b{step}")
            backup = f"b{step}", len(exports)
            time.sleep(2)
        since = export(since)
        if MODE in ("restore", "upgrade") and chance.random() < 0.4:
            used = {stage["host"] for stage in rig.status()["stages"]}
            if used and (free := {"h1", "h2", "h3"} - used):
                rig.run("replace", min(used), "--with", min(free), check=False)
        if chance.random() < 0.35:
            seed = chance.choice((1, 2, 3))
            words = "load", plans[seed], "--force", "--no-wait", "--keep-hosts"
            if number := rig.json(*words, check=False).get("generation"):
                wrong += [f"generation {number} was used twice"] * (number in saved)
                saved[number] = seed
        names = chance.sample(NODES, chance.choice((1, 1, 2, 3, 6)))
        print(step, names, len(answers), len(exports), flush=True)
        if MODE == "power":
            power_off(rig, {name: rig.state(name) for name in names})
        elif MODE == "cuts":
            names = []
            for _ in range(3):
                ends = list(relay.open)
                Lossy.deaf = set(chance.sample(ends, min(len(ends), chance.choice((1, 2, 4)))))
                time.sleep(chance.choice((1, 3, 8)))
                for each in Lossy.deaf if chance.random() < 0.5 else ():
                    with contextlib.suppress(OSError):
                        each.shutdown(socket.SHUT_RDWR)
                Lossy.deaf = set()
        elif MODE == "upgrade" and step == 4:
            names = NODES
            for name in NODES[::-1]:
                rig.stop(name, chance.choice((9, 15)), 60)
            rig.exe = RINGSERVE
        else:
            names = [*{*names, *["loader"] * (MODE == "restore")}]
            for name in names:
                rig.stop(name, chance.choice((9, 15)), 90)
        if MODE == "restore":
            if backup and chance.random() < 0.8:
                put_back(rig, backup[0])
                del exports[backup[1] :]  # The later ones may differ.
            else:
                shutil.rmtree(rig.state("loader"))
                rig.run("recover", "--state-dir", rig.state("loader"))
                exports, backup = [], None
        for name in names:
            rig.start(name)
        time.sleep(3)
        rig.joined(5)
        if MODE == "restore":
            rig.run("recover", "--yes")
        if any(problem["kind"] == "halted" for problem in rig.status()["problems"]):
            return True, f"halted: {rig.status()['problems']}"
        for tries_left in range(5, -1, -1):
            try:
                rig.answer()
                break
            except Broken:
                if not tries_left:
                    raise
        time.sleep(3)
        print("   accepted", accept_all(rig))
    over.set()
    for thread in threads:
        thread.join()
    for words, text in exports:
        if (now := rig.run(*words, check=False)).stdout != text:
            wrong.append(f"{words} changed: {text[:900]} ... to {now.stdout[:900]} {now.stderr}")
    if MODE != "restore":
        history = {row["generation"] for row in rig.json("history")["loads"]}
        wrong += [f"generation {number} is lost" for number in saved.keys() - history]
    first = {}
    for key, began, ended, body in answers:
        if first.setdefault(key, (began, ended, body))[2]["id"] != body["id"]:
            wrong.append(f"key {key} has two answers: {first[key][2]['id']} {body['id']}")
    for seed in plans:
        own = [a for a in answers if saved[int(a[3]["system_fingerprint"].split("-")[1])] == seed]
        asked = ({"model": "m", "prompt": a[0], "max_tokens": 8, "temperature": 0} for a in own)
        reference = subprocess.run(
            [RINGSERVE, "reference", rig.root / "models" / f"v{seed}"], text=True, check=True,
            input="".join(json.dumps(each) + "\n" for each in asked), capture_output=True,
        )
        for answer, line in zip(own, reference.stdout.splitlines(), strict=True):
            if json.loads(line)["choices"][0]["text"] != answer[3]["choices"][0]["text"]:
                wrong.append(f"key {answer[0]} has a wrong answer")
    report = rig.json("usage", "--by", "request")
    lines, excused = {line["id"]: line for line in report["requests"]}, 0
    wrong += ["an id is billed twice"] * (sum(l["id"][:4] == "cmpl" for l in report["requests"]) > sum(i[:4] == "cmpl" for i in lines))
    for key, (began, ended, body) in first.items():
        line, got = lines.get(body["id"], {}), body["usage"]
        rows = got["total_tokens"] - line.get("cached_tokens", 0) - 1
        if (line.get("completion_tokens"), line.get("rows")) != (got["completion_tokens"], rows):
            gaps = report["gap_details"] if MODE == "power" else ()
            if any(gap["since"] <= ended and began <= gap["until"] for gap in gaps):
                excused += 1
            else:
                wrong.append(f"key {key} got {got}, and is billed {line}")
    print(*wrong[:8], sep="\n")
    return bool(wrong), (
        f"{step} rounds, {len(answers)} answers, {len(saved)} loads, {len(exports)} exports, "
        f"{excused} bills short within a gap, {len(wrong)} wrong"
    )


main(scenario, os.environ["RINGSERVE_OLD"] if MODE == "upgrade" else RINGSERVE)
