"""Generation 2 drains a long answer while 3 serves. Then `rollback [1]`. Usage: SCENE"""
import os; os.environ["DEVICE_GB"] = "90"
from cluster import *
from collections import Counter
SCENE, L = sys.argv[1], "cache_rows=1000000"
async def main():
    rng, got = random.Random(1), []
    rings = {"r": (["h1", "h2"], [])} | ({"s": (["h3", "h4"], [])} if "two" in SCENE else {})
    async with Cluster([h for r in rings.values() for h in r[0]], ["g0"], rings, load_s=1, batch_ms=2, row_us=5) as c:
        for seed in 1, 2: need((await c.load(seed, limits=L))["rc"] == 0, "load")
        async def one(n, **k): got.append(await c.ask(user(words(rng, 50)), n, **k))
        long = [c.bg(one(900)) for _ in range(1 if "one" in SCENE else 6)]; await sleep(2)
        need((await c.load(3, "--until", "serving", limits=L))["rc"] == 0, "load")
        if "flex" in SCENE: long += [c.bg(one(1500, service_tier="flex")) for _ in range(2)]
        async def traffic():
            while True: c.bg(one(60)); await sleep(.3)
        t = c.bg(traffic()); await sleep(4); t0 = now()
        j = await c.cmd("rollback", *["1"] * ("default" not in SCENE), limit=100); t1 = now(); await sleep(8); t.cancel(); await asyncio.wait(long, timeout=100); await sleep(4)
        seeds = {1: 1, 2: 2, 3: 3, 4: 2 if "default" in SCENE else 1}
        wrong = sum(r["text"] != reference(seeds[r["gens"][0]], r["body"])[0] for r in got if r["end"] == "ok")
        late = [r for r in got if r["sent"] > t1 and r["gens"] != [4]]
        log(Counter((r["end"], r["code"], *r["gens"]) for r in got), "longest wait", max(r["first"] - r["sent"] for r in got), "late", len(late))
        return wrong or late, f"{wrong} wrong; rollback took {t1 - t0:.1f} s"
run(main)
