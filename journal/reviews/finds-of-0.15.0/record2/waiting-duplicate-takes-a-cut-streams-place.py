"""A keyed request is sent twice. The first sending streams and is cut while the second still waits in the ring's queue. Its resume gets 429.

    --control    the second sending has another key
"""
from cluster import *

async def main():
    async with Cluster(["h1"], ["g0"], {"r0": (["h1"], [])}, batch_ms=1, row_us=100, tenants={"a": ", sessions = 6"}) as c:
        need((await c.load(1))["rc"] == 0, "the load"); rng, seen = random.Random(1), []
        await c.ask(query(user(words(rng, 300)), 5))
        async def send(q, **k): t = c.bg(c.ask(q, **k)); await sleep(.2); return t
        def long(): return query(user(words(rng, 1200)), 400)
        q = query(user(words(rng, 900)), 60)
        await send(long())
        first = await send(q, key="k", resume=True, copy=True, pauses=[.6], drop=lambda r: len(r["tries"]) == 1 and len(r["texts"][0]) >= 21, watch=seen)
        for _ in range(3): await send(long())
        await send(q, key="other" if CONTROL else "k", watch=seen)
        while not seen[0]["tries"][0].get("end"): await sleep(.01)
        need(seen[0]["end"] == "dropped" and not seen[1]["first"] and not seen[1]["end"], "a cut while the second sending waits")
        await send(query(user(words(rng, 9)), 100))  # It takes the free seat.
        r = await first; log("the second sending began at", seen[1]["first"]); need(not 0 < seen[1]["first"] < r["tries"][1]["at"] + .1, "a resume while the second sending waits")
        log(brief(r), [(a["at"], a["end"]) for a in r["tries"]])
        return r["end"] != "ok", f"the resumed stream ended as {brief(r)}"

run(main)
