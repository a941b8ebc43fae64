#!/usr/bin/env python3
"""Trainers of two models load from a bucket, against an operator and faults. SECONDS_, SEED, SWAP and OLD are optional.

Gateways are rebooted, cut off, forgotten and stopped. OLD lists the nodes that run 0.14.0.
The checker looks for an older generation that answers a request sent after a newer one was said to serve,
for a generation with two labels or two answers to one prompt, and for a model that does not recover.
"""

import collections, http.client, json, os, random, re, secrets, shutil, signal, threading, time

import bucket, scene
from boots import rebooted
from rig import RINGSERVE, healthy, main
from scene import TOKEN, call, disk, model, plan, tell

SECONDS, rng = int(os.environ.get("SECONDS_", 240)), random.Random(int(os.environ.get("SEED", 1)))
OLD = os.environ.get("OLD", "").split(",")
TABLES = "[stand_in]\nload_s = 0.5\nbatch_ms = 3\n[reload]\nplace_s = 30\n" + 'strategy = "swap"\n' * bool(os.environ.get("SWAP"))
GATEWAYS, now = ["gw1", "gw2"], time.monotonic


def scenario(rig):
    exe = lambda name: os.environ["RINGSERVE_OLD"] if name in OLD else RINGSERVE
    if "loader" in OLD:
        rig.exe = exe("loader")
    bucket.minio(rig)
    rig.run("init", "--loaders", rig.address("loader"), "--state-dir", rig.state("loader"))
    (rig.cluster / "control-tokens.toml").write_text(f'trainer = {{ token = "{TOKEN}", may = "all" }}\n')
    rig.start = lambda name: rig.spawn(name, [exe(name), *rig.commands[name]])
    rig.node("loader", "loader", "--monitor", rig.address("monitor"))
    for name in "h1", "h2", "h3", "h4":
        rig.node("agent", name, "--model-root", disk(rig, name))
    relays = {}
    for name in GATEWAYS:
        relays[name] = bucket.Relay(rig, name + "-relay", rig.address("loader"))
        shutil.copytree(rig.cluster, folder := rig.root / name)
        settings = json.loads((folder / "cluster.json").read_text()) | {"loaders": [relays[name].address]}
        (folder / "cluster.json").write_text(json.dumps(settings))
        rig.node("gateway", name, "--model-root", disk(rig, name), folder=folder)
    rig.joined(6)
    steps, odd, began = iter(range(1, 1000)), [], now()
    end, hosts, spare = began + SECONDS, {"m": ["h1", "h2"], "n": ["h2", "h3"]}, "h4"
    publishing, said, answers, counts, labels = threading.Lock(), [], [], collections.Counter(), {}

    def weights():
        with publishing:
            scene.publish(rig, folder := model(rig, step := next(steps), layer_mb=1), TABLES)
        return f"step-{step}", bucket.upload(rig, folder)

    def note(text):
        odd.append(text); print("ODD", f"{now() - began:.1f}", text, flush=True)

    for name in hosts:
        label, url = weights()
        rig.run("load", plan(rig, name, url, {name + "r": hosts[name]}, TABLES, name=name), "--beside", "--label", label)

    def ask(name, gateway, tokens, prompt):
        connection, sent = http.client.HTTPConnection(rig.addresses[gateway], timeout=60), now()
        try:
            connection.request("POST", "/v1/completions", json.dumps({"model": name, "prompt": prompt, "max_tokens": tokens}))
            response = connection.getresponse()
            body = json.loads(response.read())
            counts[response.status] += 1
            if response.status == 200:
                generation = int(body["system_fingerprint"].split("-")[1])
                answers.append((name, gateway, sent, generation, response.getheader("Ringserve-Label"), (prompt, tokens), body["choices"][0]["text"]))
        except (OSError, http.client.HTTPException, ValueError):
            counts["cut"] += 1
        finally:
            connection.close()

    def client(name, gateway):
        while now() < end:
            tokens = 500 if random.random() < 0.01 else 3
            threading.Thread(target=ask, args=(name, gateway, tokens, f"hello {random.randrange(5)}"), daemon=True).start()
            time.sleep(0.15)

    def trainer(name):
        while now() < end:
            label, url = weights()
            status, saved = call(rig, "load", weights=url, model=name, label=label, next=rng.random() < 0.8)
            if status != 200:
                if "later call" not in str(saved): note(f"load: {saved}")
                continue
            labels[saved["generation"]], start = label, now()
            until = rng.choice(["serving", "serving", "complete"])
            status, done = call(rig, "wait", generation=saved["generation"], until=until, seconds=120)
            counts[f"wait {status}"] += 1
            if status == 200: said.append((name, now(), saved["generation"], until, done["notes"]))
            elif not re.search("superseded|gone back", str(done)): note(f"wait: {done}")
            if now() - start > 45: note(f"the wait for {saved['generation']} took {now() - start:.0f} s")
            time.sleep(rng.choice([0, 2, 5]))

    def gateway_faults():
        while now() < end:
            time.sleep(rng.uniform(1, 6))
            name, kind = rng.choice(GATEWAYS), rng.choice(["reboot", "cut", "forget", "stop", "cut and reboot", "cut and stop"])
            print(f"{now() - began:.1f} {kind} {name}"); counts[kind] += 1
            if "cut" in kind or kind == "forget":
                relays[name].is_cut = True
                time.sleep(rng.uniform(2, 12))
            if kind == "forget": tell(rig, "forget", "gateway", name)
            if "reboot" in kind or "stop" in kind:
                try: rig.stop(name, signal.SIGTERM if "stop" in kind else signal.SIGKILL)
                except Exception as error: print(error)
                time.sleep(rng.choice([0, 4]))
                if kind == "stop" and rng.random() < 0.5: relays[name].is_cut = True
                rig.spawn(name, rebooted(rig, [exe(name), *rig.commands[name]]))
            if relays[name].is_cut: time.sleep(5)
            relays[name].is_cut = False

    threads = [threading.Thread(target=trainer, args=[name], daemon=True) for name in hosts]
    threads += [threading.Thread(target=client, args=[n, g], daemon=True) for n in hosts for g in GATEWAYS]
    threads.append(threading.Thread(target=gateway_faults, daemon=True))
    for each in threads: each.start()
    while now() < end:
        time.sleep(rng.uniform(2, 9))
        kind, name = rng.choice(["replace", "rollback", "rollback", "kill", "agent", "bucket"]), rng.choice("mn")
        print(f"{now() - began:.1f} {kind} {name}"); counts[kind] += 1
        if kind == "replace":
            old = rng.choice(hosts[name])
            done = tell(rig, "replace", old, "--with", spare, timeout=200)
            if done.returncode: note(f"replace: {done.stderr[-300:]}"); break
            hosts, spare = {k: [spare if h == old else h for h in v] for k, v in hosts.items()}, old
        elif kind == "rollback":
            done = tell(rig, "rollback", "--model", name, "--json", timeout=200)
            if not done.returncode: said.append((name, now(), json.loads(done.stdout)["generation"], "rollback", []))
            elif not re.search("superseded|no earlier load", done.stderr + done.stdout): note(f"rollback: {done.stderr[-400:]}")
        elif kind == "bucket":
            rig.processes["minio"].send_signal(signal.SIGSTOP); time.sleep(5); rig.processes["minio"].send_signal(signal.SIGCONT)
        else:
            node = "loader" if kind == "kill" else rng.choice(hosts[name])
            rig.stop(node, signal.SIGKILL); rig.start(node)
    for each in threads: each.join(150)
    for name in hosts:
        label, url = weights()
        status, saved = call(rig, "load", weights=url, model=name, label=label)
        if status != 200 or call(rig, "wait", generation=saved["generation"])[0] != 200: note(f"the last load of {name} failed")
    if not all(healthy(rig.addresses[each]) for each in GATEWAYS): note("a gateway is unhealthy at the end")
    texts = {}
    for name, gateway, sent, generation, label, question, text in answers:
        if labels.setdefault(generation, label) != label: note(f"generation {generation} has the label {label}")
        if texts.setdefault((label, question), text) != text: note(f"{label} gave two answers")
        if newer := [s for s in said if s[0] == name and s[1] < sent and s[2] > generation]:
            s = newer[0]
            note(f"{gateway} gave generation {generation} at {sent - began:.1f}, {sent - s[1]:.2f} s after {s[2:]}")
    for name in rig.commands:
        if "Traceback" in (text := rig.log(name)): note(name + text[text.index("Traceback"):][:2500])
    return bool(odd), f"{len(odd)} oddities in {len(answers)} answers and {len(said)} results; {dict(counts)}"


main(scenario)
