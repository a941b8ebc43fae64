#!/usr/bin/env python3
"""Flex work of every kind waits 315 s for a full ring, or with --rate for its tenant's rate. Is each billed once, under the id and seed it was told?"""
import sys, threading, uuid
import books, cuts, tiny
from rig import *
RATE = "--rate" in sys.argv
def scenario(rig):
    cuts.boot(rig, "tokens_per_minute = 3000" if RATE else "sessions = 50")
    rig.run("load", books.plan(rig, "v", {"e": ("h1", "h2")}, settings="batch_ms = 5", limits="sessions = 2") if not RATE else tiny.plan(tiny.model(rig.root / "m", tiny.random_weights(1), max_position_embeddings=32768), extra="[limits]\nsessions = 2"))
    rig.answer(headers=cuts.KEY); stop, gw = [], rig.addresses["gw1"]
    if RATE: rig.answer(headers=cuts.KEY, prompt="x" * 19500)
    else:
        held = [cuts.Stream(rig, cuts.body(f"h{i}", 30000, service_tier="flex"), cuts.KEY).begun() for i in range(2)]
        threading.Timer(315, lambda: [h.cut() for h in held]).start()
    out, t0 = [], time.time()
    def one(i):
        body = {"model": "m", "prompt": f" p{i}" * (1 if RATE or i % 3 else 1500), "max_tokens": 12, "ignore_eos": True, "service_tier": "flex", "n": 1 + (i & 1), "return_token_ids": True}
        h = cuts.KEY | ({"Idempotency-Key": uuid.uuid4().hex} if i & 2 else {})
        if i & 4: body |= {"stream": True}
        r = books.send(gw, body, h, timeout=500).getresponse()
        evs = list(books.events(r)) if i & 4 else [(None, json.loads(r.read()))]
        out.append((i, body, h, r.getheader("x-request-id"), evs, round(time.time() - t0)))
    ts = [threading.Thread(target=one, args=(i,)) for i in range(16)]
    [t.start() for t in ts]; [t.join() for t in ts]
    (rig.root / "keys.toml").write_text(f'a = {{ key = "sk-{"a" * 24}" }}\n'); time.sleep(2)
    ids = lambda evs: [sum((c["token_ids"] for _, e in evs for c in e["choices"] if c["index"] == k), []) for k in (0, 1)]
    bad = []
    for i, body, h, named, evs, waited in out:
        e = evs[-1][1]
        if "id" not in e: bad.append((i, e)); continue
        if named not in (None, e["id"]): bad.append((i, "header", named, e["id"]))
        r = books.send(gw, body, {"Idempotency-Key": e["id"]} | h, timeout=500).getresponse()
        again = list(books.events(r)) if i & 4 else [(None, json.loads(r.read()))]
        if r.status != 200 or again[-1][1]["id"] != e["id"] or ids(again) != ids(evs): bad.append((i, "resend", r.status))
        if RATE:
            _, seeded = post(gw, body | {"stream": False, "seed": e["seed"]}, cuts.KEY)
            if ids([(0, seeded)]) != ids(evs): bad.append((i, "seed"))
        l = books.line_of(rig, e["id"])
        if (l["completion_tokens"], l["result"], l.get("tier"), l["rows"]) != (12 * body["n"], "completed", "flex", books.rows_by_formula(l) + 1 - body["n"]): bad.append((i, l))
    return bool(bad) or len(out) < 16, f"{bad} after waits of {[o[-1] for o in out]}"
main(scenario)
