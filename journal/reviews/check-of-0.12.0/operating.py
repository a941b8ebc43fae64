"""Deltas from a server on loopback, drains, --next, --label, --force, standbys and `plan show`."""
import random, re, threading
from concurrent.futures import ThreadPoolExecutor
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from rig import *

c, sent = Cluster("run-operating"), []
class Source(SimpleHTTPRequestHandler):
    def log_message(self, *_): pass
    def do_GET(self):
        asked, path = re.fullmatch(r"bytes=(\d+)-(\d*)", self.headers.get("Range", "")), Path(self.translate_path(self.path))
        if not asked or not path.is_file(): return super().do_GET()
        whole = path.read_bytes(); data = whole[int(asked[1]):int(asked[2] or len(whole)) + 1]
        self.send_response(206); self.send_header("Content-Length", len(data))
        self.send_header("Content-Range", f"bytes {asked[1]}-{int(asked[1]) + len(data) - 1}/{len(whole)}")
        self.end_headers(); self.wfile.write(data); sent.append(len(data))
threading.Thread(target=ThreadingHTTPServer(("127.0.0.1", 29499), Source).serve_forever, daemon=True).start()
RINGS = {"e": [("h1", "0-3"), ("h2", "4-7")], "w": [("h3", "0-7")]}
def p(model, rings=RINGS, more=""): return plan(f"p{random.random()}.toml", model, rings, "[stand_in]\nbatch_ms=5\n[limits]\nspare_after_s=3\n" + more, standby=["h4"])
def train(n):
    shutil.copytree(f"v{n - 1}", f"v{n}", ignore=shutil.ignore_patterns("ringserve-*"))
    data = bytearray((f := Path(f"v{n}/model.safetensors")).read_bytes())
    for at in random.sample(range(8 + int.from_bytes(data[:8], "little"), len(data)), len(data) // 300): data[at] ^= 2
    f.write_bytes(data)
def publish(n, *base):
    done = c.raw("plan", "manifest", p(f"v{n}"), *base); Path(f"v{n}/ringserve-manifest.json").write_text(done.stdout); return done
def body(n=20, **more): return {"model": "m", "prompt": "Hi", "max_tokens": n, "ignore_eos": True, "seed": random.randrange(999), **more}
def right(model, b, got): return got.get("done") and got["texts"] == take(blank(), c.reference(model, "completions", [b])[0])["texts"]
def serves(model):
    bodies = [body() for _ in range(6)]; got = list(pool.map(lambda b: leg(c.gateways[0], "a", "completions", b), bodies))
    return [g["texts"] for g in got] == [take(blank(), r)["texts"] for r in c.reference(model, "completions", bodies)]
def brief(r): return {k: v for k, v in r.items() if k != "said" or r["rc"]}
def hosts(): return sorted((s["generation"], s["ring"], s["host"]) for s in c.run("status")["stages"])
pool = ThreadPoolExecutor(20)
try:
    c.raw("stand-in", "v1", "--layers", 8); publish(1); url = "http://127.0.0.1:29499/v"
    c.up(p(url + "1"), "--port", 29400, "--gateways", 2); print("whole", sum(sent))
    for n, way in enumerate(["good", "damaged", "missing", "short", "other base", "stale"], 2):
        train(n); made = publish(n, "--base", "v1" if way == "other base" else f"v{n - 1}"); delta = Path(f"v{n}/ringserve-delta")
        if way == "damaged": delta.write_bytes(bytes(b ^ (i % 97 == 0) for i, b in enumerate(delta.read_bytes())))
        if way == "missing": delta.unlink()
        if way == "short": delta.write_bytes(delta.read_bytes()[:700])
        if way == "stale": shutil.copy("v2/ringserve-delta", delta)
        sent.clear(); r = c.run("load", p(f"{url}{n}"), "--timeout", 100)
        expect(f"{way} delta: {sum(sent)} bytes", not r["rc"] and serves(f"v{n}"), r, made.stderr)
    for base in ("v7", "nothing", "keys.toml"): done = publish(7, "--base", base); print("base", base, done.returncode, done.stderr[-200:])

    b = body(900, stream=True); cut = leg(c.gateways[0], "a", "completions", b, leave=lambda g: g["events"] > 30); began = time.time()
    r = c.run("load", p("v1"), "--until", "serving", "--label", "one, \"1\" <b>"); print(brief(r), time.time() - began)
    expect("serving means new weights", serves("v1")); print("label", leg(c.gateways[1], "a", "completions", body())["label"])
    time.sleep(max(0, began + 24 - time.time()))
    rest = pool.submit(leg, c.gateways[1], "a", "completions", b, cut, None, " ".join(cut["pieces"]))
    time.sleep(2); c.signal("KILL", "loader"); c.start("loader")
    loads = []
    for n in (2, 3, 4):
        loads.append(pool.submit(c.run, "load", p(f"v{n}"), "--next", "--label", f"step-{n}", "--timeout", 200)); time.sleep(4)
    print(c.raw("status").stdout[:1500])
    expect("a cut stream resumes after 24 s, through three more loads", right("v7", b, rest.result()), rest.result().get("error"))
    print([brief(each.result()) for each in loads]); expect("the newest serves", serves("v4") and leg(c.gateways[1], "a", "completions", body())["label"] == "step-4")
    print("rollback", brief(c.run("rollback")), leg(c.gateways[1], "a", "completions", body())["label"])
    c.run("load", p("v5"), "--hold", "10%"); r = c.run("load", p("v6")); expect("a canary needs --force", r["rc"] == 1, r); print(r["error"])
    print("shown beside a canary:", c.raw("plan", "show").stdout.splitlines()[1])
    r = c.run("load", p("v6"), "--force"); expect("forced", not r["rc"] and serves("v6"), r)

    b = body(500, stream=True); long = [pool.submit(leg, g, "b", "completions", b) for g in c.gateways * 2]; time.sleep(2)
    c.signal("STOP", "h2"); until(lambda: "h4" in str(hosts())); time.sleep(5); c.signal("CONT", "h2"); time.sleep(15); print(hosts())
    Path("shown.toml").write_text(shown := c.raw("plan", "show").stdout); print(shown[shown.index("[[rings"):])
    r = c.run("load", "shown.toml"); expect("the shown plan joins", r.get("generation") == hosts()[0][0] and "already" in r["said"], r)
    c.signal("KILL", "h3"); expect("the returned host stands by for the other ring", until(lambda: "'w', 'h2'" in str(hosts()), 40), hosts())
    expect("streams outlive both", all(right("v6", b, each.result()) for each in long))
    print(c.run("status")["problems"], c.raw("history").stdout[-2500:])
finally:
    c.close()
