#!/usr/bin/env python3
"""Trainers of two models, who delete their sources, against an operator who replaces and wipes hosts, amends and rolls back.

The loader is killed now and then. Lines with ODD are what should not happen. SECONDS_, SEED and SWAP are optional.
"""

import os, random, re, secrets, shutil, signal, threading, time

import scene
from rig import main, post
from scene import TOKEN, call, disk, model, plan, tell

SECONDS, rng = int(os.environ.get("SECONDS_", 240)), random.Random(int(os.environ.get("SEED", 1)))
TABLES = "[stand_in]\nload_s = 1\n" + '[reload]\nstrategy = "swap"\n' * bool(os.environ.get("SWAP"))


def scenario(rig):
    rig.run("init", "--loaders", rig.address("loader"), "--state-dir", rig.state("loader"))
    (rig.cluster / "control-tokens.toml").write_text(f'trainer = {{ token = "{TOKEN}", may = "all" }}\n')
    rig.node("loader", "loader", "--monitor", rig.address("monitor"))
    for name in "h1", "h2", "h3", "h4":
        rig.node("agent", name, "--model-root", disk(rig, name))
    rig.node("gateway", "gw1", "--model-root", disk(rig, "gw1"))
    rig.joined(5)
    server = scene.web(rig)
    steps, odd, end = iter(range(1, 1000)), [], time.monotonic() + SECONDS
    hosts, queue_s, spare = {"m": ["h1", "h2"], "n": ["h2", "h3"]}, {}, "h4"

    publishing = threading.Lock()

    def weights():
        with publishing:  # They share one plan file.
            scene.publish(rig, folder := model(rig, step := next(steps)), TABLES)
        return step, folder, f"{server.url}/v{step}"

    def note(text):
        odd.append(text); print("ODD", text, flush=True)

    for name in hosts:
        rig.run("load", plan(rig, name, weights()[2], {name + "r": hosts[name]}, TABLES, name=name), "--beside")

    def trainer(name):
        while time.monotonic() < end:
            for _ in range(rng.choice([1, 1, 2])):
                step, folder, url = weights()
                status, saved = call(rig, "load", weights=url, model=name, label=f"step-{step}", next=rng.random() < 0.8)
            if status != 200:
                if "later call" not in str(saved): note(f"load: {saved}")
                continue
            status, done = call(rig, "wait", generation=saved["generation"], until="serving", seconds=150)
            if status != 200 and not re.search("superseded|gone back", str(done)): note(f"wait: {done}")
            if status == 200 and "copy" not in str(done["notes"]): shutil.rmtree(folder)
            time.sleep(rng.choice([0, 3, 10]))

    def check():
        for name in hosts:
            shown = rig.run("plan", "show", "--model", name).stdout
            if re.findall(r'host = "(\w+)"', shown) != hosts[name]: note(f"{name} should be on {hosts[name]}: {shown[-120:]}")
            if name in queue_s and f"queue_s = {queue_s[name]}.0" not in shown: note(f"{name} lost queue_s {queue_s.pop(name)}")

    threads = [threading.Thread(target=trainer, args=[name], daemon=True) for name in hosts]
    for each in threads: each.start()
    while time.monotonic() < end:
        time.sleep(rng.uniform(0, 4))
        kind, name = rng.choice(["replace", "replace", "amend", "amend", "rollback", "rollback", "kill"]), rng.choice("mn")
        if kind == "replace":
            old = rng.choice(hosts[name])
            done = tell(rig, "replace", old, "--with", spare, timeout=200)
            if done.returncode: note(f"replace: {done.stderr[-300:]}"); break
            hosts = {k: [spare if h == old else h for h in v] for k, v in hosts.items()}
            spare = old
            if "no copy" not in done.stdout + done.stderr:
                rig.stop(old); shutil.rmtree(rig.state(old)); rig.start(old); rig.joined(5)
        elif kind == "amend":
            shown, value = rig.run("plan", "show", "--model", name).stdout, rng.randrange(20, 90)
            (path := rig.root / "amend.toml").write_text(re.sub(r"queue_s = .*", f"queue_s = {value}", shown))
            done = tell(rig, "load", path, "--amend", "--beside", timeout=200)
            if done.returncode == 0: queue_s[name] = value
            elif "is amended" in done.stderr + done.stdout: queue_s.pop(name, 0)
        elif kind == "rollback":
            done = tell(rig, "rollback", "--model", name, timeout=200)
            if done.returncode and not re.search("superseded|no earlier load", done.stderr): note(f"rollback: {done.stderr[-400:]}")
            if "takes back" in done.stdout + done.stderr: note("the rollback took limits back"); queue_s.pop(name, 0)
        else:
            print("the loader is killed"); rig.stop("loader", signal.SIGKILL); rig.start("loader"); rig.joined(5)
        check()
    for each in threads: each.join(200)
    check()
    print(rig.run("history").stdout, rig.run("status", check=False).stdout)
    for name in rig.commands:
        if "Traceback" in (text := rig.log(name)): note(name + text[text.index("Traceback"):][:2500])
    return bool(odd), f"{len(odd)} oddities"


main(scenario)
