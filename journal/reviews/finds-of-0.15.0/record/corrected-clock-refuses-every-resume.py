#!/usr/bin/env python3
"""A keyed stream begins under a loader whose clock is 100 s fast. The clock is set and the loader restarted, as `status` advises.
The stream's gateway then dies, and the stream is resumed at another. --control: the clock was right all along."""
from cluster import *

async def main():
    async with Cluster(["h1", "h2"], ["g0", "g1"], {"r0": (["h1"], [])}, clocks=["l1"], batch_ms=4) as c:
        async def restart(offset): await c.stop("l1"); c.clock("l1", offset); c.start("l1"); await sleep(2); await c.joined("h1", "h2", "g0", "g1"); await sleep(2)
        need((await c.load(1))["rc"] == 0, "load"); await restart(0 if CONTROL else 100); seen = []
        stream = c.bg(c.ask(query(user("hello"), 150), gw="g0", key="k1", resume=True, copy=True, watch=seen))
        await c.until(lambda: seen and seen[0]["first"], 20, "a token"); await restart(0); need(not stream.done(), "a running stream"); c.kill("g0")
        r = await stream; need(len(r["tries"]) > 1, "a resume"); return r["end"] != "ok", brief(r)

run(main)
