#!/usr/bin/env python3
"""walk.py sqlite|etcd SEED: the deployment guide and the runbook on scratch machines, under keyed load.

It installs 0.14.0, upgrades, rotates and goes back, each with interruptions. Then the control machines
are lost, and a backup is restored. After each step it checks keys, bills, exports and `history`.
With --cuts it only upgrades and goes back for 7 minutes, killing the command and its installers. Set LIMIT_S=1400.
"""

import collections
import http.client
import json
import os
import random
import signal
import sys
import threading
import time
import uuid
from contextlib import suppress
from pathlib import Path

from site_ import EARLIER, RINGSERVE, Broken, main, wait_for

KIND, CHANCE = sys.argv[1], random.Random(int(sys.argv[2]))
CONTROL = ["ctl", "ctl2", "ctl3"] if KIND == "etcd" else ["ctl"]
ALL = [*CONTROL, "h1", "h2", "gw1", "gw2"]
INVENTORY = (
    f"[loader]\nmachines = {json.dumps(CONTROL)}\n"
    + (f"[store]\nmachines = {json.dumps(CONTROL)}\n" if KIND == "etcd" else "")
    + '[agent]\nmachines = ["h1", "h2"]\n[gateway]\nmachines = ["gw1", "gw2"]\n'
)
PLAN = """name = "m"
model = "/srv/models/v7"
[stand_in]
load_s = 0
[[rings]]
name = "east"
stages = [{ host = "h1", layers = "0-7" }]
[[rings]]
name = "west"
stages = [{ host = "h2", layers = "0-7" }]
"""


def say(*words):
    print(time.strftime("%T"), *words, flush=True)


