"""A cluster in which every node has its own exported folder, on any store, and clients that keep a record."""
import http.client, json, os, random, shutil, signal, threading, time, uuid
from rig import Broken, wait_for

def boot(rig, store="sqlite", hosts=("h1", "h2"), gateways=("gw1",), gateway_options=(), agent_options=()):
    rig.loaders = {"sqlite": ["ctl"], "pg": ["ctl", "ctl2"], "etcd": ["ctl", "ctl2", "ctl3"]}[store]
    rig.members = []
    if store == "pg":
        rig.env["RINGSERVE_STORE"] = rig.postgres()
    if store == "etcd":
        etcd(rig)
    rig.run("init", "--loaders", ",".join(map(rig.address, rig.loaders)), "--state-dir", rig.state("ctl"))
    rig.roles = {n: "loader" for n in rig.loaders} | {n: "agent" for n in hosts} | {n: "gateway" for n in gateways}
    for name, role in rig.roles.items():
        export(rig, name)
        more = {"gateway": gateway_options, "agent": agent_options}.get(role, ())
        rig.node(role, name, *more, folder=rig.root / "etc" / name)
    rig.joined(len(hosts) + len(gateways))

def etcd(rig):
    net = random.randint(1, 250)
    rig.members = [f"127.28.{net}.{i}" for i in (1, 2, 3)]
    made = rig.json("store", "write", rig.root / "store", "--members", ",".join(rig.members), "--in-place", cluster=False)
    rig.env["RINGSERVE_STORE"] = made["url"]
    for m in rig.members:
        rig.commands[m] = ["store", "etcd", rig.root / "store" / m, "--state-dir", rig.state(m)]
        rig.start(m)
    time.sleep(8)

def export(rig, name):
    role = rig.roles[name]
    rig.run("credentials", "export", rig.root / "etc" / name, "--role", role, *([] if role == "loader" else ["--name", name]))

def plan(rig, seed, rings, name="m", extra="", settings="batch_ms = 2", file=None):
    model = rig.root / "models" / f"v{seed}"
    if not model.exists():
        rig.run("stand-in", model, "--layers", 8, "--seed", seed, cluster=False)
    text = f'name = "{name}"\nmodel = "{model}"\n[stand_in]\n{settings}\n{extra}\n'
    for ring, (hosts, standby) in rings.items():
        each = 8 // len(hosts)
        stages = ", ".join(f'{{ host = "{h}", layers = "{i*each}-{(i+1)*each-1}" }}' for i, h in enumerate(hosts))
        text += f'[[rings]]\nname = "{ring}"\nstandby = {json.dumps(list(standby))}\nstages = [{stages}]\n'
    path = rig.root / (file or f"{name}{seed}.toml")
    path.write_text(text)
    return path

def stream(address, body, headers=None, timeout=150, into=None):
    got = into if into is not None else {}
    got.update(body=body, text="", began=time.time(), status=None, done=False, error=None, id=None, usage=None)
    c = http.client.HTTPConnection(address, timeout=timeout)
    try:
        c.request("POST", "/v1/completions", json.dumps(body | {"stream": True, "stream_options": {"include_usage": True}}), headers or {})
        r = c.getresponse()
        got["status"], got["label"] = r.status, r.getheader("Ringserve-Label")
        if r.status != 200:
            got["error"] = r.read().decode()[:300]
        else:
            for line in r:
                if line.startswith(b"id:"):
                    got["event"] = line[3:].strip().decode()
                if line.startswith(b"data: [DONE]"):
                    got["done"] = True
                elif line.startswith(b"data:"):
                    d = json.loads(line[5:])
                    if "error" in d:
                        got["error"] = json.dumps(d)[:300]
                        continue
                    got["id"], got["gen"] = d["id"], int(d["system_fingerprint"].split("-")[1])
                    got["text"] += "".join(x["text"] for x in d["choices"])
                    got["usage"] = d.get("usage") or got["usage"]
    except (OSError, http.client.HTTPException, ValueError) as e:
        got["error"] = type(e).__name__
    finally:
        c.close()
    got["ended"] = time.time()
    return got

class Traffic:
    def __init__(self, rig, gateways, clients=5, keyed=0.2, lengths=(5, 30, 200)):
        self.record, self.over = [], False
        def run():
            while not self.over:
                body = {"model": "m", "prompt": "a b c d e f g h " * random.choice((1, 8)) + uuid.uuid4().hex[:10], "max_tokens": random.choice(lengths), "ignore_eos": True}
                headers = {"Idempotency-Key": uuid.uuid4().hex} if random.random() < keyed else {}
                g = random.choice(gateways)
                got = stream(rig.addresses[g], body, headers)
                got.update(gw=g, headers=headers)
                self.record.append(got)
                time.sleep(0.3 if got["error"] else 0.05)
        self.threads = [threading.Thread(target=run, daemon=True) for _ in range(clients)]
        [t.start() for t in self.threads]
    def stop(self):
        self.over = True
        [t.join() for t in self.threads]
        return self.record
