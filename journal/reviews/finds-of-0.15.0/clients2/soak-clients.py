"""The official clients, with and without the shipped transports, behind HAProxy and nginx over HTTPS.

First come an upgrade and reloads through `Control`, in which no request may fail. Then come faults.
NODE_MODULES names a folder with openai and @anthropic-ai/sdk. etcd's ports are fixed, so use a private network.
"""
import extras, collections, json, os, random, re, signal, sys, time
from pathlib import Path
import books, etcd_boot, front, oracle, outside
from rig import *
from ringserve.client.control import Control
L, H, G = ("l1", "l2"), ("h1", "h2", "h3"), ("gw1", "gw2")
RINGS, HERE, TOKEN = {"east": ["h1", "h2"], "west": ["h3"]}, Path(__file__).resolve().parent, "t" * 20
def say(*a): print(time.strftime("%T"), *a, flush=True)

def scenario(rig):
    say(rig.root); r = random.Random(int(os.environ.get("SEED", 1)))
    ca = extras.Authority(rig); pem = ca.issue("site"); url = lambda n: "https://" + rig.address(n)
    routes = {"direct": [[url(g) for g in G], True]} | {p + "-resumes" * x: [[url(p)], bool(x)] for p in ("haproxy", "nginx") for x in (0, 1)}
    keys = rig.root / "keys.toml"; keys.write_text("".join(f'{l}-{n} = "sk-{l}-{n}"\n' for l in ("py", "js") for n in routes))
    node = rig.node
    rig.node = lambda role, name, *a: node(role, name, *a, *(("--monitor", rig.address("mon" + name), "--monitor-certificate", pem) if role == "loader" else ()))
    rig.exe = OLD
    etcd_boot.boot(rig, L, H, G, ("--api-keys", keys, "--tls-cert", pem, "--tls-key", pem))
    (rig.cluster / "control-tokens.toml").write_text(f'admin = {{ token = "{TOKEN}", may = "all" }}\n'); time.sleep(1.5)
    rig.exe = RINGSERVE
    control = Control([url("mon" + n) for n in L], TOKEN, ca=ca.path)
    seeds, complete = {}, []
    def load(kill=None):
        seed = len(seeds) + 1
        plan = books.plan(rig, "p", RINGS, seed, "batch_ms = 2")
        g = (control.load(str(rig.root / "models" / f"v{seed}")) if seeds else control.load(plan=plan.read_text())).generation
        seeds[g] = seed
        if kill: restart(kill)
        control.wait(g); complete.append((time.time(), g))
    def rollback():
        was = sorted(seeds)[-2]; g = control.rollback(was).generation; seeds[g] = seeds[was]; control.wait(g); complete.append((time.time(), g))
    def restart(n, sig=signal.SIGKILL):
        rig.stop(n, sig, 200); rig.start(n)
        if n in G: wait_for(n, lambda: f.healthy(n), 100)
        time.sleep(2 if n in G else 6)
    def pause(n, s):
        rig.processes[n].send_signal(signal.SIGSTOP); time.sleep(s); rig.processes[n].send_signal(signal.SIGCONT)
    def ring(name):
        control.drain(RINGS[name])
        for h in RINGS[name]: rig.processes[h].send_signal(signal.SIGUSR1)
        for h in RINGS[name]: rig.processes[h].wait(60); rig.start(h)
        time.sleep(8); control.undrain(RINGS[name])
    def both(a, b): rig.stop(a, 9); rig.stop(b, 9); rig.start(a); rig.start(b); time.sleep(10)
    def cut(n): rig.processes[n].send_signal(signal.SIGTERM); time.sleep(1); restart(n, signal.SIGTERM)
    load(); f = front.Front(rig, ca, pem, G)
    def proxies(): f.reload()
    rig.env |= {"SSL_CERT_FILE": str(ca.path), "NODE_EXTRA_CA_CERTS": str(ca.path)}
    rig.spawn("py", [sys.executable, HERE / "worker.py", json.dumps(routes), 3])
    rig.spawn("js", ["node", HERE / "worker.mjs", json.dumps(routes), 3, outside.node_example()])
    T = signal.SIGTERM
    calm = [(time.sleep, 10), (load,), *[(restart, n, T) for n in (*L, *G)], (ring, "east"), (ring, "west"), (proxies,), (load,), (proxies,), (restart, "gw1", T), (restart, "gw2", T), (rollback,), (time.sleep, 15)]
    rough = [(restart, "gw1"), (restart, "gw2"), (restart, "h1"), (restart, "h3"), (pause, "gw1", 13), (pause, "gw2", 4), (load, "gw1"), (load, "l1"), (load, "l2"), (load, "h2"), (rollback,),
             (proxies,), (both, "gw1", "h3"), (both, "gw1", "gw2"), (both, "h1", "h3"), (cut, "gw2"), (pause, "h2", 6)]
    steps = []
    for i, (g, *a) in enumerate(calm + [x for _ in range(int(os.environ.get("ROUNDS", 1))) for x in r.sample(rough, len(rough))]):
        steps.append((time.time(), ("calm " if i < len(calm) else "") + " ".join(map(str, (g.__name__, *a))))); say(steps[-1][1])
        try: g(*a)
        except Exception as e: say("STEP FAILED", repr(e))
        time.sleep(r.uniform(1, 4))
    (rig.root / "stop").touch()
    for n in "py", "js": say(n, rig.processes[n].wait(200))
    time.sleep(3)
    bill = {x["id"]: x for x in books.report(rig, "--by", "request")["requests"]}
    (rig.root / "facts.json").write_text(json.dumps([bill, steps, seeds]))
    bad, errors, count = collections.Counter(), collections.Counter(), collections.Counter()
    def flag(k, *a):
        bad[k] += 1
        if bad[k] < 5: say(k, *a)
    for text in (rig.log("py") + rig.log("js")).splitlines():
        if not text.startswith('{"'): flag("noise", text); continue
        x = json.loads(text); count[x["tenant"]] += 1; step = [s for t, s in steps if t <= x["t1"]][-1]
        brief = {k: v[-40:] if k in ("text", "prompt") else v for k, v in x.items()} | {"step": step}
        if "error" in x:
            if step.startswith("calm"): flag("failed in calm", brief)
            if re.search("direct|resumes", x["tenant"]): errors[x["tenant"], step, bool(x["text"]), re.sub(r"\d{4,}|\s+", " ", x["error"])[:130]] += 1
            count["errors"] += 1
        if not x.get("id"): continue
        g = int(re.search(r"\d+", x["id"])[0])
        ids = oracle.text_ids(x["prompt"]) if x["api"] == "completions" else oracle.chat_ids([{"role": "user", "content": x["prompt"]}])
        want = oracle.answer(seeds[g], 8, ids, x["n"], 0, False)[0]; counts = [len(ids), len(want.split())]; b = bill.pop(x["id"], None)
        if any(t < x["t0"] and n > g for t, n in complete): flag("old generation", brief)
        if not b: flag("not billed", brief); continue
        if "error" in x:
            if not want.startswith(x["text"]): flag("wrong prefix", brief)
            if not len(x["text"].split()) <= b["completion_tokens"] <= counts[1]: flag("cut bill", brief, b)
        elif x["text"] != want or x.get("usage") != counts: flag("wrong", brief, counts)
        elif [b["prompt_tokens"], b["completion_tokens"], b["result"], b["rows"], b["tenant"]] != [*counts, "completed", books.rows_by_formula(b), x["tenant"]]: flag("bill differs", brief, b)
    for k, v in sorted(errors.items()): print(v, *k)
    say("bills that no client saw", collections.Counter((b["tenant"], b["result"]) for b in bill.values() if b["completion_tokens"]))
    return bool(bad), f"{dict(count)} {dict(bad)}"

main(scenario)