def scenario(site):
    site.use(EARLIER)
    for name in ALL:
        site.machine(name)
        site.sh("mkdir -p /srv/models", name)
    site.write(INVENTORY)
    site.install_all(ALL)
    wait_for(lambda: not site.sh("ringserve deploy init", "ctl", check=False).returncode, 60)
    for name in CONTROL:
        site.sh("ringserve stand-in /srv/models/v7 --layers 8 --seed 7", name)
    site.sh(f"cd /srv; cat > plan.toml <<'END'\n{PLAN}END\nringserve load plan.toml --cluster /etc/ringserve --timeout 90", "ctl")
    token = (site.root / "prod/api-keys.toml").read_text().split('"')[1]
    done, errors, bad, exports = {}, collections.Counter(), [], []
    running, idle = threading.Event(), [threading.Lock() for _ in range(3)]

    def ask(key, prompt):
        link = http.client.HTTPConnection(random.choice(("gw1", "gw2")), 8000, timeout=90)
        try:
            body = json.dumps({"model": "m", "prompt": prompt, "max_tokens": 12, "ignore_eos": True})
            link.request("POST", "/v1/completions", body, {"Authorization": f"Bearer {token}", "Idempotency-Key": key})
            response = link.getresponse()
            return response.status, json.loads(response.read())
        except (OSError, http.client.HTTPException, ValueError) as error:
            return type(error).__name__, {}
        finally:
            link.close()

    def client(lock):
        while running.wait():
            with lock:
                key = uuid.uuid4().hex
                while (got := ask(key, key))[0] != 200:
                    errors[got[0], got[1].get("error", {}).get("code")] += 1
                    time.sleep(0.3)
                done[key] = got[1]
            time.sleep(0.15)

    for lock in idle:
        threading.Thread(target=client, args=(lock,), daemon=True).start()
    running.set()

    def export(until):
        return site.sh(f"ringserve usage --by tenant,model,stage --until {until} --csv --require-complete", check=False)

    def check(what):
        running.clear()
        for lock in idle:
            if not lock.acquire(timeout=90):
                raise Broken(f"{what}: clients are stuck: {errors} {site.sh('ringserve status', check=False).stdout}")
            lock.release()
        time.sleep(1)
        for key in [*CHANCE.sample(list(done), min(30, len(done))), *list(done)[-5:]]:
            if (status := ask(key, "another")[0]) != 422:
                bad.append(f"{what}: a key with another prompt got {status}")
            if (got := ask(key, key))[0] != 200 or got[1]["choices"] != done[key]["choices"]:
                bad.append(f"{what}: a resend got {got}")
        time.sleep(1.2)
        until = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        report = json.loads(site.sh("ringserve usage --by tenant --json 2>/dev/null").stdout)
        got = [sum(line[key] for line in report["tenants"]) for key in ("completed", "prompt_tokens", "completion_tokens")]
        want = [len(done), *(sum(each["usage"][key] for each in done.values()) for key in ("prompt_tokens", "completion_tokens"))]
        if got != want or not report["complete"]:
            bad.append(f"{what}: billed {got}, sent {want}, gaps {report['gaps']}")
        for end, text in exports:
            if (now := export(end).stdout) != text:
                bad.append(f"{what}: an export changed from {text!r} to {now!r}")
        if not (new := export(until)).returncode:
            exports.append((until, new.stdout))
        status = site.status()
        say(what, len(done), dict(errors), [each["text"] for each in status["problems"]],
            [(each["generation"], each["state"]) for each in status["loads"]],
            {each["name"]: each["version"] + "d" * bool(each.get("drained")) for each in status["nodes"]}, sorted(set(bad)))
        errors.clear()
        running.set()

    def upgrade(program, after=None):
        site.use(program)
        command = site.spawn("ringserve", "deploy", "upgrade", "machines.toml", "prod", "--patience-s", "90")
        if after:
            time.sleep(after)
            if command.poll() is None:
                os.killpg(command.pid, CHANCE.choice((signal.SIGINT, signal.SIGKILL)))
                for entry in Path("/proc").glob("[0-9]*") if CHANCE.random() < 0.6 else ():  # Only the site's own.
                    with suppress(OSError):
                        if b"deploy\0install" in (entry / "cmdline").read_bytes():
                            os.kill(int(entry.name), signal.SIGKILL)
                            say("an installer is killed")
        said = command.communicate()[0]
        say("upgrade to", site.wheel, "exit", command.returncode, repr(said[-120:]))
        if not after and command.returncode:
            bad.append(f"an upgrade failed: {said[-500:]}")

    span = 70 if KIND == "etcd" else 35
    time.sleep(5)
    check("installed")
    if "--cuts" in sys.argv:
        end, program = time.time() + 420, RINGSERVE
        while time.time() < end:
            upgrade(program, CHANCE.uniform(span / 4, span * 1.1))
            program = CHANCE.choice((RINGSERVE, EARLIER)) if program == EARLIER else EARLIER
            if CHANCE.random() < 0.3:
                check("interrupted")
        upgrade(RINGSERVE)
        check("upgraded")
        bad += ["a host stays drained"] * any(each.get("drained") for each in site.status()["nodes"])
        return bool(bad), f"{len(done)} requests; {sorted(set(bad))}"
    upgrade(RINGSERVE, CHANCE.uniform(span / 3, span))
    upgrade(EARLIER, CHANCE.uniform(5, span / 2))
    check("interrupted both ways")
    upgrade(RINGSERVE)
    check("upgraded")
    site.sh("ringserve backup backup")
    for step in range(3):
        command = site.spawn("ringserve", "credentials", "rotate")
        time.sleep(CHANCE.uniform(0.2, 0.6))
        command.kill()
        if not (said := command.communicate()[0]):
            said = site.sh("ringserve credentials rotate").stdout
        say(repr(said[:90]))
        site.write()
        for name in ALL:
            site.install(name)
        time.sleep(6)
    check("rotated")
    upgrade(EARLIER, CHANCE.uniform(span / 3, span))
    upgrade(EARLIER)
    check("back")
    upgrade(RINGSERVE)
    check("upgraded again")
    site.lose("ctl")
    time.sleep(3)
    site.machine("ctl", site.names["ctl"])
    site.install("ctl")
    time.sleep(8)
    check("ctl replaced")
    site.sh("ringserve backup backup2")
    saved = list(done)
    time.sleep(3)
    for name in ALL:
        site.lose(name)
    time.sleep(1)
    for name in ALL:
        site.machine(name, site.names[name])
    site.install_all(ALL)
    for name in CONTROL:
        site.sh("ringserve stand-in /srv/models/v7 --layers 8 --seed 7", name)
    site.sh(f"systemctl stop ringserve@loader; cd /var/lib/ringserve/loader; rm -f *.sqlite*; cp {site.root}/backup2/* .; systemctl start ringserve@loader", CONTROL[-1])
    time.sleep(12)
    say(site.sh("ringserve recover --yes --accept-keys", check=False).stdout)
    time.sleep(15)
    statuses = collections.Counter(ask(key, "another")[0] for key in CHANCE.sample(saved, 60))
    for gap in json.loads(site.sh("ringserve usage --json 2>/dev/null").stdout)["gap_details"]:
        say(site.sh(f"ringserve usage --accept {gap['id']}", check=False).stdout[-100:])
    changed = [(text, export(end).stdout) for end, text in exports if export(end).stdout != text]
    say("restored", statuses, changed, site.sh("ringserve status", check=False).stdout[:600])
    return bool(bad or changed or set(statuses) != {422}), f"{len(done)} requests; {sorted(set(bad))}"


main(scenario)
