#!/usr/bin/env python3
"""PostgreSQL fails over, and the old primary boots again. A standby that restarts takes a turn there, and keeps the nodes that dial it.

Both steps are races, so the standby is restarted up to 8 times, and then the gateway up to 12 times. --control: the old primary stays down.
"""
from cluster import *

async def main():
    async with Cluster(["h1", "h2", "h3"], ["g0", "g1"], {"r0": (["h1", "h2"], [])}, pg=2) as c:
        async def answers(gw, within):
            end = now() + within
            while (r := await c.ask(query(user("hello"), 3), gw=gw, leave=12))["end"] != "ok" and now() < end: await sleep(.3)
            return r
        def last_word(n): return json.loads([l for l in open(c.dir / f"{n}.log") if "this loader" in l][-1])["message"]
        need((await c.load(1))["rc"] == 0, "load"); log("the primary dies, and its replica is promoted"); c.pg_kill(0); c.psql(1, "select pg_promote()"); await sleep(6)
        await c.joined(*c.hosts, *c.gws); leader, standby = sorted(c.loaders, key=lambda n: "leads, in term" not in last_word(n))
        if not CONTROL: log("the old primary's machine boots"); await c.pg_start(0)
        for _ in range(1 if CONTROL else 8):
            await c.stop(standby); c.start(standby); await sleep(8); log(standby, last_word(standby))
            if "standby" not in last_word(standby): break
        for _ in range(12):
            await c.stop("g1"); c.start("g1"); await sleep(2)
            if (r := await answers("g1", 5))["end"] != "ok": r = await answers("g1", 60); break
        log("g0:", brief(await answers("g0", 5))); log(leader, last_word(leader), "/", standby, last_word(standby))
        for _ in range(4): log("status:", (st := await c.status()).get("loader"), [p["text"] for p in st.get("problems", [])])
        return r["end"] != "ok", f"the restarted gateway, beside a sound leader: {brief(r)}"

run(main)
