"""The control API: rights, bad input, and repeats with a key across a leader's death."""
import re, threading
from rig import *
from ringserve.client.control import Control, ControlError

c = Cluster("run-control")
T = {n: n * 8 + "0123456789abcdef" for n in ("read", "rel", "all")}
def monitors():
    found = {}
    for n in c.role("loader"):
        text = Path(c.nodes[n]["state_dir"], "node.log").read_text() + (Path(n + ".txt").read_text() if Path(n + ".txt").exists() else "")
        found[n] = "http://" + re.findall(r"are on ([\d.:]+)", text)[-1]
    return found
def api(who, route, body=None, key="", at=None):
    url = monitors()[at or leader()]
    for _ in range(30):
        data = body if isinstance(body, bytes | None) else json.dumps(body)
        s, r = get(f"{url}/v1/{route}", {"Authorization": "Bearer " + T.get(who, who)} | ({"Idempotency-Key": key} if key else {}), data)
        if s not in (503, 504): break
    return s, json.loads(r)
def leader():
    return until(lambda: c.run("status").get("loader"))
def lose_leader():
    c.signal("KILL", old := leader()); until(lambda: leader() != old); c.start(old); time.sleep(5)
def events():
    return [(e["action"], e["generation"]) for e in api("all", "history")[1]["events"]]
def done(r):
    return api("all", f"wait?generation={r[1]['generation']}")
def repeat(what, who, route, body, between):
    first = api(who, route, body, what)
    if "generation" in first[1] and route in ("load", "rollback"): done(first)
    between(); before = events()
    again = api(who, route, body, what, at=[n for n in c.role("loader") if n != leader()][0])
    expect(f"{what}: not made twice", events() == before, first, again, events()[len(before):])
    expect(f"{what}: same answer", again[0] == first[0] == 200 and again[1].get("generation") == first[1].get("generation"), first, again)
