#!/usr/bin/env python3
"""Another tenant's flood gets a tenant refused that asks for well under its share of the ring.

The ring reads about 1,900 prompt tokens a second, and tenants a and b have equal weights. Tenant a floods.
Tenant b sends one prompt of 10,000 tokens every 25 s (about a fifth of the ring, and it is owed half), and one of 50 tokens a second.
--control leaves the flood out. 0.14.0 passes with the flood.
"""
from cluster import *
from collections import Counter
async def main():
    rng, got = random.Random(1), []
    async with Cluster(["h1", "h2"], ["g0"], {"r": (["h1", "h2"], [])}, load_s=0, batch_ms=.3, row_us=40) as c:
        need((await c.load(1))["rc"] == 0, "load"); await c.answers("g0"); await c.ask(user(words(rng, 3000)), 4)
        async def one(tenant, n): got.append(await c.ask(user(words(rng, n)), 8, tenant=tenant) | {"n": n})
        async def every(gap_s, tenant, n):
            while True: c.bg(one(tenant, n)); await sleep(gap_s)
        if not CONTROL: c.bg(every(1 / 12, "a", 500))
        c.bg(every(1, "b", 50)); await sleep(20); t0 = now(); c.bg(every(25, "b", 10000)); await sleep(72)
        rs = [r for r in got if r["sent"] >= t0]; b = [r for r in rs if r["tenant"] == "b"]
        need(all(r["text"] == reference(1, r["body"])[0] for r in b if r["end"] == "ok"), "a wrong answer")
        log("tokens read", {t: sum(r["n"] for r in rs if r["tenant"] == t and r["end"] == "ok") for t in "ab"})
        log("b's refusals", [(round(r["sent"] - t0), r["n"], r["headers"]["Retry-After"]) for r in b if r["end"] != "ok"])
        log("b's longest wait for a short prompt", max(r["first"] - r["sent"] for r in b if r["n"] == 50))
        return any(r["end"] != "ok" for r in b), f"tenant b, by (tokens, status): {dict(Counter((r['n'], r['status']) for r in b))}"
run(main)
