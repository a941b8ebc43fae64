"""Random commands, restores, rotations and an upgrade under keyed traffic: SEED SECONDS [OLD_STEPS]."""

import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
from collections import Counter

from desk import accept_all
from restoring import put_back
from rig import RINGSERVE, main
from upgrading import stop_all

SEED, SECONDS, OLD_STEPS = int(sys.argv[1]), float(sys.argv[2]), int([*sys.argv, 0][3])
R = random.Random(SEED)
HOSTS, GATEWAYS = ("h1", "h2", "h3", "h4"), ("gw1", "gw2")


def fields(key):
    own = random.Random(key)
    prompt = own.choice(("", "A shared beginning. " * 20)) + key
    return {
        "prompt": prompt,
        "max_tokens": own.choice((4, 8, 60)),
        "n": own.choice((1, 1, 2)),
    }


def scenario(rig):
    rig.boot(HOSTS, GATEWAYS)
    for seed in 1, 2, 3:
        rig.plan("x", seed)
    answers, sent, exports, wrong, over = [], [], [], [], threading.Event()
    backups, bills, since, names = [], [], ["0"], iter(range(10**6))

    def flag(text):
        wrong.append(text)
        print("!!!", text[:1500])

    def do(*words):
        began = time.time()
        done = rig.run(*words, check=False)
        said = " | ".join((done.stderr + done.stdout).strip().splitlines()[-2:])
        print(
            f"{time.time() % 1e4:.0f}",
            *words,
            "->",
            done.returncode,
            f"{time.time() - began:.0f}s",
            said[:260],
        )
        return done.returncode

    def plan(seed):
        hosts, text = (
            R.sample(HOSTS, 4),
            f'name = "m"\nmodel = "{rig.root}/models/v{seed}"\n',
        )
        strategy = R.choice(("overlap",) * 4 + ("swap",))
        text += f'[stand_in]\nload_s = 0\n[reload]\nstrategy = "{strategy}"\n'
        label = f"{next(names)}-v{seed}-{strategy}"
        for name in R.sample(("east", "west"), R.choice((1, 2))):
            host, spare = hosts.pop(), hosts[: R.choice((0, 1))]
            label += f"-{name}.{host}.{''.join(spare)}"
            text += f'[[rings]]\nname = "{name}"\nstandby = {json.dumps(spare)}\n'
            text += f'stages = [{{ host = "{host}", layers = "0-7" }}]\n'
        (rig.root / f"{label}.toml").write_text(text)
        return f"{label}.toml"

    def client(number):
        own = random.Random(number)
        while not over.wait(0.4):
            if sent and own.random() < 0.4:
                key = own.choice(sent[-own.choice((5, 50, 9999)) :])
            else:
                sent.append(key := f"{own.getrandbits(48):x}")
            with contextlib.suppress(Exception):
                status, body = rig.ask(
                    own.choice(GATEWAYS),
                    headers={"Idempotency-Key": key},
                    **fields(key),
                )
                if status == 200 and "choices" in body:
                    answers.append((key, body))
                elif status not in (200, 404, 410, 503):
                    flag(f"{key}: {status} {body}")

    def export():
        until, made = f"{time.time() - 0.5:.3f}", []
        for by in (
            "request",
            R.choice(("tenant", "stage", "day,generation", "tenant,model")),
        ):
            words = (
                "usage",
                "--by",
                by,
                "--since",
                since[0],
                "--until",
                until,
                "--require-complete",
                "--json",
            )
            if (done := rig.run(*words, check=False)).returncode:
                print("no export:", done.stdout[:400])
                break
            made.append((words, done.stdout))
        if made:
            exports.extend(made)
            bills.extend(json.loads(made[0][1])["requests"])
            since[0] = until

    def compare(some):
        for words, text in some:
            now = rig.run(*words, check=False)
            a, b = (
                {k: v for k, v in json.loads(t).items() if "gap" not in k}
                for t in (text, now.stdout)
            )
            if now.returncode:
                print("??? now incomplete", words, now.stdout[:300])
            elif a != b:
                key = next(k for k in a if a[k] != b[k])
                flag(
                    f"{words} changed: {[x for x in a[key] if x not in b[key]][:2]} to {[x for x in b[key] if x not in a[key]][:2]}"
                )

    def view():
        for _ in range(12):
            status = rig.status() or {
                "loads": [{"state": "placing"}],
                "stages": [],
                "problems": [],
            }
            busy = any(e["state"] in ("placing", "draining") for e in status["loads"])
            if not busy and all(s["state"] == "ready" for s in status["stages"]):
                break
            time.sleep(1)
        time.sleep(1)
        found = []
        for load in status["loads"]:
            if load["state"] == "serving":
                n = load["generation"]
                got = [
                    rig.ask(g, headers={"Ringserve-Generation": str(n)})
                    for g in GATEWAYS
                ]
                texts = [
                    b["choices"][0]["text"] if "choices" in b else s for s, b in got
                ]
                found.append(
                    (
                        texts,
                        load.get("share"),
                        sorted(
                            (s["ring"], s["host"])
                            for s in status["stages"]
                            if s["generation"] == n
                        ),
                    )
                )
        return found, sorted({p["kind"] for p in status["problems"]})

    def neutral(what, act):
        before = view()
        print(what)
        act()
        rig.joined(6)
        time.sleep(2)
        if view() != before and (time.sleep(4) or (after := view()) != before):
            flag(f"{what}: {before} became {after}")
        compare(exports[-4:])

    def restart():
        exe = rig.exe
        stop_all(rig)
        rig.exe = exe if step < OLD_STEPS else RINGSERVE
        for name in rig.commands:
            rig.start(name)

    def restore():
        rig.stop("loader", R.choice((signal.SIGTERM, signal.SIGKILL)))
        how = R.choice(("backup", "backup", "backup", "*", "journal", "keys", "ledger"))
        print(" lose", how)
        if how == "backup":
            put_back(rig, R.choice(backups))
        else:
            for path in rig.state("loader").glob(f"{how}.sqlite*"):
                path.unlink()
            if how in ("*", "journal"):
                do("recover", "--state-dir", rig.state("loader"))
        rig.start("loader")
        rig.joined(6)
        time.sleep(2)
        do("recover", "--yes")
        time.sleep(3)
        print(" accepted", accept_all(rig))

    threads = [
        threading.Thread(target=client, args=(n,), daemon=True) for n in range(3)
    ]
    do("load", plan(seed := 1))
    backups.append("b")
    do("backup", "b")
    for thread in threads:
        thread.start()
    end, step, limit = time.time() + SECONDS, 0, ("--timeout", 30)
    while time.time() < end or step <= OLD_STEPS:
        step += 1
        if step == OLD_STEPS:
            neutral("UPGRADE", restart)
        loads = rig.status()["loads"]
        number = R.choice([e["generation"] for e in loads][-3:] or [1])
        op = R.choice(
            [
                "load",
                "load",
                "load",
                "hold",
                "hold",
                "amend",
                "amend",
                "promote",
                "abort",
                "rollback",
                "rollback",
                "back",
                "unload",
                "replace",
                "replace",
                "drain",
                "undrain",
                "undrain",
                "kill",
                "kill",
                "backup",
                "restore",
                "restore",
                "rotate",
                "restart",
                "export",
                "export",
                "export",
            ]
        )
        if op in ("load", "hold"):
            do(
                "load",
                plan(seed := R.choice((1, 2, 3))),
                *limit,
                *(["--hold", "50%"] * (op == "hold")),
            )
        elif op == "amend":
            do("load", plan(seed), "--amend", *limit)
        elif op in ("promote", "abort", "rollback"):
            do(op, *limit)
        elif op == "back":
            do("rollback", number, *limit, *R.choice(([], ["--old-hosts"])))
        elif op == "unload":
            do(op, number, *limit)
        elif op == "replace":
            used = [s["host"] for s in rig.status()["stages"]] or HOSTS
            do(op, R.choice(used), "--with", R.choice(HOSTS), *limit)
        elif op == "drain":
            do(op, *R.choice((("--host", R.choice(HOSTS)), ("--ring", "east"))), *limit)
        elif op == "undrain":
            do(op, "--host", ",".join(HOSTS))
            do(op, "--ring", "east")
        elif op == "kill":
            name, how = (
                R.choice(list(rig.commands)),
                R.choice((signal.SIGTERM, signal.SIGKILL)),
            )
            print("restart", name, how)
            rig.stop(name, how, 100)
            rig.start(name)
            time.sleep(3)
            rig.joined(6)
        elif op == "backup":
            if not do(op, f"b{step}"):
                backups.append(f"b{step}")
        elif op == "restore":
            neutral(op, restore)
        elif op == "restart":
            neutral(op, restart)
        elif op == "rotate":
            do("credentials", "rotate", "--all")
            time.sleep(2)
            rig.joined(6)
        else:
            export()
    over.set()
    for thread in threads:
        thread.join()
    time.sleep(2)
    print("accepted", accept_all(rig))
    export()
    compare(exports)
    first, billed, weights = {}, {}, {}
    for key, body in answers:
        was = first.setdefault(key, body)
        if (was["id"], was["choices"], was["usage"]) != (
            body["id"],
            body["choices"],
            body["usage"],
        ):
            flag(
                f"key {key} has two answers: {was['id']} {was['usage']} {body['id']} {body['usage']}"
            )
    asked = "".join(
        json.dumps({"model": "m", "temperature": 0, **fields(key)}) + "\n"
        for key in first
    )
    texts = {}
    for seed in 1, 2, 3:
        out = subprocess.run(
            [RINGSERVE, "reference", rig.root / "models" / f"v{seed}"],
            text=True,
            input=asked,
            capture_output=True,
            check=True,
        )
        for key, line in zip(first, out.stdout.splitlines(), strict=True):
            texts[key, json.loads(line)["choices"][0]["text"]] = seed
    for line in bills:
        counts = {
            k: line[k] for k in ("prompt_tokens", "cached_tokens", "completion_tokens")
        }
        billed.setdefault(line["id"].partition("x")[0], Counter()).update(counts)
    for key, body in first.items():
        seed = texts.get((key, body["choices"][0]["text"]))
        if not seed or weights.setdefault(body["system_fingerprint"], seed) != seed:
            flag(f"key {key} has a wrong answer")
        got, bill = body["usage"], billed.get(body["id"].partition("x")[0], Counter())
        want = (
            got["prompt_tokens"],
            got["prompt_tokens_details"]["cached_tokens"],
            got["completion_tokens"],
        )
        if want != tuple(bill.values()):
            flag(
                f"{body['id']} at {body['created']} n={len(body['choices'])} got {want}, and the exports bill {bill}"
            )
    for name in rig.commands:
        if "Traceback" in (log := rig.log(name)):
            flag(f"{name}: {log[log.index('Traceback') :][:1400]}")
    return (
        bool(wrong),
        f"{step} steps, {len(answers)} answers, {len(exports)} exports, {len(wrong)} wrong",
    )


main(scenario, os.environ["RINGSERVE_OLD"] if OLD_STEPS else RINGSERVE)
