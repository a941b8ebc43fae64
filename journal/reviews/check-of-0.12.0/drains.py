"""A gateway is paused or killed in mid-answer, and then a load drains its ring."""
from concurrent.futures import ThreadPoolExecutor
from rig import *

c, pool = Cluster("run-drains"), ThreadPoolExecutor(9)
def p(n):
    c.raw("stand-in", f"v{n}", "--layers", 2, "--seed", n)
    return plan("p.toml", f"v{n}", {"e": [("h1", "0-0"), ("h2", "1-1")]}, "[stand_in]\nbatch_ms=40")
try:
    c.up(p(0), "--port", 29450, "--gateways", 2)
    for n, (how, seconds) in enumerate([("STOP", 50), ("KILL", 26), ("STOP", 20)]):
        new = p(n + 1)
        bodies = [{"model": "m", "prompt": "Hi", "max_tokens": k, "ignore_eos": True, "stream": s} for k in (80, 450) for s in (True, False)]
        jobs = [pool.submit(leg, c.gateways[0], "a", "completions", b) for b in bodies]
        time.sleep(2); c.signal(how, "gw1"); began = time.time()
        load = pool.submit(c.run, "load", new); time.sleep(10); c.signal("KILL", "loader"); c.start("loader")
        time.sleep(began + seconds - time.time())
        if how == "STOP": c.signal("CONT", "gw1")
        for b, job, ref in zip(bodies, jobs, c.reference(f"v{n}", "completions", bodies)):
            got = job.result()
            if how == "KILL":
                if not b["stream"]: continue
                got = leg(c.gateways[1], "a", "completions", b, got, None, " ".join(got["pieces"]))
            expect(f"{how} {seconds} s: {b}", got.get("done") and got["texts"] == take(blank(), ref)["texts"], got.get("generation"), got.get("error"), got.get("broken"), got["events"])
        if how == "KILL": c.start("gw1")
        print(load.result()["rc"], round(time.time() - began)); until(c.healthy)
    print([(l["result"], l["completion_tokens"], l["rows"]) for l in c.run("usage", "--by", "request")["requests"]])
finally:
    c.close()
