#!/usr/bin/env python3
"""soak.py sqlite|pg|etcd SEED SECONDS: one fault at a time under keyed load; checks keys, bills, generation."""
import os, random, shutil, signal, sqlite3, sys, threading, time, uuid, contextlib
import machines
from machines import keyed, attempt
from rig import *
KIND, SEED, SECONDS = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
R = random.Random(SEED); OLD14 = os.environ["RINGSERVE_0_14"]
SICK = "--sick" in sys.argv
if KIND == "etcd" or SICK: machines.isolate()
def say(*a): print(time.strftime("%T"), *a, flush=True)
def hurt(path):
    if not path.exists() or path.stat().st_size < 100: return "absent"
    data = path.read_bytes()
    pages = [i for i in range(0, len(data), 4096) if len(set(data[i:i+4096])) > 8] or [0]
    how = R.choice(["bit", "bit", "bits", "sector", "page", "header", "cut"]); at = R.choice(pages)
    with path.open("r+b") as f:
        def flip(p):
            if p < len(data): f.seek(p); f.write(bytes([data[p] ^ 1 << R.randrange(8)]))
        if how == "bit": flip(at := at + R.choice([R.randrange(30), R.randrange(4096), 4095 - R.randrange(200)]))
        elif how == "bits":
            for p in R.sample(pages, min(5, len(pages))): flip(p + R.randrange(4096))
        elif how == "sector": f.seek(at := at + 512 * R.randrange(8)); f.write(bytes(512))
        elif how == "page": f.seek(at); f.write(bytes(4096))
        elif how == "header": flip(at := R.randrange(100))
        else: f.truncate(at)
    return f"{how}@{at}"
