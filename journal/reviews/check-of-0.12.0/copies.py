"""Streams resume with copies that are whole, cut, edited or another's. copies.py SEED [MODEL]"""
import copy as cp, random, threading
from concurrent.futures import ThreadPoolExecutor
from rig import *

rng, real = random.Random(sys.argv[1]), sys.argv[2:]
c = Cluster("run-copies")
def flip(p):
    i = rng.randrange(len(p) - 4)
    return p[:i] + ("A" if p[i] != "A" else "B") + p[i + 1:]
WAYS = {
 "whole": lambda p, o: p, "none": lambda p, o: [], "short": lambda p, o: p[:len(p) // 2],
 "cut": lambda p, o: [" ".join(p)[:-9]], "headless": lambda p, o: p[1:], "holed": lambda p, o: p[:2] + p[3:],
 "edited": lambda p, o: [flip(x) if i == 2 else x for i, x in enumerate(p)], "twice": lambda p, o: p + p,
 "doubled": lambda p, o: [x for y in p for x in (y, y)], "shuffled": lambda p, o: rng.sample(p, len(p)),
 "other": lambda p, o: o, "spliced": lambda p, o: p[:2] + o[2:], "junk": lambda p, o: ["é\0", "====", "AA==", *p],
 "old id": lambda p, o: p, "no id": lambda p, o: p, "twice lost": lambda p, o: p,
}
try:
    if real:
        model, rings, extra = real[0], {"e": [("h1", "0-14"), ("h2", "15-29")]}, "[llama]\nthreads=1"
    else:
        c.raw("stand-in", "v1", "--layers", 4)
        model, rings, extra = "v1", {"e": [("h1", "0-1"), ("h2", "2-3")]}, "[stand_in]\nbatch_ms=10\n"
    c.up(plan("p.toml", model, rings, extra), "--port", 29000, "--gateways", 2)
    calls = []
    for way in WAYS:
        for api in rng.sample(["chat", "completions", "responses", "messages"], 1 if real else 4):
            body = {"model": "m", "stream": True, "seed": rng.randrange(99), "ignore_eos": True, "temperature": 1}
            body["max_output_tokens" if api == "responses" else "max_tokens"] = rng.randint(60, 70) if real else rng.randint(150, 300)
            said = "Tell me in Japanese 東京 about " + str(rng.randrange(3))
            body |= {"prompt": said} if api == "completions" else {"input" if api == "responses" else "messages": [{"role": "user", "content": said}]}
            if api in ("chat", "completions"):
                body |= {"stream_options": {"include_usage": True}, "return_token_ids": rng.random() < .5, "n": rng.choice([1, 1, 1, 2])}
                if rng.random() < .3: body["stop"] = [" zz" if not real else "e qq", "a bq"]
                if real and rng.random() < .5: body |= {"frequency_penalty": .5, "repetition_penalty": 1.2}
            if api == "completions": body["echo"] = rng.random() < .3
            key = {"Idempotency-Key": f"k{len(calls)}"} if way == "no id" or rng.random() < .3 else {}
            calls.append(dict(way=way, api=api, body=body, tenant=rng.choice("ab"), key=key))
    def lose():
        c.signal("KILL", "h1", "h2", *c.role("gateway")); time.sleep(1)
        c.start("h1", "h2", *c.role("gateway")); assert until(c.healthy, 300)
    def first(x):
        n, x["seen"] = rng.randint(25, 40) if real else rng.randint(40, 110), []
        x["got"] = leg(c.gateways[0], x["tenant"], x["api"], x["body"], headers=x["key"], leave=lambda g: x["seen"].append(cp.deepcopy(g)) or g["events"] >= n)
    def second(x):
        got, other = x["got"], rng.choice([y for y in calls if y is not x and y["seen"]])["seen"][-1]["pieces"]
        if got.get("done"): return
        pieces = " ".join(WAYS[x["way"]](list(got["pieces"]), other))
        if x["way"] == "old id": got = x["seen"][5] | {"pieces": []}
        if x["way"] == "no id": got = None
        leave = (lambda g, n=got["events"] + 12: g["events"] >= n) if x["way"] == "twice lost" and "again" not in x else None
        x["again"] = True
        x["got"] = leg(c.gateways[1], x["tenant"], x["api"], x["body"], got, leave, pieces, x["key"])
    with ThreadPoolExecutor(99) as pool:
        list(pool.map(first, calls)); lose(); list(pool.map(second, calls)); lose(); list(pool.map(second, calls))
    time.sleep(3)
    bills = c.run("usage", "--by", "request"); print(bills["complete"], bills["gaps"])
    lines = {l["id"]: l for l in bills["requests"]}
    expect("one line each", len(lines) == len(calls), len(lines), len(calls))
    for api in {x["api"] for x in calls}:
        own = [x for x in calls if x["api"] == api]
        for x, ref in zip(own, c.reference(model, api, [x["body"] for x in own])):
            ref, got, b = take(blank(), ref), x["got"], lines.get(x["got"].get("id"), {})
            what = f'{x["way"]} {api} n={x["body"].get("n", 1)} pieces={len(got["pieces"])} first={got["first_s"] or 0:.1f} rep={b.get("repeated_rows")}'
            rows = b.get("prompt_tokens", 0) - b.get("cached_tokens", 0) + ref["tokens"] - x["body"].get("n", 1)
            expect(what, got.get("done") and all(got.get(k) == ref[k] for k in ("texts", "ids", "tokens")) and (b.get("completion_tokens"), b.get("rows"), b.get("result")) == (ref["tokens"], rows, "completed"), x["body"], b, rows, {k: (got.get(k), ref.get(k)) for k in ("error", "broken", "texts", "ids", "tokens") if got.get(k) != ref.get(k)})
finally:
    c.close()
