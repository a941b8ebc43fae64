#!/usr/bin/env python3
"""PostgreSQL fails over, and later the old primary boots again. A ledger that restarts may then read the stale server.

Which server a connection gets is a race, so the ledger is killed up to 10 times. The sessions are only looked at.
--control: the old primary stays down. --loader: restart the whole loader instead (a worse race: it may not show).
"""
from cluster import *

async def main():
    async with Cluster(["h1", "h2", "h3", "h4"], ["g0", "g1"], {"r0": (["h1"], [])}, pg=1) as c:
        async def traffic(gw, count):
            rs = await asyncio.gather(*[c.ask(query(user(words(random, 20)), 10), "a", gw) for _ in range(count)])
            need(all(r["end"] == "ok" for r in rs), "traffic")
        async def export(*period):
            for _ in range(5):
                if "tenants" in (j := await c.usage("--by", "tenant", *period)): return sum(t["completion_tokens"] for t in j["tenants"]), "complete" if j["complete"] else j["gaps"]
            need(False, j)
        def on_old(): return c.psql(0, "select application_name from pg_stat_activity where usename = 'ringserve'", False).split("\n")
        async def restart(): await c.stop("l1"); c.start("l1"); await sleep(2); await c.joined("h1", "g0")

        await c.stop("g1"); await c.stop("h2"); since = int(time.time()) - 60
        need((await c.load(1))["rc"] == 0, "load"); await traffic("g0", 10); await export(); await sleep(1)
        log("the primary dies, and its replica is promoted"); c.pg_kill(0); c.psql(1, "select pg_promote()"); await sleep(3)
        log("a host and a gateway are added for a peak, and are then taken out of service in good order")
        c.start("g1"); c.start("h2"); await c.joined("h1", "h2", "g0", "g1")
        need((await c.load(2, rings={"r0": (["h2"], [])}))["rc"] == 0, "load"); await traffic("g1", 30); need((await c.load(3))["rc"] == 0, "load")
        await c.stop("g1"); await c.stop("h2"); period = "--since", since, "--until", int(time.time()) + 1; await sleep(1.2)
        first = await export(*period); need(first == (400, "complete"), first); await sleep(12)
        if not CONTROL: log("the old primary's machine boots"); await c.pg_start(0)
        for _ in range(3 if CONTROL else 10):
            if "--loader" in sys.argv: await restart()
            else: os.kill(next(p for _, p, t in c.processes() if t[:2] == ["ringserve", "ledger"]), signal.SIGKILL); await sleep(4)
            again = await export(*period); log("the export:", again, "sessions on the old primary:", on_old())
            if again != first: break
        await traffic("g0", 5); await export(); log("status:", (await c.status())["problems"])
        if not CONTROL: log("the old primary is stopped for good"); c.pg_kill(0)
        await restart(); last = await export(*period); log("the export:", last, "and all usage, which should be 450:", await export())
        await c.stop("l1"); c.wipe("l1"); c.start("l1"); await sleep(2); await c.joined("h1", "g0"); log("rebuilt from the log:", await export(*period), await export())
        return not first == again == last, f"one period's tokens: {first}, then {again}, and with the old primary gone {last}"

run(main)
