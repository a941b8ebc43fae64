"""Forty tenants each ask for just under an equal share of prefill, beside one that floods. A third of their prompts are refused, while the flood gets many shares.

    --control    they each ask for half as much
K tenants take turns to send B prompts, each once in 24 s.
"""
from cluster import *
from collections import Counter
async def main():
    K = int(os.environ.get("K", 40)); tenants = {"flood": "", "small": ""} | {f"b{i}": "" for i in range(K)}
    async with Cluster(["h1"], ["g0"], {"r0": (["h1"], [])}, batch_ms=.3, row_us=20, tenants=tenants) as c:
        need((await c.load(1))["rc"] == 0, "the load"); rng, rs = random.Random(1), []; end = now() + int(os.environ.get("SECS", 80))
        send = lambda t, n: c.bg(c.ask(query(user(words(rng, n)), 8), t, watch=rs))
        async def every(gap, act):
            while now() < end: act(); await sleep(gap)
        turn = iter(range(9999))
        def burst(): t = f"b{next(turn) % K}"; [send(t, 500) for _ in range(int(os.environ.get("B", 1 if CONTROL else 2)))]
        await asyncio.gather(every(.15, lambda: send("flood", 500)), every(1, lambda: send("small", 20)), every(24 / K, burst))
        log([(r["capacity_used"], r["waiting"], r["wait_s"]) for r in (await c.status())["rings"]])
        await c.until(lambda: all("ended" in r for r in rs), 90, "the end")
        for t in "flood", "small", "b":
            own = [r for r in rs if r["tenant"].startswith(t)]; w = sorted(r["first"] - r["sent"] for r in own if r["first"]) or [0]
            log(t, Counter((r["end"], r["status"], r["code"]) for r in own), round(w[len(w) // 2], 1), round(w[-1], 1))
        theirs = [r for r in rs if r["tenant"][0] == "b"]; refused = sum(r["status"] == 429 for r in theirs); flood = sum(r["tenant"] == "flood" and r["end"] == "ok" for r in rs)
        share = (flood + len(theirs) - refused) / (K + 1)
        return refused > len(theirs) / 10 and flood > 5 * share, f"{refused} of {len(theirs)} refused; each asked for {len(theirs) / K / share:.2f} shares; the flood got {flood / share:.0f}"
run(main)
