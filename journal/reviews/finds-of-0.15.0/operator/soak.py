"""soak.py STORE SEED SECONDS [kills]: the operator's commands at random, in pairs and interrupted, under load."""
import collections, json, os, random, shutil, signal, subprocess, sys, threading, time
from pathlib import Path
import oracle, site_
from rig import main, wait_for, Broken, RINGSERVE
store, seed, seconds = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
KILLS = "kills" in sys.argv
rnd = random.Random(seed)
HOSTS = ["h1", "h2", "h3", "h4"]; GWS = ["gw1", "gw2"]
def scenario(rig):
    t0 = time.time()
    def say(*a): print(f"{time.time()-t0:6.1f}", *a, flush=True)
    say(rig.root)
    site_.boot(rig, store, HOSTS, GWS)
    rings = {"east": (["h1", "h2"], ["h4"]), "west": (["h3"], ["h4"])}
    plans = {s: site_.plan(rig, s, rings, extra="[limits]\nspare_after_s = 5\nlost_s = 3") for s in (1, 2, 3)}
    rig.run("load", plans[1], "--label", "1")
    tr = site_.Traffic(rig, GWS)
    backups, exports, bad = [], [], []
    edge = [0]
    def cmd(*a, interrupt=True, limit=70):
        p = subprocess.Popen([RINGSERVE, *map(str, a), "--cluster", rig.cluster], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, env=rig.env, preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
        cut = interrupt and rnd.random() < 0.4
        b = time.time()
        try: out, err = p.communicate(timeout=rnd.uniform(0.4, 1.2) if cut else limit)
        except subprocess.TimeoutExpired:
            p.send_signal(signal.SIGINT); out, err = p.communicate()
            if not cut: say("HANG", a, err[-300:], rig.problems())
        if "Traceback" in err: bad.append(err); say("TRACE", err)
        say(" ".join(map(str, a)).replace(str(rig.root), ""), "->", p.returncode, f"{time.time()-b:.0f}s", (err.strip().splitlines() or [""])[-1][:220] if p.returncode else "")
        return p.returncode, out
    locks = collections.defaultdict(threading.Lock)
    def used():
        s = rig.status() or {"stages": []}
        return {x["host"] for x in s["stages"]}
    def load():
        s = rnd.choice((1, 2, 3)); cmd("load", plans[s], "--label", s, *rnd.choice(([], ["--keep-hosts"], ["--keep-hosts", "--hold", "50%"], ["--next"])))
    def settle(): cmd(rnd.choice(("promote", "abort", "rollback")))
    def replace():
        u = used(); free = sorted(set(HOSTS) - u)
        if u and free: cmd("replace", rnd.choice(sorted(u)), "--with", rnd.choice(free))
    def drain():
        with locks["drain"]:
            h = rnd.choice(HOSTS)
            code, _ = cmd("drain", "--host", h)
            if not code:
                with locks["node"]:
                    say("stop", h); rig.stop(h, seconds=60)
                    if rnd.random() < .5: cmd("forget", "agent", h)
                    rig.start(h); time.sleep(4)
            while cmd("undrain", "--host", h, interrupt=False)[0]: time.sleep(1)
    def gateway():
        with locks["node"]:
            g = rnd.choice(GWS); say("stop", g); rig.stop(g, seconds=100)
            if rnd.random() < .5: cmd("forget", "gateway", g)
            rig.start(g, exe=rnd.choice((RINGSERVE, os.environ["OLDR"]))); time.sleep(3)
    def rotate():
        with locks["rotate"], locks["node"] if store == "etcd" else locks["x"]:
            cmd("credentials", "rotate", *(["--store-folder", rig.root / "store"] if store == "etcd" else []), interrupt=False)
            for n in rnd.sample(list(rig.roles), len(rig.roles)): site_.export(rig, n)
            time.sleep(20 if store == "etcd" else 1)
    def backup():
        f = rig.root / f"b{rnd.random()}"
        if not cmd("backup", f)[0]: backups.append(f)
    def restore():
        with locks["node"]:
            l = rnd.choice(rig.loaders); how = rnd.choice((signal.SIGTERM, signal.SIGKILL))
            rig.stop(l, how); what = rnd.choice(("plain", "backup", "backup", "empty"))
            if what == "backup" and backups:
                for f in rig.state(l).glob("*.sqlite*"): f.unlink()
                shutil.copytree(rnd.choice(backups), rig.state(l), dirs_exist_ok=True)
            if what == "empty": shutil.rmtree(rig.state(l), ignore_errors=True)
            say("loader", l, how, what); rig.start(l); time.sleep(6)
    def export():
        with locks["export"]:
            u = int(time.time()) - 1
            a = ("usage", "--by", "tenant,generation", "--since", edge[0], "--until", u, "--csv", "--require-complete")
            code, out = cmd(*a)
            if not code: exports.append((a, out)); edge[0] = u
    def kill():
        with locks["node"]:
            n = rnd.choice(HOSTS + GWS); how = rnd.choice((signal.SIGKILL, signal.SIGKILL, signal.SIGSTOP, signal.SIGUSR1 if n in HOSTS else signal.SIGKILL))
            say("fault", n, how)
            if how == signal.SIGSTOP:
                rig.processes[n].send_signal(how); time.sleep(rnd.uniform(1, 8)); rig.processes[n].send_signal(signal.SIGCONT)
            else:
                rig.stop(n, how); time.sleep(rnd.uniform(0, 5)); rig.start(n); time.sleep(3)
    ops = [load, load, settle, replace, replace, drain, gateway, rotate, rotate, backup, restore, export, export] + [kill] * 3 * KILLS
    def operator():
        while time.time() < t0 + seconds:
            try: rnd.choice(ops)()
            except Exception as e: say("EXC", repr(e))
            for n, p in list(rig.processes.items()):
                if p.poll() is not None and not locks["node"].locked() and rig.processes.get(n) is p:
                    say("DIED", n, p.returncode, rig.log(n)[-1500:]); bad.append(n); rig.start(n)
            time.sleep(1)
    ts = [threading.Thread(target=operator) for _ in range(2)]
    [t.start() for t in ts]; [t.join() for t in ts]
    rec = tr.stop(); time.sleep(12)
    say("problems", rig.problems())
    errors = collections.defaultdict(list)
    for g in rec:
        if g["error"] or not g["done"]: errors[g["status"], (g["error"] or "cut")[:170]].append(round(g["ended"] - t0))
        if g["text"]:
            right = [s for s in (1, 2, 3) if oracle.answer(s, 8, oracle.text_ids(g["body"]["prompt"]), g["body"]["max_tokens"] if g["done"] else len(g["text"].split()))[0] == g["text"]]
            if not right or (g["label"] and int(g["label"]) not in right): bad.append(g); say("WRONG", g, right)
    for k, v in errors.items(): say("ERR", k, len(v), sorted(set(v))[:30])
    rep = rig.usage("request"); say("complete", rep["complete"], rep["gaps"])
    lines = {l["id"]: l for l in rep["requests"]}
    for g in rec:
        if g["done"] and not g["error"]:
            l = lines.get(g["id"]); u = g["usage"]
            if not l or (l["prompt_tokens"], l["completion_tokens"], l["result"], l["rows"]) != (u["prompt_tokens"], u["completion_tokens"], "completed", u["prompt_tokens"] - u["prompt_tokens_details"]["cached_tokens"] + u["completion_tokens"] - 1):
                bad.append(g); say("BILL", round(g["ended"] - t0), g["gw"], g["id"], u, l)
    total = 0
    for a, out in exports:
        again = rig.run(*a, check=False)
        if again.stdout != out: bad.append(a); say("EXPORT", a, out, again.stdout, again.stderr)
    import csv, io
    total = sum(int(r["completion_tokens"]) for _, o in exports for r in csv.DictReader(io.StringIO(o))) + sum(l["completion_tokens"] for l in rig.usage("tenant", "--since", edge[0])["tenants"])
    say("tokens", total, sum(l["completion_tokens"] for l in lines.values()), sum(len(g["text"].split()) for g in rec), len(rec))
    say("fds", {n: len(os.listdir(f"/proc/{p.pid}/fd")) for n, p in rig.processes.items()})
    cid = json.loads((rig.cluster / "cluster.json").read_text())["cluster_id"]
    say("shm", [(p.name, p.stat().st_blocks // 2) for p in Path("/dev/shm").glob(f"*{cid}*")])
    for n in rig.roles:
        for m, c in collections.Counter(x[x.find('"level'):][:400] for x in rig.log(n).splitlines() if '"error"' in x.lower() or "Traceback" in x).most_common(4): say("LOG", n, c, m)
    return bool(bad), len(bad)
main(scenario)
