"""With device_gb and no standby, a canary that has no share uses another second host. The serving ring's second host pauses for 8 s.

--control: the canary uses the same hosts. --tier: leave the host tier on, which hides most of the loss.
"""
import os; os.environ["DEVICE_GB"] = "75"
from traffic import *


async def main():
    async with Cluster(["h1", "h2", "h3"], ["g1"], {"r": (["h1", "h2"], [])}, batch_ms=3, row_us=60) as c:
        L = "cache_rows=700000\n" + ("host_cache_rows=0" if "--tier" not in sys.argv else "")
        need((await c.load(1, limits=L))["rc"] == 0, "the first load")
        need((await c.load(2, "--hold", limits=L, rings={"r": (["h1", "h2" if CONTROL else "h3"], [])}))["rc"] == 0, "the canary")
        t = Traffic(c, {1: 1, 2: 2}); chats = [user(words(random, 5000)) for _ in range(3)]
        for m in chats: await t.ask(m, 1)
        streams = [c.bg(t.ask(m, 100)) for m in chats]
        await sleep(3); c.pause("h2"); await sleep(8); c.wake("h2")
        await asyncio.gather(*streams); await sleep(2)
        again = sum(r["repeated_rows"] for r in (await c.cmd("usage", "--by", "request", quiet=True))["requests"])
        return bool(t.bad) or again > 1000, f"{again} rows ran again; {t}"


run(main)
