#!/usr/bin/env python3
"""Tenants that keep exactly to `sessions` must never be refused, and flex work must end, over
two gateways, a canary on another first host, a promotion and a move. $GW2 is gw2's program."""

import os, random, threading, time, collections
from rig import main, healthy, wait_for
from streams import Stream, most_at_once
from web import write_keys

S = "load_s = 0\nbatch_ms = 1"


def scenario(rig):
    keys = write_keys(rig, 'a = { key = "sk-a", sessions = 3 }\nf = { key = "sk-f", sessions = 2, tier = "flex" }\n'
                      'x = { key = "sk-x", sessions = 3 }\ng = { key = "sk-g", sessions = 2 }\n', 0)
    rig.boot(("h1", "h2", "h3", "h4", "h5"), ("gw1", "gw2"), gateway_options=("--api-keys", keys))
    if os.environ.get("GW2"):
        rig.stop("gw2"); rig.start("gw2", os.environ["GW2"]); rig.joined(7)
    rig.run("load", rig.plan("v1", 1, settings=S))
    gws = [rig.addresses[g] for g in ("gw1", "gw2")]
    wait_for("gateways", lambda: all(map(healthy, gws)))
    stop, seen, phase = threading.Event(), collections.defaultdict(list), ["plain"]

    def work(name, **more):
        while not stop.is_set():
            s = Stream(random.choice(gws), f"sk-{name[0]}", f"p{random.random()}", random.randint(5, 60), **more)
            s.phase = phase[0]; s.t0 = time.monotonic(); seen[name].append(s); s.join()
            if s.status != 200: time.sleep(0.1)

    jobs = [("a", {})] * 3 + [("f", {})] * 8 + [("x", {})] * 2 + [("xflex", {"service_tier": "flex"})] * 4 + [("g", {})] * 6
    threads = [threading.Thread(target=work, args=(n,), kwargs=m, daemon=True) for n, m in jobs]
    [t.start() for t in threads]
    time.sleep(4)
    for name, args, secs in (("canary", ("load", rig.plan("v2", 2, hosts=("h3", "h4"), settings=S), "--hold", "50%"), 20),
                       ("promote", ("promote",), 3), ("move", ("replace", "h3", "--with", "h5"), 4)):
        phase[0] = name; t = time.monotonic(); rig.run(*args); print(name, f"{time.monotonic() - t:.1f} s"); time.sleep(secs)
    stop.set(); end = time.monotonic() + 30
    [t.join(max(0, end - time.monotonic())) for t in threads]
    bad = 0
    for name, ss in seen.items():
        print(name, dict(collections.Counter((s.phase, s.status, s.done) for s in ss)), "most", most_at_once(ss),
              "longest wait", round(max(s.times[0] - s.t0 for s in ss if s.times), 1), {s.error[:160] for s in ss if s.error})
        bad += name != "g" and sum(not s.done for s in ss)
    for n in rig.processes:
        print(*[l[:400] for l in rig.log(n).splitlines() if '"error"' in l or "Traceback" in l][:3], end="")
    return bool(bad), f"{bad} requests within their limits failed"


main(scenario)