try:
    for n in range(1, 9): c.raw("stand-in", f"v{n}", "--layers", 4, "--seed", n)
    v = lambda n: os.path.abspath(f"v{n}")
    rings = {"e": [("h1", "0-3")], "w": [("h2", "0-3")]}
    c.up(plan("p.toml", v(1), rings, "[stand_in]\nbatch_ms=2\n"), "--port", 29100, "--replicated", "--spare-hosts", "h3")
    expect("other model", not (other := c.run("load", plan("o.toml", v(2), {"o": [("h3", "0-3")]}, name="o")))["rc"], other)
    o = other["generation"]
    expect("closed", api("all", "status")[0] == 401)
    Path(".ringserve/control-tokens.toml").write_text(f'read={{token="{T["read"]}",may="read"}}\nrel={{token="{T["rel"]}",may="release",model="m"}}\nall={{token="{T["all"]}",may="all"}}\n')
    time.sleep(2); before = events()
    otext, ptext = Path("o.toml").read_text(), Path("p.toml").read_text()
    for who, route, body in [
        ("read", "load", {"weights": v(3), "model": "m"}), ("read", "unload", {"generation": 1}), ("rel", "usage", None), ("rel", "plan?model=o", None),
        ("rel", "load", {"weights": v(3), "model": "o"}), ("rel", "load", {"plan": otext}), ("rel", "load", {"plan": otext, "amend": True}),
        ("rel", "load", {"plan": ptext.replace("h2", "h3")}), ("rel", "load", {"plan": ptext.replace("h2", "h3"), "amend": True}), ("rel", "load", {"plan": ptext.replace("h2", "h3"), "force": True}),
        ("rel", "rollback", {"generation": o}), ("rel", "promote", {"generation": o}), ("rel", "abort", {"generation": o}), ("rel", "unload", {"generation": 1}), ("rel", "drain", {"hosts": ["h3"]}),
        ("all", "load", {}), ("all", "load", b"["), ("all", "load", b"\xff\xfe{"), ("all", "load", {"weights": "v3", "model": "m"}), ("all", "load", {"weights": v(3)}), ("all", "load", {"weights": os.path.abspath("nothing"), "model": "m"}),
        ("all", "load", {"weights": v(3) + "\0", "model": "m"}), ("all", "load", b'{"weights": "\\ud800", "model": "m"}'), ("all", "load", {"plan": "name = "}), ("all", "load", {"weights": v(3), "model": "m", "manifest": "{"}),
        ("all", "load", {"weights": v(3), "model": "m", "label": "é\r\nX: y"}), ("all", "load", {"weights": v(3), "model": "m", "hold": 5}), ("all", "load", {"weights": v(3), "model": "m", "if_generation": 77}), ("all", "load", {"weight": v(3)}),
        ("all", "load", b" " * (9 << 20)), ("all", "load", b'{"plan":' + b"[" * 100000), ("all", "load", {"plan": "a=" + "[" * 5000}), ("all", "unload", {"generation": 2**70}), ("all", "unload", {"generation": -1}), ("all", "unload", {"generation": 0}), ("all", "unload", {"generation": 999}),
        ("all", "wait?generation=999", None), ("all", "wait?generation=0", None), ("all", "wait?generation=1&until=saved", None), ("all", "wait", None), ("all", "usage?by=x", None), ("all", "usage?since=banana", None), ("all", "usage?since=1e400", None), ("all", "usage?request=%00", None), ("all", "plan?model=%ff", None), ("all", "plan", None),
        ("all", "slow", {"ring": "e", "stage": 0, "factor": -1, "model": "m"}), ("all", "slow", {"ring": "e", "stage": 2**40, "factor": 2, "model": "m"}), ("all", "slow", {"ring": "e", "stage": 0, "factor": 1e300, "model": "m"}), ("all", "drain", {"hosts": "h1"}), ("all", "drain", {"hosts": ["nope"]}), ("all", "replace", {"old": "h1", "new": "h1"}),
        ("all", "forget", {"role": "agent", "name": "h1"}), ("all", "accept_gaps", {"gaps": ["x"]}), ("all", "keep_details", {"requests": 1}), ("all", "rollback", {"generation": 999}), ("all", "promote", {"generation": 999}),
    ]:
        try: s, r = api(who, route, body)
        except OSError as e: s, r = 0, repr(e)
        expect(f"{who} {route} {str(body)[:50]!r}: {s} {str(r)[:150]}", 400 <= s < 500)
    expect("nothing changed", events() == before, events())
    load = lambda n, **k: done(api("rel", "load", {"weights": v(n), **k}))
    repeat("load, leader lost", "rel", "load", {"weights": v(3), "force": True}, lose_leader)
    repeat("load, then another", "rel", "load", {"weights": v(4)}, lambda: load(5))
    repeat("load, folder deleted", "rel", "load", {"weights": v(6)}, lambda: shutil.rmtree(v(6)))
    repeat("rollback, then a load", "rel", "rollback", {}, lambda: load(7))
    repeat("joined load, then another", "rel", "load", {"weights": v(7)}, lambda: load(8))
    now = max(g for a, g in events() if a == "load")
    repeat("guarded load, then another", "rel", "load", {"weights": v(3), "if_generation": now}, lambda: load(4))
    done(api("rel", "rollback", {}))
    repeat("second rollback, then a load", "rel", "rollback", {}, lambda: load(5))
    repeat("drain, undrain", "all", "drain", {"hosts": ["h2"]}, lambda: (api("all", "undrain", {"hosts": ["h2"]}), lose_leader()))
    repeat("slow", "all", "slow", {"ring": "e", "stage": 0, "factor": 3, "model": "m"}, lambda: api("all", "slow", {"ring": "e", "stage": 0, "factor": 1, "model": "m"}))
    held = api("rel", "load", {"weights": v(8), "hold": .1}); done(held); g = held[1]["generation"]
    repeat("share", "rel", "promote", {"generation": g, "share": .2}, lambda: api("rel", "promote", {"generation": g, "share": .5}))
    repeat("joined hold", "rel", "load", {"weights": v(8), "hold": .3}, lambda: api("rel", "abort", {"generation": g}))
    print(c.run("history")["events"][-3:], c.raw("plan", "show", "--model", "m").stdout)
finally:
    c.close()
