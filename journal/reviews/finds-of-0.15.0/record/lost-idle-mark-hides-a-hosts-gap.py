#!/usr/bin/env python3
"""PostgreSQL hangs just as the loader notes that a host is idle, and is restarted. The host gets a ring again, and the ledger no longer awaits it.

Pauses of gateway g1 only aim the hang at that commit, and delay its repeat. --control: the same, with no hang.
"""
from cluster import *

async def main():
    async with Cluster(["h1", "h2", "h3"], ["g0", "g1"], {"r0": (["h1"], [])}, pg=1) as c:
        async def load(seed, host, *o): need((await c.load(seed, *o, rings={"r0": ([host], [])}))["rc"] == 0, "load")
        since = int(time.time()) - 60; await load(1, "h2"); await c.usage("--by", "tenant"); began = now()
        c.pause("g1"); need((await c.cmd("unload", 1))["rc"] == 0, "unload"); await sleep(began + 11.5 - now())  # The ledger logs every 10 s.
        if not CONTROL: log("PostgreSQL hangs"); c.pg_sig(0, signal.SIGSTOP)
        c.wake("g1"); await sleep(4); c.pause("g1"); log("PostgreSQL is restarted"); c.pg_kill(0); await c.pg_start(0)
        again = c.bg(load(2, "h2")); await c.until(c.stages, 40, "a stage"); c.wake("g1"); await again; await sleep(3)
        c.cut("h2", "l1"); rs = await asyncio.gather(*[c.ask(query(user(words(random, 20)), 10), gw="g0") for _ in range(10)]); need(all(r["end"] == "ok" for r in rs), "traffic")
        period = "--by", "tenant", "--since", since, "--until", int(time.time()) + 1; await sleep(1); j = await c.usage(*period); need("tenants" in j, j)
        c.heal("h2", "l1"); await sleep(15); later = await c.usage(*period); log("later", later.get("complete"), later.get("tenants"))
        return j["complete"] and j["tenants"][0]["rows"] != 310, f"of 310 rows: {j['tenants']}, complete {j['complete']}, gaps {j['gaps']}"

run(main)
