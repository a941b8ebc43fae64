#!/usr/bin/env python3
"""A period is exported as complete. A loader whose clock is 100 s slow then leads, and the same export fails. --control: its clock is right."""
from cluster import *

async def main():
    async with Cluster(["h1", "h2"], ["g0"], {"r0": (["h1"], [])}, clocks=["l1"]) as c:
        need((await c.load(1))["rc"] == 0 and (await c.ask(query(user("hello"), 5)))["end"] == "ok", "an answer")
        export = "--by", "tenant", "--since", int(time.time()) - 900, "--until", int(time.time()) + 1, "--require-complete"; await sleep(1)
        need((await c.usage(*export))["rc"] == 0, "a complete export")
        await c.stop("l1"); c.clock("l1", 0 if CONTROL else -100); c.start("l1"); await sleep(2); await c.joined("h1", "h2", "g0"); await sleep(2)
        j = await c.usage(*export); return j["rc"] != 0, f"the same export: {j.get('error', 'complete')}"

run(main)
