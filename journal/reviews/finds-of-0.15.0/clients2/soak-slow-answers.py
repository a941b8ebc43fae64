"""Answers whose first token takes over 40 s, for every official client and route. The argument is what happens after the 200s: none, kill, stop or unload."""
import extras, collections, json, re, sys, time
from pathlib import Path
import books, front, oracle, outside
from rig import *
G, HERE, FAULT = ("gw1", "gw2"), Path(__file__).resolve().parent, sys.argv[1]

def scenario(rig):
    ca = extras.Authority(rig); pem = ca.issue("site"); url = lambda n: "https://" + rig.address(n)
    routes = {"direct": [[url(g) for g in G], True], "stock": [[url("gw1")], False]} | {p + "-resumes" * x: [[url(p)], bool(x)] for p in ("haproxy", "nginx") for x in (0, 1)}
    keys = rig.root / "keys.toml"; keys.write_text("".join(f'{l}-{n} = "sk-{l}-{n}"\n' for l in ("py", "js") for n in routes))
    rig.boot(hosts=("h1",), gateways=G, gateway_options=("--api-keys", keys, "--tls-cert", pem, "--tls-key", pem))
    rig.run("load", books.plan(rig, "p", {"east": ["h1"]}, 1, "batch_ms = 2", "queue_s = 200\nstall_s = 200\nhung_s = 200"))
    f = front.Front(rig, ca, pem, G)
    rig.env |= {"SSL_CERT_FILE": str(ca.path), "NODE_EXTRA_CA_CERTS": str(ca.path), "TOKENS": "[1, 6, 6]"}
    stage = rig.status()["stages"][0]["pid"]
    os.kill(stage, signal.SIGSTOP)
    rig.spawn("py", [sys.executable, HERE / "worker.py", json.dumps(routes), 10])
    rig.spawn("js", ["node", HERE / "worker.mjs", json.dumps(routes), 10, outside.node_example()])
    time.sleep(30); (rig.root / "stop").touch(); time.sleep(40)
    if FAULT == "kill": rig.stop("gw1", 9); rig.start("gw1")
    if FAULT == "stop": rig.processes["gw1"].terminate(); f.reload()
    if FAULT == "unload": rig.run("unload", 1)
    time.sleep(8)
    with contextlib.suppress(ProcessLookupError): os.kill(stage, signal.SIGCONT)
    for n in "py", "js": rig.processes[n].wait(240)
    time.sleep(2); bill = {x["id"]: x for x in books.report(rig, "--by", "request")["requests"]}; seen = collections.Counter()
    for x in map(json.loads, (rig.log("py") + rig.log("js")).splitlines()):
        if "error" in x: seen[x["tenant"], re.sub(r"\(request_id.*|\d{5}|\s+", " ", x["error"])[:70]] += 1; continue
        ids = oracle.text_ids(x["prompt"]) if x["api"] == "completions" else oracle.chat_ids([{"role": "user", "content": x["prompt"]}])
        want = oracle.answer(1, 8, ids, x["n"], 0, False)[0]; b = bill.pop(x["id"], {}); counts = [len(ids), len(want.split())]
        is_right = x["text"] == want and x["usage"] == counts == [b.get("prompt_tokens"), b.get("completion_tokens")]
        seen["right" if is_right else "WRONG"] += 1; seen["over 60 s"] += x["t1"] - x["t0"] > 60
        if not is_right: print(x | {"prompt": ""}, b)
    seen["unseen bills"] = sum(bool(b["completion_tokens"]) for b in bill.values())
    for k, v in sorted(seen.items(), key=str): print(v, k)
    return bool(seen["WRONG"] or seen["unseen bills"]), f"{seen['right']} right"

main(scenario)
