#!/usr/bin/env python3
"""PostgreSQL hangs while a load of model `cheap` is being saved, and is restarted. The next load, of model `dear`, is billed as `cheap`.

--control: the load of `cheap` is not sent during the hang. --both: nobody gives up; the two loads wait together, and race.
The ledger may be blocked on the hung server itself, so there are up to 4 rounds.
"""
from cluster import *

RINGS = {"cheap": {"r0": (["h1"], [])}, "dear": {"r1": (["h2"], [])}}

async def main():
    async with Cluster(["h1", "h2"], ["g0"], RINGS["cheap"], pg=1) as c:
        seeds, sent = iter(range(1, 99)), dict.fromkeys(RINGS, 0)
        def load(name, *o): return c.load(next(seeds), "--beside", *o, rings=RINGS[name], name=name)
        for name in RINGS: need((await load(name))["rc"] == 0, "load")
        for _ in range(2 if CONTROL else 6 if "--both" in sys.argv else 4):
            await c.usage("--by", "model"); log("PostgreSQL hangs"); c.pg_sig(0, signal.SIGSTOP); waiting = []
            if "--both" in sys.argv:
                waiting.append(c.bg(load("cheap"))); await sleep(2); waiting.append(c.bg(load("dear"))); await sleep(3)
            elif CONTROL: await sleep(4)
            else: need((await load("cheap", "--timeout", 3))["rc"] == 124, "a load that times out")
            log("PostgreSQL is restarted"); c.pg_kill(0); await c.pg_start(0)
            need(all(j["rc"] == 0 for j in await asyncio.gather(*waiting or [load("dear")])), "load")
            for r in await asyncio.gather(*[c.ask(query(user(words(random, 20)), 10, model="dear")) for _ in range(10)]):
                need(r["end"] == "ok" and r["models"] == ["dear"], brief(r)); sent["dear"] += 10
            period = "--since", int(time.time()) - 900, "--until", int(time.time()) + 1; await sleep(1)
            j = await c.usage("--by", "model", *period, "--require-complete"); need(j["rc"] == 0, j)
            billed = dict.fromkeys(RINGS, 0) | {l["model"]: l["completion_tokens"] for l in j["models"]}; log("tokens sent", sent, "and billed", billed)
            if billed != sent: break
        log("history", [(l["generation"], l["name"]) for l in (await c.cmd("history", quiet=True))["loads"]], "problems", (await c.status())["problems"])
        return billed != sent, f"tokens sent {sent}, and billed in a complete export {billed}"

run(main)
