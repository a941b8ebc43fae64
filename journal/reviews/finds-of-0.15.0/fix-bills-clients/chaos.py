#!/usr/bin/env python3
"""Bills against the clients' records, while nodes crash and change release. chaos.py SEED SECONDS [--etcd] [--shm] [--new]"""
import collections, json, os, random, signal, sys, threading, time, uuid
import books
from rig import *

OLD, NEW = os.environ.get("OLD", "ringserve-0.14.0"), RINGSERVE
rng, SECONDS = random.Random(int(sys.argv[1])), int(sys.argv[2])
ETCD, SHM = "--etcd" in sys.argv, "--shm" in sys.argv
if "--new" in sys.argv: OLD = NEW
FLEX = ', tier = "flex"'
RINGS = {"east": ("h1", "h2"), "west": ("h3", "h4")}
stop, records, t0 = [], [], time.time()
def say(*a): print(f"{time.time()-t0:6.1f}", *a, flush=True)

def client(rig, seed):
    r = random.Random(seed)
    while not stop:
        tenant = r.choice("ab")
        one = lambda: " w" * r.choice([0, 70, 170]) + f" p{r.random()}" * r.randint(1, 8)
        body = {"model": "m", "prompt": one() if r.random() < .75 else [one() for _ in range(3)], "max_tokens": r.choice([3, 40, 300]), "ignore_eos": True}
        if r.random() < .2: body["n"] = 2
        if r.random() < .3: body["service_tier"] = "flex"
        headers = {"Authorization": "Bearer sk-" + tenant * 24}
        stream = r.random() < .6
        if stream: body |= {"stream": True, "stream_options": {"include_usage": True}}
        if not stream or r.random() < .3: headers["Idempotency-Key"] = uuid.uuid4().hex
        if stream and r.random() < .5: headers["Ringserve-Copy"] = "true"
        rec = dict(tenant=tenant, body=body, tries=[], id=None, usage=None, tier=None, keyed="Idempotency-Key" in headers)
        records.append(rec)
        last, copy = None, []
        for _ in range(40):
            gw, c = r.choice(["gw1", "gw2"]), None
            try:
                c = books.send(rig.addresses[gw], body | ({"ringserve_copy": " ".join(copy)} if copy else {}), headers | ({"Last-Event-ID": last} if last else {}), timeout=40)
                resp = c.getresponse()
                rec["tries"].append((round(time.time() - t0, 1), gw, resp.status))
                if resp.status != 200:
                    rec["error"] = resp.read()[:200]
                    if resp.status in (400, 410, 422): break
                elif not stream:
                    d = json.loads(resp.read()); rec.update(id=d["id"], usage=d["usage"], tier=d.get("service_tier")); break
                else:
                    cut, name, data, cp = r.randint(1, 60) if r.random() < .3 else -1, None, None, []
                    while cut and (line := resp.readline()):
                        if line.startswith(b"id:"): name = line[3:].strip().decode()
                        elif line.startswith(b"data:"): data = line[5:].strip()
                        elif line.startswith(b": copy "): cp.append(line[7:].strip().decode())
                        elif line == b"\n" and data:
                            if data == b"[DONE]": rec["done"] = True; break
                            d, data = json.loads(data), None
                            if "error" in d: rec["error"] = d; break
                            last, copy, cp, cut = name, copy + cp, [], cut - 1
                            rec.update(id=d["id"], usage=d.get("usage") or rec["usage"], tier=rec["tier"] or d.get("service_tier") or "default")
                    resp.close()
                    if rec.get("done"): break
            except Exception as e:
                rec["tries"].append((round(time.time() - t0, 1), gw, type(e).__name__))
            finally:
                if c: c.close()
            time.sleep(r.uniform(.1, 1))
        time.sleep(r.uniform(0, .4))

