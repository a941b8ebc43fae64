"""A folder of 0.11.0 with a real model opens on main. upgrade.py OLD_PROGRAM MODEL"""
from rig import *

old, source = sys.argv[1:]
c = Cluster("run-upgrade", program=old)
bodies = [{"model": "m", "messages": [{"role": "user", "content": f"Write a story about {n} cats."}], "max_tokens": 24, "seed": n, "temperature": n / 2} for n in range(3)]
def ask(key=""):
    return [leg(c.gateways[0], "a", "chat", b, headers={"Idempotency-Key": f"{key}{n}"} if key else {}) for n, b in enumerate(bodies)]
def texts(got): return [g["texts"] for g in got]
def show(what, got): print(what, [(g["status"], g.get("generation"), g.get("error")) for g in got]); return got
try:
    shutil.copytree(source, "w"); c.raw("stand-in", "s", "--layers", 2)
    p = plan("p.toml", "w", {"e": [("h1", "0-14"), ("h2", "15-29")]}, "[llama]\nthreads=1\n[limits]\ncache_rows=8192", standby=["h3"])
    c.up(p, "--port", 29200, "--spare-hosts", "h4")
    print(c.run("load", plan("s.toml", "s", {"o": [("h4", "0-1")]}, name="s")))
    first = show("old", ask("k"))
    part = leg(c.gateways[0], "a", "chat", bodies[1] | {"stream": True}, leave=lambda g: g["events"] > 8)
    print(c.run("replace", "h2", "--with", "h3"))
    time.sleep(3); until_ = int(time.time()) - 1
    report = lambda: {k: v for k, v in c.run("usage", "--by", "request", "--until", until_).items() if k in ("complete", "requests")}
    until(lambda: report()["complete"]); bill, history = report(), c.run("history")
    c.stop(); c.program = PROGRAM
    c.up(p, "--port", 29200, "--spare-hosts", "h4"); print(Path("up.txt").read_text()[-900:])
    expect("the bill is the same", report() == bill, bill, report())
    expect("the history is the same", c.run("history")["events"] == history["events"], c.run("history")["events"])
    expect("keys give their answers", texts(show("keys", ask("k"))) == texts(first))
    expect("new requests give the old answers", texts(show("new", ask())) == texts(first))
    rest = leg(c.gateways[0], "a", "chat", bodies[1] | {"stream": True}, part)
    expect("a stream of the old release resumes", rest["texts"] == first[1]["texts"], rest)
    refs = lambda *more: [take(blank(), r)["texts"] for r in c.reference("w", "chat", bodies, *more)]
    expect("reference --precision float32", refs("--precision", "float32") == texts(first))
    bf16 = refs(); print("BF16 differs:", bf16 != texts(first))
    c.signal("KILL", "h1"); time.sleep(1); c.start("h1"); until(c.healthy)
    expect("after a restarted host", texts(show("restart", ask())) == texts(first))
    Path("shown.toml").write_text(shown := c.raw("plan", "show", "--model", "m").stdout); print(shown)
    print("check", c.raw("check", "shown.toml").stdout[:700], c.raw("check", p).stdout[:700])
    print("amend", r := c.run("load", p, "--amend", "--keep-hosts")); expect("the old plan can be amended", not r["rc"], r)
    print("shown", r := c.run("load", "shown.toml")); expect("loading the shown plan changes nothing", r.get("generation") == 1, r)
    expect("answers stay", texts(show("shown", ask())) == texts(first))
    print("load", c.run("load", p)); expect("a new load is BF16", texts(show("load", ask())) == bf16)
    print("rollback", c.run("rollback", 1)); expect("a rollback gives the old answers", texts(show("back", ask())) == texts(first))
    print(c.run("status")["problems"])
finally:
    c.close()
