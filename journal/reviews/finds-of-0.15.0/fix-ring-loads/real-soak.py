#!/usr/bin/env python3
"""SmolLM2 under crashes, stalls, live moves, reloads and flipped bits. Every answer is compared with `ringserve reference`.

MODEL is the folder of HuggingFaceTB/SmolLM2-135M-Instruct. SECONDS_ and SEED are optional.
"""

import collections, contextlib, json, os, random, resource, signal, subprocess, threading, time
from pathlib import Path

from rig import CONTROL, Broken, main, post
from scene import start_loader

MODEL, SECONDS = os.environ["MODEL"], int(os.environ.get("SECONDS_", 300))
rng = random.Random(int(os.environ.get("SEED", 1)))
WORDS = "the a river stone old king walks sings under over green city and then quickly seven ships".split()
HOSTS = ["h1", "h2", "h3", "h4", "h5"]
KINDS = os.environ.get("FAULTS", "segv,segv,move,move,move-kill,stall,agent,reload,flip").split(",")


def words(n):
    return " ".join(rng.choices(WORDS, k=n))


def gist(j):
    return [(c["index"], c["text"], c["finish_reason"], c.get("logprobs")) for c in j["choices"]]


def scenario(rig):
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    openings = [words(n) for n in (40, 150, 330)]
    bodies = []
    for i in range(18):
        opening = rng.choice(openings)
        body = dict(model="m", prompt=f"{opening} {words(5)}", max_tokens=rng.choice([3, 10, 30]), seed=i, temperature=0.9, logprobs=1, ignore_eos=True)
        bodies.append(body | rng.choice([{}, {}, {"n": 2}, {"frequency_penalty": 0.5}, {"prompt": [body["prompt"], opening + " no"]}]))
    (rig.root / "bodies").write_text("".join(json.dumps(b) + "\n" for b in bodies))
    reference = subprocess.Popen([rig.exe, "reference", MODEL, "--context-tokens", "1024"], stdin=open(rig.root / "bodies"), stdout=open(rig.root / "right", "w"))
    rig.cleanups.append(reference.kill)
    start_loader(rig)
    for name in HOSTS:
        rig.node("agent", name)
    rig.node("gateway", "gw1")
    rig.joined(6)
    path = rig.root / "plan.toml"
    path.write_text(f'name="m"\nmodel="{MODEL}"\n[llama]\nthreads=1\n[limits]\ncontext_tokens=1024\ncache_rows=2400\nqueue_s=90\n'
                    '[[rings]]\nname="east"\nstandby=["h5"]\nstages=[{host="h1",layers="0-11"},{host="h2",layers="12-23"},{host="h3",layers="24-29"}]\n')
    rig.run("load", path, timeout=200)
    began, got, seen = time.monotonic(), [], collections.Counter()

    def client():
        while time.monotonic() < began + SECONDS:
            i = rng.randrange(len(bodies))
            more = {"cache_salt": f"s{int(time.monotonic() // 15)}"} | ({"service_tier": "flex"} if rng.random() < 0.1 else {})
            try:
                status, j = post(rig.addresses["gw1"], bodies[i] | more, timeout=200)
            except Exception as error:
                status, j = 0, {"error": {"code": repr(error), "message": ""}}
            if "error" in j:
                seen[f"{status} {j['error']['code']} {j['error']['message'][:60]}"] += 1
                time.sleep(1)
            else:
                got.append((i, j))

    def fault(kind):
        stages = [s for s in (rig.status() or {}).get("stages", []) if s["pid"]]
        if not stages:
            return
        stage = rng.choice(stages)
        pid, host = stage["pid"], stage["host"]
        print(f"{time.monotonic() - began:5.0f} {kind} {host}; {len(got)} answers", flush=True)
        seen[kind] += 1
        if kind == "segv":
            end = time.monotonic() + 2
            while time.monotonic() < end and Path(f"/proc/{pid}/stat").read_text().rsplit(")")[1].split()[0] != "R":
                time.sleep(0.002)
            os.kill(pid, signal.SIGSEGV)
        elif kind == "stall":
            os.kill(pid, signal.SIGSTOP); time.sleep(rng.uniform(0.5, 3)); os.kill(pid, signal.SIGCONT)
        elif kind == "agent":
            rig.stop(host, signal.SIGKILL); rig.start(host)
        elif kind == "reload":
            rig.run("load", path, "--force", "--keep-hosts", "--no-wait", check=False)
        elif kind == "flip":
            what = rng.choice(["ringserve-weights", "ringserve-cache", "ringserve-cache"])
            for fd in Path(f"/proc/{pid}/fd").iterdir():
                if what in os.readlink(fd):
                    with open(fd, "r+b", buffering=0) as f:
                        size = f.seek(0, 2)
                        for at in [rng.randrange(size // 50, size) for _ in range(1 if "weights" in what else 20)]:
                            os.pwrite(f.fileno(), bytes([os.pread(f.fileno(), 1, at)[0] ^ 64]), at)
                    seen["flipped in " + what] += 1
                    break
        elif free := sorted(set(HOSTS) - {s["host"] for s in stages}):
            rig.run("replace", host, "--with", rng.choice(free), "--no-wait", check=False)
            if kind == "move-kill":
                time.sleep(rng.uniform(1, 5))
                other = rng.choice(stages)["pid"]
                os.kill(other, signal.SIGSTOP)
                try:
                    time.sleep(0.4); rig.stop(host, signal.SIGKILL); rig.start(host)
                    if other != pid: os.kill(pid, signal.SIGKILL)
                    time.sleep(0.8)
                finally:
                    os.kill(other, signal.SIGCONT)

    threads = [threading.Thread(target=client, daemon=True) for _ in range(6)]
    for each in threads: each.start()
    while time.monotonic() < began + SECONDS - 10:
        time.sleep(rng.uniform(3, 9))
        with contextlib.suppress(OSError):
            CONTROL or fault(rng.choice(KINDS))
    for each in threads: each.join()
    reference.wait(300)
    right = [gist(json.loads(line)) for line in open(rig.root / "right")]
    wrong = [(i, j) for i, j in got if gist(j) != right[i]]
    for i, j in wrong[:3]: print("WRONG", i, gist(j), right[i])
    for name in rig.commands:
        text = rig.log(name)
        print(name, collections.Counter(l.split("a stage ended")[1][:50] for l in text.splitlines() if "a stage ended" in l))
        if "Traceback" in text: print(name, text[text.index("Traceback"):][:2500])
    if not got: raise Broken(f"no answer: {seen}")
    return bool(wrong), f"{len(wrong)} of {len(got)} answers differ; {dict(seen)}"


main(scenario)