def scenario(rig):
    keys = rig.root / "keys.toml"
    def write_keys(flex):
        (rig.root / "k").write_text(f'a = {{ key = "sk-{"a"*24}" }}\nb = {{ key = "sk-{"b"*24}"{FLEX * flex} }}\n'); (rig.root / "k").rename(keys)
    write_keys(False)
    loaders = ("l1", "l2", "l3") if ETCD else ("loader",)
    if ETCD:
        import etcd_boot; etcd_boot.boot(rig, loaders, ("h1", "h2", "h3", "h4"), ("gw1", "gw2"), ("--api-keys", keys))
    else:
        rig.boot(hosts=("h1", "h2", "h3", "h4"), gateways=("gw1", "gw2"), gateway_options=("--api-keys", keys))
    plans = [books.plan(rig, f"v{n}", RINGS, seed=n, settings="batch_ms = 3") for n in (1, 2)]
    rig.run("load", plans[0])
    threads = [threading.Thread(target=client, args=(rig, rng.random()), daemon=True) for _ in range(14)]
    [t.start() for t in threads]
    exports, edges = {}, [int(t0) - 5]
    def export(since, until, by, exe=None):
        return rig.run("usage", "--since", iso(since), "--until", iso(until), "--by", by, "--csv", "--require-complete", check=False, exe=exe)
    iso = lambda t: time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(t))
    BYS = "request", "tenant,model", "stage", "tenant,tier"
    def exporter():
        while not stop:
            time.sleep(4)
            until = int(time.time()) - 1
            for by in BYS:
                done = export(edges[-1], until, by, OLD)
                if done.returncode: break
                exports[edges[-1], until, by] = done.stdout
            if (edges[-1], until, BYS[0]) in exports: edges.append(until); say("exported")
    ex = threading.Thread(target=exporter, daemon=True); ex.start()
    end, release = time.time() + SECONDS, collections.defaultdict(lambda: OLD)
    time.sleep(12)
    while time.time() < end:
        group = rng.choice([(rng.choice(loaders),), ("gw1",), ("gw2",), *RINGS.values(), "keys", "load"])
        if group == "keys": write_keys(flex := rng.random() < .6); say("flex", flex); continue
        if group == "load": say("load", rig.run("load", rng.choice(plans), "--force", "--no-wait", check=False, exe=OLD).returncode); time.sleep(3); continue
        exe, how = NEW if release[group] == OLD or rng.random() < .5 else OLD, rng.choice(["crash", "crash", "kill", "term"])
        say(how, group, "->", "NEW" if exe == NEW else "OLD")
        for n in group:
            if how == "crash": books.crash(rig, n)
            else: rig.stop(n, signal.SIGKILL if how == "kill" else signal.SIGTERM, 90)
        if SHM and how == "crash" and group[0][0] == "h": rig.forget_memory(group[0]); say("shm lost")
        time.sleep(rng.uniform(0, 2))
        for n in group: rig.start(n, exe)
        release[group] = exe
        time.sleep(rng.uniform(4, 9))
        if SHM:
            done = rig.run("usage", "--json", check=False, exe=OLD)
            for gap in json.loads(done.stdout)["gap_details"] if not done.returncode else ():
                if not gap.get("accepted") and group[0] in gap["cause"]: say("accept", gap["cause"], rig.run("usage", "--accept", gap["id"], check=False, exe=OLD).returncode)
    stop.append(1)
    for t in [*threads, ex]: t.join(90)
    time.sleep(3)
    bad = []
    for final in OLD, NEW:
        for n in loaders: rig.stop(n)
        for n in loaders: rig.start(n, final)
        def whole():
            done = rig.run("usage", "--by", "request", "--json", check=False, exe=final)
            if done.returncode: return say(done.stderr[-200:])
            got = json.loads(done.stdout)
            if not got["complete"]: say(got["gaps"])
            if SHM: [rig.run("usage", "--accept", g["id"], check=False, exe=final) for g in got["gap_details"]]
            return got["complete"] and got
        lines = {l["id"].split("x")[0]: l for l in wait_for("a complete report", whole, 60, 3)["requests"]}
        tag = "NEW" if final == NEW else "OLD"
        for (since, until, by), text in exports.items():
            again = export(since, until, by, final)
            if again.stdout != text:
                bad.append((tag, "export changed", round(since - t0), round(until - t0), by, again.stderr[-300:], sorted(set(text.split()) - set(again.stdout.split()))[:3], sorted(set(again.stdout.split()) - set(text.split()))[:3]))
        for rec in records:
            if not (u := rec["usage"]): continue
            l, b = lines.get(rec["id"].split("x")[0]), rec["body"]
            if not l: bad.append((tag, "no bill", rec["id"], rec["tries"])); continue
            choices = b.get("n", 1) * (len(b["prompt"]) if isinstance(b["prompt"], list) else 1)
            cached = (u.get("prompt_tokens_details") or {}).get("cached_tokens", l["cached_tokens"])
            want = dict(prompt_tokens=u["prompt_tokens"], completion_tokens=u["completion_tokens"], cached_tokens=cached, tenant=rec["tenant"],
                        rows=l["prompt_tokens"] - l["cached_tokens"] + l["completion_tokens"] - choices)
            if rec.get("done") or not b.get("stream"): want["result"] = "completed"
            if b.get("stream") and not rec["keyed"]: want["tier"] = "flex" if rec["tier"] == "flex" else None
            if diff := {k: (v, l.get(k)) for k, v in want.items() if l.get(k) != v}:
                bad.append((tag, diff, choices, rec["keyed"], bool(b.get("stream")), rec["tries"], books.brief(l)))
        known = {r["id"].split("x")[0] for r in records if r["id"]}
        say(tag, "billed with no client's record:", [(l["result"], l["completion_tokens"]) for k, l in lines.items() if k not in known and l["completion_tokens"]])
        import csv
        total = collections.Counter(); last = int(time.time())
        time.sleep(1)
        for a, z in zip(edges, [*edges[1:], last]):
            for row in csv.DictReader(export(a, z, "tenant,model", final).stdout.splitlines()):
                for k in "rows", "repeated_rows", "prompt_tokens", "cached_tokens", "completion_tokens": total[k] += int(row[k])
        if diff := {k: (v, sum(l[k] for l in lines.values())) for k, v in total.items() if v != sum(l[k] for l in lines.values())}: bad.append((tag, "periods", diff))
    for each in bad[:30]: print(each)
    say("unfinished", collections.Counter(str(r.get("error"))[:110] for r in records if not r["usage"]))
    for n in rig.commands:
        if "Traceback" in (log := rig.log(n)): print(n, log[log.index("Traceback"):][:1800])
    return bool(bad), f"{len(bad)} differences in {len(records)} requests and {len(exports)} exports"

main(scenario, OLD)