def scenario(rig):
    hosts = ("h1", "h2", "h3")
    disks = {n: machines.Disk(rig, rig.state(n), 120) for n in ("l1", "l2", "l3", "h3")} if SICK else {}
    if KIND == "sqlite": loaders = ("l1",); rig.boot(hosts, loaders=loaders)
    else:
        loaders = ("l1", "l2", "l3") if KIND == "etcd" else ("l1", "l2")
        machines.boot(rig, machines.replicated(rig) if KIND == "etcd" else rig.postgres(), loaders, hosts)
    rig.run("load", rig.plan("a", 1)); wait_for("health", lambda: healthy(rig.addresses["gw1"]))
    done, bad, stop, ok_at = {}, [], threading.Event(), [0]
    def client():
        while not stop.is_set():
            key = uuid.uuid4().hex
            while True:
                try: s, b = keyed(rig, key, prompt=key, max_tokens=3)
                except Exception as e: s, b = 0, e
                if s == 200 or stop.is_set() and time.time() > stopped + 40: break
                time.sleep(.3)
            if s == 200: done[key] = b; ok_at[0] = time.time()
            time.sleep(.1)
    ts = [threading.Thread(target=client, daemon=True) for _ in range(2)]; [t.start() for t in ts]
    old = set()
    def settle(what):
        t = time.time(); why = None
        while time.time() < t + 60:
            for n, p in list(rig.processes.items()):
                if p.poll() is not None:
                    say("EXITED", n, rig.log(n)[-500:]); bad.append(f"exit {n} {what}"); rig.start(n)
            if ok_at[0] > t + 1 and (why := rig.problems()) is not None and not set(why) - {"versions_differ"} and attempt(rig, "usage", "--by", "tenant", "--require-complete")[0] == 0:
                return say(what, f"-> {time.time()-t:.0f}s")
            time.sleep(.5)
        raise Broken(f"STUCK after {what}: {why} {rig.problems()} keys ok {ok_at[0] > t + 1}")
    def keys(n):
        for key in R.sample(list(done), min(n, len(done))) + list(done)[-3:]:
            s, b = keyed(rig, key, prompt="other", max_tokens=3)
            if s == 200: bad.append(f"lost key {key}"); say("LOST KEY")
    end = time.time() + SECONDS
    while time.time() < end:
        st = wait_for("status", rig.status); lead = st["loader"]; l = R.choice([lead, lead, *loaders])
        f = R.choice(["cache", "cache", "log", "log", "holder", "swap", "swap", "reader", "kill", "backup", "rotate", "load"])
        if SICK: f = R.choice(["full", "full", "full", "fullkill", "fullkill", "freeze", "dead"])
        what = f"{f} {l} (lead {lead}, old {old})"
        sig = R.choice([signal.SIGTERM, signal.SIGKILL])
        if f in ("cache", "log"):
            if l in old or (KIND == "pg" and f == "log"): continue
            name = R.choice(["usage.sqlite", "idempotency.sqlite"] if f == "cache" else ["log.sqlite", "log.sqlite", "log.sqlite-wal"])
            live = R.random() < .4
            if not live: rig.stop(l, sig)
            what += f" {name} live={live} {sig.name} " + hurt(rig.state(l) / name)
            if live:
                time.sleep(2); settle(what); keys(5); rig.stop(l, sig)
            rig.start(l); time.sleep(3)
        elif f == "holder":
            if KIND == "etcd": continue
            hs = [h for h in st["holders"] if h.split()[-1] in rig.processes]
            h = R.choice(hs).split()[-1]
            what += f" {h} " + hurt(rig.state(h) / "log-copy" / R.choice(["log.sqlite", "log.sqlite-wal"]))
            time.sleep(1); rig.stop(lead, sig); rig.start(lead, OLD14 if lead in old else None)
        elif f == "swap":
            rig.stop(l, sig); old ^= {l}; rig.start(l, OLD14 if l in old else None); what += sig.name
        elif f == "kill": rig.stop(l, signal.SIGKILL); rig.start(l, OLD14 if l in old else None)
        elif f == "reader":
            if l in old: continue
            name = R.choice(["usage.sqlite", "usage.sqlite", "idempotency.sqlite"]); what += name
            for _ in range(6):
                with contextlib.suppress(sqlite3.Error), contextlib.closing(sqlite3.connect(f"file:{rig.state(l)/name}?mode=ro", uri=True)) as c:
                    c.execute("BEGIN"); c.execute("select * from sqlite_master").fetchall(); time.sleep(R.random())
                time.sleep(R.random()/2)
        elif f == "backup":
            b = rig.root / f"b{time.time()}"; code = attempt(rig, "backup", b); what += str(code[0])
            if code[0] == 0:
                time.sleep(1); rig.stop(l, sig); time.sleep(.5)
                for p in rig.state(l).glob("*.sqlite*"): p.unlink()
                for p in b.iterdir(): shutil.copy(p, rig.state(l))
                rig.start(l, OLD14 if l in old else None)
        elif f == "rotate":
            if KIND == "etcd": continue
            rig.run("credentials", "rotate", "--all"); what += str(attempt(rig, "credentials", "revoke"))
            rig.stop(lead, sig); rig.start(lead, OLD14 if lead in old else None)
        elif SICK:
            n = R.choice([l, l, l, "h3"]) if f in ("full", "freeze") else l; d = disks[n]; what += " " + n
            if f == "freeze": d.freeze(); time.sleep(R.uniform(2, 7)); d.thaw()
            elif f == "dead":
                d.fail(); time.sleep(3); rig.stop(n, signal.SIGKILL); time.sleep(1)
                machines.sh(f"umount {d.path}"); d.mount(); rig.start(n)
            else:
                d.fill(); time.sleep(R.uniform(2, 6))
                if f == "fullkill": rig.stop(n, sig); d.fill(); rig.start(n); time.sleep(5)
                what += str(attempt(rig, "usage", seconds=4)[0]); d.free()
            if "damaged" in rig.log(n): bad.append(f"false damage after {what}"); say("DAMAGE", n)
        elif f == "load": what += str(attempt(rig, "load", rig.plan("a", R.choice([1, 2])), seconds=60)[0])
        settle(what); keys(5)
    stopped = time.time(); stop.set(); [t.join() for t in ts]; keys(300); time.sleep(2)
    u = rig.usage()["tenants"]; say(u, len(done))
    want = len(done), sum(b["usage"]["completion_tokens"] for b in done.values()), sum(b["usage"]["prompt_tokens"] for b in done.values())
    got = tuple(sum(r[k] for r in u) for k in ("completed", "completion_tokens", "prompt_tokens"))
    if got != want: bad.append(f"bill {got} != {want}")
    for l in loaders:
        if "Traceback" in rig.log(l): bad.append(f"traceback in {l}")
    return bool(bad), bad
main(scenario)
