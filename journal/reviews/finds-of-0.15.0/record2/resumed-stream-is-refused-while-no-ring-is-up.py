"""A lone ring's first host is paused for 8 s, and new prompts fill the gateway's backlog. A stream whose connection breaks meanwhile gets 429.

    --control    no new prompts come
"""
from cluster import *

async def main():
    async with Cluster(["h1"], ["g0"], {"r0": (["h1"], [])}, batch_ms=2, row_us=20) as c:
        need((await c.load(1))["rc"] == 0, "the load"); rng, seen = random.Random(1), []
        stream = c.bg(c.ask(query(user(words(rng, 50)), 100), resume=True, copy=True, pauses=[4], drop=lambda r: len(r["tries"]) == 1 and len(r["texts"][0]) >= 140, watch=seen))
        while not (seen and seen[0]["tries"] and seen[0]["tries"][0].get("end")): await sleep(.01)
        c.pause("h1"); await sleep(3)
        new = [c.bg(c.ask(query(user(words(rng, 500)), 5))) for _ in range(0 if CONTROL else 60)]
        await sleep(5); c.wake("h1"); r = await stream; log(brief(r), [(a["at"], a["end"]) for a in r["tries"]])
        log(sum(x["end"] == "ok" for x in await asyncio.gather(*new)), "new prompts were answered")
        return r["end"] != "ok", f"the resumed stream ended as {brief(r)}"

run(main)
