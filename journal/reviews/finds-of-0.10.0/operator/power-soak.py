"""Keyed traffic, loads and exports under power cuts of the store: power-soak.py SEED SECONDS."""

import contextlib
import json
import random
import subprocess
import sys
import threading
import time

from power import make_disk, power_cut
from rig import RINGSERVE, main, wait_for
from stores import MACHINES, Store, boot, isolate

SEED, SECONDS = int(sys.argv[1]), float(sys.argv[2])
chance = random.Random(SEED)


def scenario(rig):
    store = Store(rig, make_disk)
    boot(rig, store.url, gateways=("gw1", "gw2"), loaders=("l1", "l2"))
    plans = {seed: rig.plan(f"p{seed}", seed) for seed in (1, 2, 3)}
    saved = {rig.json("load", plans[1])["generation"]: 1}
    answers, sent, exports, wrong, over = [], [], [], [], threading.Event()

    def client(number):
        own = random.Random(number)
        while not over.wait(0.4):
            if sent and own.random() < 0.3:
                key = own.choice(sent[-own.choice((10, 200, 9999)) :])
            else:
                sent.append(key := f"{own.getrandbits(48):x}")
            began = time.time()
            with contextlib.suppress(Exception):
                status, body = rig.ask(
                    own.choice(("gw1", "gw2")), key, {"Idempotency-Key": key}
                )
                if status == 200:
                    answers.append((key, began, time.time(), body))

    def export(since):
        until = f"{time.time() - 0.5:.3f}"
        for by in "tenant", "stage", "request", "day,generation":
            words = (
                "usage",
                "--by",
                by,
                "--since",
                since,
                "--until",
                until,
                "--require-complete",
            )
            words += (chance.choice(("--csv", "--json")),)
            if (done := rig.run(*words, check=False)).returncode:
                return since
            exports.append((words, done.stdout))
        return until

    threads = [
        threading.Thread(target=client, args=(n,), daemon=True) for n in range(6)
    ]

    def operator():
        since = "0"
        while not over.wait(5):
            with contextlib.suppress(subprocess.TimeoutExpired):
                since = export(since)
            seed = chance.choice((1, 2, 3))
            words = "load", plans[seed], "--force", "--no-wait"
            if number := rig.json(*words, check=False, timeout=900).get("generation"):
                wrong.extend(
                    [f"generation {number} was used twice"] * (number in saved)
                )
                saved[number] = seed

    threads.append(threading.Thread(target=operator, daemon=True))
    for thread in threads:
        thread.start()
    end, step, faults = time.time() + SECONDS, 0, random.Random(SEED)
    while time.time() < end:
        step += 1
        primary, did = (store.having("/primary") or MACHINES)[0], []
        for _ in range(faults.choice((1, 2, 3))):
            victims = faults.choice(
                ([primary], list(MACHINES), faults.sample(MACHINES, 2))
            )
            faults.shuffle(victims)
            apart = faults.choice((0, 0, 2))
            empty = not did and faults.random() < 0.25
            for victim in victims:
                power_cut(store, victim, empty and victim == victims[0])
                time.sleep(apart)
            away = faults.choice((0, 0, 25))
            time.sleep(away)
            order, gap = faults.sample(victims, len(victims)), faults.choice((0, 0, 8))
            for victim in order:
                time.sleep(gap)
                store.start(victim)
            time.sleep(up := faults.uniform(3, 16))
            did.append((victims, apart, empty, away, order, gap, round(up)))
        print(step, primary, did, len(answers), flush=True)
        began = time.time()
        wait_for("the whole store", store.whole, 200, 1)
        print("whole after", round(time.time() - began))
        time.sleep(8)
        if halted := [
            each
            for each in (rig.status() or {}).get("problems", ())
            if each["kind"] == "halted"
        ]:
            return True, f"halted: {halted}"
    over.set()
    for thread in threads:
        thread.join()
    for words, text in exports:
        if (now := rig.run(*words, check=False)).stdout != text:
            wrong.append(
                f"{words} changed: {text[:900]} ... to {now.stdout[:900]} {now.stderr}"
            )
    history = {row.get("generation") for row in rig.json("history")["events"]}
    wrong += [f"generation {number} is lost" for number in saved.keys() - history]
    first = {}
    for key, began, ended, body in answers:
        if first.setdefault(key, (began, ended, body))[2]["id"] != body["id"]:
            wrong.append(
                f"key {key} has two answers: {first[key][2]['id']} {body['id']}"
            )
    for seed in plans:
        own = [
            a
            for a in answers
            if saved[int(a[3]["system_fingerprint"].split("-")[1])] == seed
        ]
        asked = (
            {"model": "m", "prompt": a[0], "max_tokens": 8, "temperature": 0}
            for a in own
        )
        reference = subprocess.run(
            [RINGSERVE, "reference", rig.root / "models" / f"v{seed}"],
            text=True,
            check=True,
            input="".join(json.dumps(each) + "\n" for each in asked),
            capture_output=True,
        )
        for answer, line in zip(own, reference.stdout.splitlines(), strict=True):
            if (
                json.loads(line)["choices"][0]["text"]
                != answer[3]["choices"][0]["text"]
            ):
                wrong.append(f"key {answer[0]} has a wrong answer")
    report = rig.json("usage", "--by", "request")
    lines = {line["id"]: line for line in report["requests"]}
    wrong += ["an id is billed twice"] * (
        sum(l["id"][:4] == "cmpl" for l in report["requests"])
        > sum(i[:4] == "cmpl" for i in lines)
    )
    for key, (began, ended, body) in first.items():
        line, got = lines.get(body["id"], {}), body["usage"]
        rows = got["total_tokens"] - line.get("cached_tokens", 0) - 1
        if (line.get("completion_tokens"), line.get("rows")) != (
            got["completion_tokens"],
            rows,
        ):
            wrong.append(f"key {key} got {got}, and is billed {line}")
    print(*wrong[:8], sep="\n")
    return bool(wrong), (
        f"{step} rounds, {len(answers)} answers, {len(saved)} loads, {len(exports)} exports, "
        f"{len(wrong)} wrong"
    )


isolate()
main(scenario)
