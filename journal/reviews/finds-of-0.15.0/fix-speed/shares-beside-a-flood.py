"""Tenant a floods in an open loop. What do the others get? Usage: SCENE"""
from cluster import *
from collections import Counter
SCENE = sys.argv[1]
async def main():
    rng, got = random.Random(1), []
    async with Cluster(["h1", "h2"], ["g0"], {"r": (["h1", "h2"], [])}, load_s=0, batch_ms=.3, row_us=40, shares=dict(c=", weight = 4")) as c:
        need((await c.load(1))["rc"] == 0, "load"); await c.answers("g0")
        await c.ask(user(words(rng, 3000)), 4)
        async def one(t, n, tries=1):
            m = user(words(rng, n))
            for _ in range(tries):
                r = await c.ask(m, 8, tenant=t); r["n"] = n; got.append(r)
                if r["status"] != 429: break
                if tries > 1: await sleep(float(r["headers"]["Retry-After"]))
        async def open_(t, rate, n, tries=1):
            while True: c.bg(one(t, n, tries)); await sleep(rng.expovariate(rate))
        async def closed(t, n):
            while True: await one(t, n, 99)
        t0 = now(); c.bg(open_("a", 12, 500)); await sleep(15)  # The ring reads about 2,000 rows a second.
        if SCENE == "closed":
            for _ in range(6): c.bg(closed("b", 3000))
        if SCENE == "weight":
            for _ in range(8): c.bg(closed("c", 3000))
        if SCENE == "long":
            c.bg(open_("b", .07, 8000, 3)); c.bg(open_("b", .5, 50)); c.bg(open_("d", .5, 50))
        if SCENE == "open": c.bg(open_("c", .45, 2500, 3))
        if SCENE == "bursts":
            async def bursts():
                while True:
                    for _ in range(20): c.bg(one("b", 500, 3))
                    await sleep(20)
            c.bg(bursts())
        await sleep(75)
        for t in "abcd":
            rs = [r for r in got if r["tenant"] == t and r["ended"] > t0 + 30]; ok = [r for r in rs if r["end"] == "ok"]
            w = sorted(round(r["first"] - r["sent"], 1) for r in ok) or [0]
            if rs: log(SCENE, t, dict(Counter((r["n"], r["status"]) for r in rs)), "rows/s", sum(r["n"] for r in ok) // 60, "first token", w[len(w) // 2], w[-1])
        wrong = sum(r["text"] != reference(1, r["body"])[0] for r in got if r["end"] == "ok")
        return wrong, f"{wrong} wrong"
run(main)
