"""Two tenants, choices, shared prefixes, cancellation and a small cache, through reloads and faults.

load.py SEED SECONDS [MODEL [PRECISION]]
"""
import random, threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from rig import *

seed, seconds, *real = sys.argv[1:]
c, rng = Cluster(f"run-load-{seed}"), random.Random(seed)
calls, weights, stop = [], {}, threading.Event()
def words(r, n): return "".join(" " + r.choice("cat dog sun sea red old map run".split()) for _ in range(n))
def client(n):
    r, messages = random.Random(f"{seed}/{n}"), []
    while not stop.is_set():
        if not messages or len(messages) > 5 or r.random() < .4:
            shared = random.Random(r.randrange(3) + int(time.time() / 15))
            tenant, messages = r.choice("aab"), [{"role": "system", "content": words(shared, shared.choice([20, 70, 150] if real else [40, 700, 2500]))}]
        messages = [*messages, {"role": "user", "content": words(r, r.choice([3, 20] if real else [3, 50, 600]))}]
        body = {"model": "m", "messages": messages, "seed": r.randrange(10**6), "temperature": r.choice([0, 1]), "n": r.choice([1, 1, 1, 3]), "ignore_eos": True, "max_tokens": r.choice([1, 6, 20] if real else [1, 20, 100, 300]), "stream": r.random() < .8, "return_token_ids": r.random() < .5}
        body |= {"stream_options": {"include_usage": True}} if body["stream"] else {}
        x = dict(body=body, tenant=tenant, left=body["stream"] and r.random() < .15, legs=[])
        key = {"Idempotency-Key": f"k{r.random()}"} if not body["stream"] or r.random() < .2 else {}
        got, end = blank(), time.time() + 150
        while time.time() < end:
            n = got["events"] + r.randint(1, 15) if x["left"] or r.random() < .15 else 10**9
            got.pop("broken", None)
            got = leg(r.choice(c.gateways), tenant, "chat", body, got, lambda g: g["events"] >= n, " ".join(got["pieces"]) or None, key, 12 if body["stream"] and got["after"] else 100)
            x["legs"].append((got["status"], (got.get("error") or {}).get("code"), got.get("broken"), got["events"], time.strftime("%T")))
            if got.get("done") or x["left"] or (got.get("error") and not (got["after"] and (got["status"] in (409, 429, 503) or got["error"]["code"] == "stream_resumed"))): break
            time.sleep(.3)
        calls.append(x | {"got": got})
        messages = [*messages, {"role": "assistant", "content": got["texts"].get(0) or "x"}] if got.get("done") else []
        time.sleep(r.random())
def write(n):
    if real:
        rings, extra = {"e": [("h1", "0-14"), ("h2", "15-29")]}, f'[llama]\nthreads=1\nprecision="{["bfloat16", "float32"][n % 2]}"\n[limits]\ncache_rows=1024\ncontext_tokens=800\nspare_after_s=3'
        return plan(f"p{n}.toml", real[0], rings, extra), real[0], "--precision", ["bfloat16", "float32"][n % 2]
    c.raw("stand-in", f"v{n}", "--layers", 12, "--seed", n)
    rings = {"e": [("h1", "0-3"), ("h2", "4-7"), ("h2", "8-11")], "w": [("h3", "0-5"), ("h4", "6-11")]}
    return plan(f"p{n}.toml", f"v{n}", rings, "[stand_in]\nbatch_ms=2\nrow_us=30\n[limits]\ncache_rows=12000\ncontext_tokens=8000\nspare_after_s=3", standby=["h5"]), f"v{n}"
def operate():
    n = 0
    while not stop.wait(25 if real else 12):
        p, *how = write(n := n + 1); r = c.run("load", p, "--label", f"step-{n}", "--next", "--until", "serving", "--timeout", 200)
        weights[str(r.get("generation"))] = (f"step-{n}", *how); print(time.strftime("%T"), "load", n, {k: v for k, v in r.items() if k != "said"}, flush=True)
        if r.get("restored_as"): weights[str(r["restored_as"])] = [v for v in weights.values()][-2]
try:
    p, *how = write(0); weights["1"] = (None, *how)
    c.up(p, "--port", 29300 + int(seed) % 50 * 10, "--gateways", 2)
    with ThreadPoolExecutor(40) as pool:
        jobs = [pool.submit(client, n) for n in range(6 if real else 24)] + [pool.submit(operate)]
        end = time.time() + float(seconds)
        while time.sleep(rng.uniform(5, 15)) or time.time() < end:
            host, gateway = rng.choice(c.role("agent")), rng.choice(c.role("gateway"))
            ring = ["h1", "h2"] if real else rng.choice([["h1", "h2"], ["h3", "h4"]])
            how, names = rng.choice([("STOP", [host]), ("STOP", ring), ("STOP", ring), ("KILL", [host]), ("KILL", [gateway]), ("STOP", [gateway]), ("KILL", [host, gateway]), ("KILL", ["loader"])])
            s = rng.choice([.4, 1.5, 3, 8]); print(time.strftime("%T"), how, names, s, flush=True)
            c.signal(how, *names); time.sleep(s)
            c.signal("CONT", *names) if how == "STOP" else c.start(*names)
        stop.set(); [j.result() for j in jobs]
    expect("no problem is left", until(lambda: not c.run("status")["problems"], 90), c.run("status")["problems"])
    until(lambda: c.run("usage")["complete"], 70)
    bills = c.run("usage", "--by", "request"); lines = {l["id"]: l for l in bills["requests"]}
    stages = c.run("usage", "--by", "generation,stage"); print("complete", bills["complete"], bills["gaps"])
    json.dump([calls, bills, stages], open("record.json", "w"), default=list)
    print(Counter((x["got"].get("done", False), x["left"], x["legs"][-1][:2]) for x in calls))
    c.close()
    for x in calls:
        if x["got"]["after"] and not (x["left"] or x["got"].get("done")): expect("no stream is lost", False, x["legs"], x["got"].get("error"), x["got"].get("generation"))
    def number(x): return next(iter(x["got"].get("generations", [""]))).partition("-")[2]
    for g in {number(x) for x in calls} - {""}:
        own = [x for x in calls if number(x) == g]; label, model, *more = weights[g]; wrong = []
        for x, whole in zip(own, c.reference(model, "chat", [x["body"] for x in own], *more)):
            ref, got = take(blank(), whole), x["got"]; b = lines.get(got.get("id"), {})
            if len(got["generations"]) > 1 or (got["status"] == 200 and got["label"] not in (label, None if not got.get("generation") else label)): wrong.append(("name", got))
            if got.get("done"):
                prompt = whole["usage"]["prompt_tokens"]
                if any(got.get(k) != ref[k] for k in ("texts", "ids", "tokens")): wrong.append(("answer", x, ref))
                if (b.get("tenant"), b.get("completion_tokens"), b.get("prompt_tokens"), b.get("rows"), b.get("result")) != (x["tenant"], ref["tokens"], prompt, prompt - b.get("cached_tokens", 0) + ref["tokens"] - x["body"]["n"], "completed"): wrong.append(("bill", b, ref["tokens"], x["body"]["n"], x["legs"]))
            elif not all(ref["texts"][i].startswith(t) for i, t in got["texts"].items()): wrong.append(("prefix", x, ref))
        expect(f"generation {g}: {len(own)} answers and bills", not wrong, len(wrong), str(wrong[:3])[:2500])
finally:
    stop.set(); c.close()
